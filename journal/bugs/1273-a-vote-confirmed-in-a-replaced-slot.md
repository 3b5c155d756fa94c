# 1273. A vote in a replaced slot got a 200, and was held by nobody

**Fixed.** Found by a model that tested clients and connectors, on real processes.

**How it showed.** After the running epoch was corrected, a vote that also fitted the old committees was confirmed. The node served nothing of the slot, and its peer never got the vote (measured).

**Cause.** The API took the slot's view without asking for its state.

**Fix.** Singles, batches and memberships of a replaced slot fail with `other_committees`. Those of a dropped one wait 750 ms for the epoch, and then fail with `too_early`.

**Test.** `a_slot_that_is_dropped_or_replaced_takes_no_vote_and_a_replaced_one_has_the_true_root` in `own_chain/replaced/midway.rs` of the operator.

**Cost.** None.
