# Upgrades that do not halt the chain

## The problem

The wire's version was one of the constants that every packet is checked against, and it was the release's own. Six nodes that moved one at a time to a build with that number raised became two networks.
A chain that justified by their votes stopped at the third node, and stayed stopped until operators vouched (measured at 0.1.0).

## The options

| option | |
| --- | --- |
| each release speaks two whole protocols | Two cores to keep, test and attack. Not built. |
| each pair of nodes agrees on a version | There is no handshake, and who merges for whom must be the same at all nodes. Not built. |
| tie the version to `[[chain.fork]]` | That changes signing domains and needs every node restarted, and a beacon chain's forks are not ours to set. Not built. |
| **pass over additions, and begin shared rules at a named epoch** | Chosen. The constant is now the version *in force*. A release that changes a shared rule keeps only that rule's old form, until the epoch. |

An external chain names the upgrade in an earlier epoch's change. So it is counted, synced and in the boot hash, and no node can have an epoch without knowing its version.
A field of the upgrade's own epoch would give eight epochs of warning at most.

## A node that lacks the version

| option | |
| --- | --- |
| run on under the old version | Such nodes would form a network of their own, and serve its few votes as the slot's. |
| exit | It takes away metrics, `doctor`, earlier slots, and the hand-over of clients' votes to a beacon chain. A clock that leaps ahead would end it for good. |
| **prepare no slot** | Chosen. It is the state of a node whose chain has given no committees, which every endpoint already handles. |

Beside a beacon chain, that node's own signer stops voting too, since it needs a prepared slot. It could go on by hand-over alone. That is not built.

## Wrong guesses

- The network file first named upgrades in a `[[change]]`. Changes must be in order of epoch, so an upgrade a month ahead barred every roster change for that month. It has a list of its own.
- A node with no prepared slot was taken to be not ready. The test found `sealcast_ready` still at 1. Readiness now needs the running slot.
- Unknown packet kinds were already dropped in silence, but a relay would not pass them on between two newer nodes.

Files are not read leniently. An ignored field may be a typing error, or may change the roster, so only `extensions` is passed over.

## The result

`six_nodes_upgrade_one_at_a_time_with_no_vote_lost_and_every_epoch_justified` has six real nodes, and six remote signers with two nodes each. One node is replaced in every other slot, while votes are on their way.
All 18 epochs were justified, and each node held 48 of 48 votes in every slot that it was owed (measured, on three cores).
The next release is played by the test program, with a higher version and an unknown item in every frame. No second set of rules exists yet, so none has been tried.

The first experiment was also repeated, with a real build of version 6, signers inside the nodes, and the upgrade at epoch 30. All 34 epochs were justified (measured, one run).
Each restarted signer sat out one slot, as the signing promise demands.
