# 318. Missed aggregates were replayed once, and dropped on any failure

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** With `--batches --no-hand-over`, the only beacon node was down for three slots. For 0.3 slot after that it answered 503, or still lacked the block. The missed aggregate was offered once, and its 8 votes reached no block (measured).

**Cause.** Only fee recipients and registrations were kept after a failed replay. The beacon node was thought to have the rest from its peers, which is not so of votes that only Sealcast has.

**Fix.** A missed post stays missed until it is taken, is refused for good, or is an epoch old. No refusal of aggregates is for good, since a beacon node refuses those for a block that it lacks. After a failure a post rests for an eighth of a slot, and twice as long each time, while the others go on.

**Tests.** `a_missed_post_is_offered_again_until_it_is_taken_or_refused_for_good` and `a_post_that_rests_holds_up_no_other`. In both of the tester's cases the second offer is taken, within half a slot.

**Cost.** A missed post that will never be taken is sent up to nine times in an epoch of 32 slots (calculated), and not once.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The first case and a longer outage are replayed until they are taken. A spare that refuses everything gets less and less: with about 100 missed subscriptions, 173, 76, 56, 37 and 16 posts a slot.
But an aggregate that was refused at its first offer counted as arrived, and was dropped after two slots (0 of 8 votes, 2 of 2, measured). It now counts as missed unless another beacon node has taken it, and so is offered until it is an epoch old. The `test_318_` story in `interop/` fails without this. The cost above now also holds for a list that every beacon node refuses, be it only for a duplicate.

**Attacked** after the last mend, by a tester who did not write it (measured). The case that called for it was run again, and the refused aggregate was taken at its third offer, with all 8 votes. Nothing else was tried.
