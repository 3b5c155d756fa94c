# How a real chain feeds its nodes

**The problem.** Every node must draw the same committees, homes and rows for an epoch. A node whose registry differs by
one validator shuffles differently, and then takes every honest peer's signatures for forgeries. So the interface has to
make disagreement hard, through restarts, lost calls and new nodes. These choices were reasoned, not measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who calls whom | the chain pushes to the node's API | polling puts its interval on the critical path of every head |
| snapshots or changes | changes, with a count of all earlier ones | a snapshot is 19 MB of keys at Larchmont. Bare changes let a node that missed one diverge silently. Requiring every epoch makes a new node replay 21,600 calls for each day of the chain |
| revising an epoch | never | seals, key sums and links are all made a slot ahead from it |
| where the feed is chosen | the network file | with a node flag, forgetting it would set real keys voting for the development chain |
| the current slot after a restart | not restored from the disk | the signer takes it for having caught up, and the disk may be old. The price is one slot of votes if the chain does not repeat itself |

`validators_and_nodes_join_leave_and_move_with_no_vote_missed` runs four real nodes on the grid for 14 slots. A builder
joins the roster with 8 new validators, a node leaves with 16, a validator changes operator, and a node is killed and
comes back at another address. Every node that is up ends each slot with exactly the votes of the validators whose
signers are up; the two slots that the restart may bar are not judged.

A node that joined or left the roster at first started its core afresh, in the middle of a slot, so its best aggregates lost
their votes for a moment. Now the core stays: it is told its number, and takes its place from each slot's view.

## Still open
- The test counts votes at the slot's end, in one row. Changes that reshape several rows are not tested on real processes.
- The count of changes catches a missed one, but not two nodes being told different things.
- Changes are never compacted, and their proofs of possession are checked again at each start.
