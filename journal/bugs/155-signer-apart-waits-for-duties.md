# 155. A signer apart had no duties while its node's first beacon node hung on them

**Who found it.** A tester who attacked the fix of [bug 82](82-one-request-that-hangs.md).

**How it showed.** The first beacon node was well, but took over a slot to answer about duties, or never did. A signer apart cast no vote from the next epoch on, though the node had a healthy spare.
At 0.6 slot, each epoch's first votes were too late for aggregators. Keys inside the node had 96 of 96, but with no spare and 1.2 slots for each answer they lost each epoch's first slot (measured).

**Cause.** The node had the committees, but passed the signer's questions on, and waited for the followed beacon node. And the feed finished its slow checks of the epochs that it held before it read the next.

**Fix.** The followed node has a sixteenth of a slot for a question about attesters' duties. After that, or if it fails, the node answers from the committees that it holds, unless they are in doubt or no beacon node is usable.
That holds for stock clients too. The beacon node still comes first, since a client may hear of a reorg a moment before the feed. A check of an epoch that is held is dropped when the next epoch begins.

**Tests.** The three `test_155_` stories in `interop/`. The tester's cases all have 96 of 96 (measured).

**Cost.** If the feed has lost the event of a reorg and the beacon node is slow, a client gets the old duties, under their own `dependent_root`, until the feed's next check.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). When duties got a 429 the node gave those that it held, and after a reorg beside a slow beacon node it gave the new ones. A signer whose first node could get no duties cast 104 of 104 votes through its second.

**What is left.** The node holds an epoch's committees only once a beacon node has answered about it. In the promise check, the only one took three slots over each answer about duties, and **no vote was cast from the next epoch on,** for as long as that lasted (measured, one run).
With a spare, or with 1.2 slots for each answer, none is lost. By reading, the feed needs two such answers for each epoch, one after the other, and so falls behind where an epoch has only four slots. No fix was tried.
`test_known_issue_155_votes_go_on_beside_a_lone_beacon_node_that_takes_three_slots_over_duties` in `interop/` shows it, and is expected to fail.

**Outcome.** What is left is a limit in the manual. See [across-a-restart](../across-a-restart.md).

**Mended later.** The feed asks about duties only to learn which block decides an epoch, and `head` events name that too. Once an answer has taken a quarter of a slot, the node's next event will do in its place.
The story passes, with the same slots, as `test_155_votes_go_on_beside_a_lone_beacon_node_...`. Asking both questions at once was not chosen, since they would no longer enclose the list. With no events or no blocks, the slow answers are still waited for.
