# 775. A backup that was restored in place passed for current

**Found by** a model that tested the latest fixes, on real processes.

**How it showed.** A young node confirmed a vote that reached nobody else. It was restored from a fresh backup as `rsync -a --delete` does it, and its peers then said `is_live: false`.

**Cause.** [592](592-a-denial-from-an-empty-disk.md) dates the records by the oldest slot's file, which a later life would have used next. A node that has yet to make all its files makes a new one instead, so the restore left the oldest alone.

**Fix.** A node's last change to its folder is always a write. If the folder or any file in it was changed over a second after the last write, the records count as put there then. The rest of the rule stays.

**Test.** `a_restore_that_leaves_the_oldest_file_alone_dates_it_anew_and_a_later_life_does_not`.

**Cost.** A start lists the folder once. If someone has removed a single file, idle keys get a 503 until the epoch ends, as after any copy.

**Left.** On so young a disk, a restore still passes if it rewrites only changed files and gives them new dates. So does any restore in place, once the node has written again and is restarted a second time in that epoch. Both are read from the code, and were not run.
