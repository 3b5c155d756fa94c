# 503. A node served its own signer's signatures unverified

**Who found it.** It was a known weakness. It was never seen on a real node.

**How it would show.** A signature that a memory fault has spoilt is counted, served and sent, and peers ban the node.

**Cause.** The core takes the built-in signer's votes on trust, to save time.

**Fix.** The signer's thread verifies votes, seals and memberships against the chain's keys before the core or a beacon node gets them. Nobody chooses such a fault, so plain sums will do.
A ballot that fails is dropped and logged, and its votes are signed once more as singles.

**Test.** `each_kind_of_spoilt_signature_is_found_and_costs_no_other_ballot` tests the check. `a_vote_of_the_node_s_own_signer_that_does_not_verify_is_dropped_and_its_batch_s_others_count` changes a key in a running node's memory, and fails if the votes are not checked. No test covers the call for announced memberships.

**Cost.** On the way of each slot's votes: 1.2 ms for a few singles, and 96 ms for 25,000. Batches that were not announced ahead take 2.5 ms for one, 8 ms for 16 and 26 ms for 64 (all measured, three times each, on one core, with batches of two keys).
The simulator does not charge for this, and `signatures_checked` does not count it.
