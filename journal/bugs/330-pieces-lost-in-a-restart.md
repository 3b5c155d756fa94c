# 330. A restart dropped a confirmed batch that had fitted only by the help of a piece

**Found by** a tester of the fix of [bug 323](323-votes-restored-in-another-order.md), on real processes.

**How it showed.** Batches `abc`, `ab` and `cde` all got a 200 at a lone node. After `kill -9` and a start within the slot, `d` and `e` were gone (5 of 5 slots, measured). With drawn overlapping messages, 4 of 768 committees lost a confirmed vote.

**Cause.** A message whose seats were all written already was not written. But `ab` is what sets `c` apart, so that `cde` fits. A batch that was refused as an overlap can serve so too, and was never written.

**Fix.** Only exact repeats are skipped. Batches that were refused as overlaps are written too, with a mark, and are submitted again after all that were confirmed, so that they take the place of none.
Messages that share a key are submitted one after another, each once the last has its verdict.

**What failed first.** Given all at once, the core checked them in an order of its own, and refused batches kept out confirmed ones: 17 of 768 committees lost a vote (measured).

**Tests.** `a_batch_that_fitted_by_the_help_of_one_inside_another_outlives_a_kill`, `a_batch_inside_another_and_one_that_was_refused_come_back_once_each` and `a_flood_of_pieces_fills_no_disk_and_keeps_out_no_new_vote`.
The first fails without the fix. The tester's scripts now lose none, in 5 slots and in 768 committees (measured).

**Attacked.** A tester found that the fix had a restarted node count a batch that it had refused, whose rival a *peer* had confirmed. That node then ended the slot without the rival's votes in 18 of 19 committees, and on six nodes others did too (measured).
A refused batch is now submitted only if it shares a key with one that has not fitted in this restart. In the tester's case no refused batch is counted now (measured). The test is `a_batch_that_was_refused_does_not_take_its_rivals_place_after_a_kill`.

**Cost.** More is written where batches overlap, and a hash is kept of each message of the slot. The mark is a validator that does not exist, so an earlier release skips those batches.

**Attacked.** Another tester gave a lone node up to 11 drawn overlapping messages for each committee, and killed it once or twice: none of 144 committees lost a vote, for 3 before the fix, nor did any of 384 beside its own signer.
With the earlier release on either side of the restart, 1 or 2 of the 144 did, which had lost without the fix too.
**But at `962bf200` the fix brought in a loss where there are peers.** A batch that was refused because of another node's is counted after a restart, since its rival is not back yet, and then keeps that confirmed batch out.
On three nodes, the restarted one ended without it in 18 of 19 committees, and in none of 15 before the fix. On six, so did a node that had not restarted, in 3 of 5 slots. Nothing was lost if the client sent the refused votes again as singles (all measured).

**Attacked again,** after the second mend. A third tester reran that case on three and six nodes, and no refused batch was counted. A lone node lost no confirmed vote in 912 committees.
With drawn overlaps on three nodes and a kill, 5 of 96 committees lacked a confirmed vote somewhere, for 14 before the mend. In each of the five, two nodes had confirmed batches that overlap (all measured).
By reading, a refused batch can still take a peer's rival's place if it also shares a key with one that has not fitted.

**That left a flood.** Nothing has checked such pieces, so anyone who reaches the API can make them up. They get 16 KiB and 64 bytes a seat, for each committee and value in a slot, and the true one that came after them was not written.

**Mended again.** A piece helps only once the core has checked it. At that moment it is now written, whatever room is left, and so ahead of the batch that it lets in. So is a refused batch that the core counts after all.
`the_piece_by_which_a_batch_fitted_outlives_a_kill_however_many_false_ones_came_before_it` fails without this. Each such message makes a new piece, so a committee and value add at most one for each seat to the disk.

**Attacked again,** by a tester who did not write that mend, on real processes (measured). One and three nodes got drawn overlapping batches, with and without 120 made-up pieces, and were killed and started within the slot. None of 360 committees lost a confirmed vote.
Another tester saw once that a node took a client's batch about 20 ms after its start, before it had counted again a confirmed one that overlaps it. The confirmed one stayed out of its aggregate, and was not denied. The old program does the same. That is not mended. The expected failure `known_issue_330_a_rival_in_a_restarts_first_moments_keeps_out_no_confirmed_batch` shows it on a lone core, and its control has the rival come second. The test stands in for the node's restoring, so a fix there must be given to it too.

**Outcome.** Fixed. New votes wait until the confirmed ones are counted again. The test is `a_rival_in_a_restarts_first_moments_keeps_out_no_confirmed_batch`, on a real node. See [across-a-restart](../across-a-restart.md).
