# 1332. A node that had missed a deposit called the new validator idle

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** The node logged that its peers had other keys, gave 503 for old validators, and said `is_live: false` of the new one, which was voting.

**Cause.** A key with no duty was cleared at once, and nobody was asked about an unknown index.

**Fix.** On a chain of one's own, the roster is asked about such a key too, and it is not cleared if a node ran a slot of the epoch with other committees. `votes` then says `unknown` in place of `no_duty`.

**Test.** `a_node_that_has_missed_a_deposit_does_not_call_the_new_validator_idle`.

**Cost.** `liveness` of an unknown or inactive validator takes a round trip, and is 503 while a node that is waited for is silent.
