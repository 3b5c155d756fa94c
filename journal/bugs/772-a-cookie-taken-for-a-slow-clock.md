# 772. A guest took the wait for a cookie for a slow clock

**Found by** a model that simulated [an open network](../drawn-mergers.md).

**How it showed.** A guest's samples of its clock's lead were low by half a round trip. One whose clock is ahead then puts one-third slot too early, and holds an owed vote for a late wave.

**Cause.** A sample takes the peer to have answered halfway between probe and ack. A guest's first frame to a node waits a round trip for a cookie, so that is answered at three quarters.

**Fix.** A guest takes no sample from a node's first answer of the slot, unless it has dialled that node, as it does its row.

**Test.** `a_guest_does_not_take_the_wait_for_a_cookie_for_a_difference_of_clocks`.

**Cost.** A guest has fewer samples, so it may notice only in the next slot that its clock was set. Its first frames to its own row can still wait, but those nodes are near.

**Not chosen.** To date such answers at three quarters. The core does not know whether a path was open, so all repair would begin later at a guest whose paths are.
