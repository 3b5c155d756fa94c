# 775. A backup that was restored in place passed for current

**Found by** a model that tested the latest fixes, on real processes.

**How it showed.** A young node confirmed a vote that reached nobody else. It was restored from a fresh backup as `rsync -a --delete` does it, and its peers then said `is_live: false`.

**Cause.** [592](592-a-denial-from-an-empty-disk.md) dated the records by the oldest slot's file, which a later life would have used next. A node that has yet to make all its files makes a new one instead, so the restore left the oldest alone.

**What failed.** We also took a folder for a copy if anything in it had changed after the last write. A restore that gave the files new dates still passed, and so did any after a second restart.

**Fix.** No disk bears out a denial any more. [592](592-a-denial-from-an-empty-disk.md) has the rule, its tests and its cost.
