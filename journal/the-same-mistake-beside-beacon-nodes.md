# Where else the first findings beside beacon nodes pointed

A model that tested `a812170d` beside made-up beacon nodes found 19 bugs, and named other places with the same causes. Its 22 cases and their controls now pass (measured). This page says what became of each other place.

| place | outcome |
| --- | --- |
| Stakes in each empty slot at an epoch's start | Mended: [550](bugs/550-stake-of-the-last-epoch.md) |
| Two nodes with different roots of one slot's validator set | The same cause. Both now take stakes only from a state of that epoch. Two were not compared |
| A remote signer's copy of its first node's forks | Mended: [511](bugs/511-a-remote-signers-forks.md) |
| Quorums after a move to another node, and in an embedding program | Both use the one look at a slot that [600](bugs/600-quorums-passed-over.md) mended |
| A 400 for singles whose block is lacking, and `not_handed_over` | Mended: [563](bugs/563-singles-in-the-backlog.md), [575](bugs/575-stop-after-a-400.md) |
| A block is offered again only if some beacon node took it | Sound. If none did, the client gets that failure, as it would without Sealcast. Nothing was confirmed, and one that was refused for equivocation must not be published later |
| Keys inside a node that restarts in a later slot | Mended: [504](bugs/504-votes-died-with-their-node.md) |
| Other relayed routes, and a body that stalls | Mended: [556](bugs/556-requests-that-do-not-fail-over.md), [845](bugs/845-a-404-for-a-route.md) |
| Aggregates and preferences in SSZ | Mended: [553](bugs/553-ssz-taken-by-one.md) |
| Headers and blocks with no second try | Mended: [557](bugs/557-balances-that-hang.md), [560](bugs/560-header-that-cannot-be-read.md) |
| Two nodes that name each other | Mended: [578](bugs/578-each-others-fallback.md), [674](bugs/674-wrong-time-goes-round.md) |
| Gloas, and its envelopes | Mended: [570](bugs/570-payload-not-copied.md), [571](bugs/571-fixed-shares-under-gloas.md), [852](bugs/852-a-turn-and-back.md) |
| `--no-hand-over` | Mended: [579](bugs/579-aggregate-deadline.md), [675](bugs/675-fallback-that-hands-nothing-over.md) |
| Epochs read in turn | Mended: [569](bugs/569-epochs-read-in-turn.md) |
| Slow registrations | Mended: [577](bugs/577-slow-registrations.md) |
| Fee recipients after a beacon node's restart | Mended: [572](bugs/572-settings-lost-in-a-restart.md) |
| Long lists | Mended: [576](bugs/576-lists-too-long.md) |
| The head's state | Mended: [751](bugs/751-state-not-relayed.md) |
