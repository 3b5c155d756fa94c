# 604. After a restart, a repeated epoch said that nothing was left out

**Found by** a model that tested a chain of one's own, on real processes.

**How it showed.** An epoch with a clashing node and a move to it got `refused: []` when it was posted again after a kill.

**Cause.** The list was kept in memory, and "unknown" was given as empty. That also held for old epochs, and for a log from a boot node.

**Fix.** It is worked out for each post, from the roster before that change. A count of the parts that were taken shows when there is nothing to do. It cannot go into the log, whose hashes chains publish.

**Test.** `a_repeat_lists_what_was_left_out_after_a_restart_and_however_old_it_is`.

**Cost.** The records of such an epoch are checked twice. For one that is over 64 slots old, the log is read up to it.
