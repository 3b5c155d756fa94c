# Replacing an epoch

**The problem.** A client that is cut off cannot tell that from a stalled chain, so it goes on posting epochs, and misses a change of validators. The node then answered 409 to the true epoch, after restarts too,
and finalised nothing more until `data/chain` was deleted. A model that built a chain on the guide found it, in three runs of three (measured). The choices below were reasoned, and only the chosen one was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| what replaces an epoch | any post that differs and counts the changes before it rightly | a flag in the post: a client that resends the truth, as the guide told it to, would still be stuck |
| what drops a saved change | only `DELETE` | any post: a delayed copy of the wrong epoch would undo the correction, and a typo in an old epoch would wipe the log |
| how changes are undone | cut the log, and replay it as a start does | undoing them in memory: moves, upgrades, the index and the snapshot would each need a way back |
| an index that goes to another key | 409 until the node restarts | following it: signers, links and the ledger all take an index or a node's number to be for good |
| the running node | it goes on | a restart within the process drops every cache at once, but bars the signer for the epoch, and ends every connection and `Handle` |
| slots that ran under the old epoch | each read compares the slot's seed and validators with the chain's | clearing them up after the post leaves a moment in which they are served. A digest of the committees, as beside a beacon chain, changes the stored format, and costs every slot a hash |
| slots of an earlier life | verified when first read, and again after each replacement | |
| the signer | told to read its duties again, as after a reorg | Its record already refuses what conflicts, and its bar after a start already covers whole epochs on any real chain |

**Under load** (measured, on three crowded cores). Three nodes with 183 keys had 56 replacements, 7 deletions and 9 kills in three runs of 45 slots, with epochs of 1 and of 4 slots, while six readers asked 71,000 times.
All 1,233 distinct aggregates verified under the committees of that moment, by another BLS library. Nobody was banned, and each last epoch had every vote. A correction took 6 to 8 ms at the median, and 34 ms at most.

**Wrong guesses.** We first stopped sending any stored quorum of an epoch that the node lacks. An existing test showed that a node which has lost only `data/chain` owes those. They are now withdrawn at a replacement.

## The states of a slot

At first a slot was replaced or not. That gave [wrong answers](bugs/1271-quorums-skipped-in-a-correction.md) between the two steps of a correction, when the node cannot tell yet.

| state | aggregates and certificates | streams | votes | root |
| --- | --- | --- | --- | --- |
| current | served | go on | taken | given |
| dropped: its epoch was taken back | 503 | wait | wait, then `too_early` | 503 |
| replaced: it has other committees | 503 | go past it | `other_committees` | given |
| unknown: the node lacks its epoch | only what this life has run | wait, if it holds votes | wait, then `too_early` | 503 |

**What is left.**
- An index that goes to another key [still needs a restart of the node](bugs/1286-an-index-keeps-its-key.md).
- A delayed post or `DELETE` [cannot be told from a new one](bugs/1285-a-delayed-post-undoes-a-correction.md).
- A node cannot know of a change that its client has missed. It shows only where peers were told otherwise.
