# 110. A node that learnt late of its own removal lost one more slot

**Found by** a tester of the operator's tools.

**How it showed.** In the first slot that it prepared on the right roster, the others lacked its 8 votes (measured).

**Cause.** The transport is told of the rosters of this slot and the next, and this slot's was the stale one. So the node took itself to be reachable, and called
nobody, while its peers already held it for a stranger.

**Fix.** It leaves itself out of the transport's roster if, by the file that it has now, it is in neither slot's.

**Test.** `a_node_that_learns_late_that_it_has_left_is_heard_in_the_first_slot_that_it_prepares`. In the tester's script that slot is now whole (measured).

**Cost.** None.

**Attacked.** The slot was whole in both of a tester's runs (measured).
