# 1332. A node that had missed a deposit called the new validator idle

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** The node logged that its peers had other keys, gave 503 for old validators, and said `is_live: false` of the new one, which was voting.

**Cause.** A key with no duty was cleared at once, and nobody was asked about an unknown index.

**Fix.** On a chain of one's own, the roster is asked about such a key too, and it is not cleared if a node ran a slot of the epoch with other committees. `votes` then says `unknown` in place of `no_duty`.

That failed off the roster, as a model that tested the fix found. Nobody tells a builder or member that its committees are others, and it threw away the answer that named the new validator, since names are kept only below its own count. Now a list that goes beyond that count leaves every unknown index in doubt. The names are still not kept, so a peer cannot make the asker hold or fetch more.

**Tests.** `a_node_that_has_missed_a_deposit_does_not_call_the_new_validator_idle` and `a_list_that_goes_beyond_the_known_validators_leaves_only_the_unknown_in_doubt`.

**Cost.** `liveness` of an unknown or inactive validator takes a round trip, and is 503 while a node that is waited for is silent. It is 503 for all unknown indices once a peer names one.
