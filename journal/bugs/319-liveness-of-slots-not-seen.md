# 319. Beside a beacon chain, `liveness` denied votes of slots that the node had not seen

**Mended** by [asking the other nodes](../asking-who-voted.md), with hand-over too, as long as the vote's node answers. The test is `test_319_a_node_that_hands_over_denies_no_vote_that_another_kept_on_sealcast`. What follows is from before that.

**Who found it.** A tester of clients and beacon nodes, by reading. It was then shown on real processes.

**How it showed.** Two nodes ran with `--no-hand-over`, and one was paused for three slots. It then said `false` of a validator that had the duty at the other in that time (measured). A client's doppelganger check would start that key a second time.

**Cause.** [Bugs 167](167-liveness-without-own-votes.md) and [356](356-liveness-after-a-restart.md) added the votes that the node has to the beacon node's answer. Where it had none because it had not been there, the beacon node's `false` was passed on, though that may never hear of such a vote.

**Fix.** A node that hands no votes over passes on a `false` only where it would say so on any other chain: it witnessed the duty's slot, or that is still to come. Otherwise the answer is a 503.

A node that hands votes over still passes on the beacon node's word for slots that it did not see. That is what a stock client would be told, and a client must be able to start there while Sealcast's roster is out of reach. It can be wrong of a vote that another operator batched and no aggregator published. Refusing there too would keep every client of such a node from starting while a third of the roster is down, for the sake of a vote that no stock client would be told of either.
`test_known_issue_319_a_node_that_hands_over_denies_no_vote_that_another_kept_on_sealcast` shows it.

**Test.** The `test_319_` story in `interop/`.

**Cost.** With `--no-hand-over`, a doppelganger check waits for an epoch whose duties the node has witnessed. It does not pass while a third of the roster is out of reach.

**Attacked,** by a tester who did not write the fix. After a kill with `--no-hand-over` the node denied no vote, and said `false` of an idle key from the next epoch on (measured). But while a reorg's committees were unread, the node still denied a vote because by the old ones its duty was to come (measured). Committees that are in doubt now count as lacking, which the second `test_319_` story shows.
The tester also found that the fix's commit had taken the fault out of bug 26's story by mistake. That is put back.

**Attacked** after the last mend, by a tester who did not write it (measured). The reorg's case now gets a 503 throughout. Two healthy nodes without hand-over said a plain `false` of idle keys in 720 of 720 answers, half of them in a run with a reorg whose committees were read at once.
