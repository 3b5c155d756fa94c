# 31. A spare beacon node on another fork took our votes

**How it showed.** Beside two real Lodestars that were not connected, 32 of 32 votes reached the first one's blocks with no spare, and 21 with the second as a spare (measured).
In each slot whose block was on the other side, our signer and our clients voted for the spare's head and target.

**Cause.** At the deadline the feed preferred any beacon node that had a block of the slot. A node was also dropped for lacking a block that another had, whichever fork
that was on, and the spare's committees were then taken too.

**Fix.** A spare never overrides a followed node that is well.
- With more than one beacon node, each new head's parent is read from its header (`lineage.rs`). If a node will not give that, its own previous head stands in.
- A spare's value is used only if its block is, or builds on, the followed node's head, and its source is the same. It is still counted for others' votes.
- A node is behind only if the block that it lacks builds on its head. For a block of another fork it must be 16 slots behind, so that one that is stuck on a dead branch is still left.
- The followed node alone says which block decides an epoch's committees. If it fails, a spare may list them only for that same block.

**Tests.** The three `test_31_` stories of `interop/test_faulty_beacon_nodes.py`. Two fail without the fix, and the third shows that a spare that is only ahead is still used.
`a_spares_block_on_another_fork_or_with_another_source_is_counted_but_not_voted_for` has the rule alone. The first made-up reproduction passes.

**Cost.** One more small request for each block, if there is a spare. A followed node that is stuck on an orphaned block is left after 16 slots, where it was 2.
One that is stuck across an epoch's start, and has justified less, keeps the votes for two slots.

## Attacked
A second reader made the followed node slow for one answer, beside a spare on another fork. That slot's votes went to the spare, as a stock client's might. But so did the next
slot's, when the first node was well again, because the spare's block came a moment sooner. Now a spare that has just taken over gives a head at once only if its block builds on the
other's head, and else an eighth of a slot after the votes are due. A client waits with it. A node that takes over also has its last event's deciding blocks compared with ours first,
so that nobody votes for its head by the other's duties. `test_31_one_slow_answer_...` fails without this. It costs that wait, for at most two slots after a failover across forks.

The 16 slots for a node on an orphaned block were only read, and left as they are: that node cannot be told from one on the right side of a split.
The moved tests of `feed.rs` keep every expectation; see [changed tests](../changed-tests.md).

A third reader read that mend. It only holds back a head, and no longer than until the head is due, and it leaves the signer's record as it was.
