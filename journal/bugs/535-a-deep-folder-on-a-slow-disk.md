# A first start in a deep folder was late on a slow disk

**Found** by a model that ran the audit's `a_restart_on_a_slow_disk_votes_in_the_next_slot`.

**How it showed.** With syncs of 400 ms and an empty data folder eight deep, the next slot's votes came at its very end.

**Cause.** A new record syncs every folder above it, and did so in turn.

**Fix.** Those syncs run side by side. In such a folder the record is there after 1.7 s, and not 4.5 (measured, three runs each).

**Test.** `no_folders_sync_waits_for_anothers_and_any_failure_counts`.

**Cost.** A short-lived thread for each folder.
