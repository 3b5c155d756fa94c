# 592. An operator on an empty disk bore out "did not vote"

**Found by** a model that checked a record of clients' requests under faults, on real processes.

**How it showed.** An operator confirmed a vote that reached nobody else, and came back on an empty disk. For the rest of the epoch its peers said `is_live: false`.

**Cause.** In a running epoch any answer counted, since a restarted node names what it wrote down.

**Fix.** An answer says if its sender began within the epoch and found no slot of that or the last on its disk. It then counts only where a beacon chain bears it out.
Demanding a whole run of the operator would make each healthy restart refuse stock clients for the rest of the epoch.

**Test.** `an_operator_that_is_back_on_an_empty_or_old_disk_bears_out_no_denial`.

**Cost.** A new node's idle keys get a 503 until its first epoch ends. A backup from this epoch or the last still passes for a current disk, as does any disk under the last release.

**A hole in the fix.** A later tester restarted the node once more in that epoch, and what it had written since passed for a current disk. Now the disk needs a slot of the epoch before, or slot 0 in epoch 0
(`a_second_restart_does_not_make_an_empty_or_old_disk_pass_for_current`). A disk that is lost and replaced within slot 0 still passes after a second restart.
