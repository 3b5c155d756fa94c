# 166. Votes for a block that was two or more slots old were not counted at other nodes

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** One node's beacon node was two blocks behind, so its keys voted for the head's grandparent. The other node, whose chain had that block, counted none of those timely votes, in 4 of 4 slots (measured).

**Cause.** Beside the values that its own beacon nodes gave, a node expected only those for the last slot's heads.

**Fix.** It expects them for the heads of the last 32 slots, which is as long as a beacon node calls itself synced without a block. A node that has just started reads those blocks' headers.

**Tests.** The `test_166_` story in `interop/`, and the last two clauses of `votes_for_the_old_head_are_expected_without_asking_but_that_value_is_never_given`. The tester's case has all 8 votes in each slot.

**Cost.** Some 32 more values in a slot, and up to six times that around an epoch's start from Gloas on (calculated). Each costs one hash until somebody votes for it. Up to 33 more small requests at a start.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). The other node counted all votes for a block that was one to seven slots old, across an epoch's start too. It did not count those from the second epoch after the block, but there the made-up beacon node gives a source that no real one would.
