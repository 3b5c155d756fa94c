# 79. Restarted nodes were ready with no votes, since their peer's digest lacked its own

**Found by** a tester of the core, on real processes.

**How it showed.** Of three nodes, one cast a committee's only votes. Both mergers were killed, and were back at once. They said that they were ready, and served no votes as the slot's final result, while their healthy peer held 60 (9 of 9 slots, measured).

**Cause.** A follower's digest leaves out its own votes until a sum has shown them, and was worked out anew only when the node gained a vote. If the sum that showed them added nothing, the digest lacked them for the rest of the slot.
That held for any node whose own votes were the last to join a total.

**Fix.** The digest is worked out anew then too.

**Test.** `a_digest_shows_our_own_votes_once_a_sum_has_even_if_that_added_nothing`. In the tester's case all three nodes now end with all 60 (3 of 3, measured).

**Cost.** None.

**Attacked.** In those 68 slots no restarted node served less than its peers held; on the one seed that was run on both builds, the older did so in 3 of 8. The first script ends with all 60 votes in 3 of 3 (measured). Own votes came from clients; an embedded signer's were only part of four drawn runs.
