# 37. No failover or second try: the relay, the hand-over, and a signer apart

| how it showed | fix |
| --- | --- |
| The first beacon node answered 500 about duties, and clients got that although the spare was well. | The relay tries the next node on a 5xx, and passes on the first error if all fail. |
| After a failover, the spare had never heard of the fee recipients. | `prepare_beacon_proposer`, `register_validator` and `sync_committee_subscriptions` go to all, and are kept for one that is away. |
| One 503 to a post of votes lost the slot's votes. | Each beacon node is tried again for a slot (`sending.rs`), with aggregates and subscriptions too. A client gets its error after the second failure, so that it can turn elsewhere while the tries go on. |
| A real spare Lodestar answered 500 to a block, and so refused that slot's aggregates. The first was then killed, and 128 votes reached no block (measured). | A block is offered again for two slots, until the node has it. Refused aggregates are offered again with each new head in that time. |
| A signer apart published nothing while its first node ran without a beacon node. | It asks each node's health eight times a slot, goes through the first that has a chain, and tries the next on a failure. It subscribes through all. |

**Cause.** Each of these took the first answer for the last, or a node that was connected for one that was well.

**Tests.** The `test_37_` stories of `interop/test_faulty_beacon_nodes.py`, one for each row. The four made-up reproductions pass. Why Lodestar answered 500 was not found out.

**Cost.** A list is held in memory for up to a slot while a beacon node fails, and aggregates for two. A beacon node's 4xx to a list that goes to all now reaches the client with that status, where it was a 503.

**Attacked.** A second reader read the retries for a list that is lost, sent for ever or held without bound, and found none. A 4xx reaches the client only when no beacon node has taken
the list, so one bad spare cannot fail a post that another node takes. No new run was made against it, beyond those [beside Lodestar](../beside-a-chain.md).
