# 592. An operator on an empty disk bore out "did not vote"

**Found by** a model that checked a record of clients' requests under faults, on real processes.

**How it showed.** An operator confirmed a vote that reached nobody else, and came back on an empty disk. For the rest of the epoch its peers said `is_live: false`.

**Cause.** In a running epoch any answer counted, since a restarted node names what it wrote down.

**Fix.** An answer says if its sender began within the epoch and found no slot of that or the last on its disk. It then counts only where a beacon chain bears it out.
Demanding a whole run of the operator would make each healthy restart refuse stock clients for the rest of the epoch.

**Test.** `an_operator_that_is_back_on_an_empty_or_old_disk_bears_out_no_denial`.

**Cost.** A new node's idle keys get a 503 until its first epoch ends. Under the last release any disk passes for current.

**A hole in the fix.** A later tester restarted the node once more in that epoch, and what it had written since passed for a current disk. Now the disk needs a slot of the epoch before, or slot 0 in epoch 0
(`a_second_restart_does_not_make_an_empty_or_old_disk_pass_for_current`). A disk that is lost and replaced within slot 0 still passes after a second restart.

**A fresh backup passed too,** if it was of this epoch or the last. Its content is what a crash would have left, but no copy can keep a file's time of last change (`ctime`).
So records count as a copy if the oldest slot's file was put there over 5 s after that slot (`files_that_were_put_here_long_after_their_slots_are_a_copy_though_they_kept_their_dates`). They are still read whole.
A folder that was moved to another disk, or given another owner, costs the same 503s until the epoch ends.

**No fix: a file system that is rolled back to a snapshot.** Take a node that crashed at that moment and stayed down, and one that ran on cut off, took a vote, and was rolled back. Disk and peers are the same in both.
To refuse in the second is to refuse stock clients after every restart. The answer is only "not so far": once the epoch has ended, no restarted operator bears it out.
`known_issue_592_an_operator_whose_disk_is_rolled_back_to_a_fresh_snapshot_bears_out_no_denial` shows it.
