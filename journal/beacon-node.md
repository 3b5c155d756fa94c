# Following a beacon node

**The problem.** To run beside a real chain, every team had to write a [feed client](chain-feed.md). Tried as a new user would, Vero never
voted through a node, nor did Lodestar with its doppelganger protection. All figures here are measured, with Lodestar 1.39.1 and Vero 1.3.3,
on a 32-core machine whose load from other work was 30 to 60. `interop/clients` repeats the runs with real clients.

## Choices
These were reasoned, and then tried against Lodestar.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| committees | the beacon node's list, once an epoch | shuffling from the seed needs every validator's status each epoch (500 bytes each, against 10), and each preset's rounds and committee count |
| the feed | one of its own, which a reorg may revise | the external feed never revises an epoch, and wants proofs of possession, which a beacon chain does not keep |
| when to ask for a value | at the slot's start, on each head event, and before the deadline | on events only: votes for the old head from other operators would be for an unknown value |
| several beacon nodes | all are asked, and the first usable one decides | the fastest answer lets a fallback on a minority fork win. Asking the second only when the first fails costs that slot |
| forks | learnt while running, in a list that all clones of `Spec` share | from the file only: every operator would need a new file and a restart for each fork |
| a stock client's other duties | passed on to the beacon node | answering "no duties", as on the development chain, would lose its blocks in silence |
| homes | the network file's operators and changes | a file of their own would be a second thing for all to agree on |
| `liveness` for an epoch not seen | 503 | "not live" is what lets a client start signing |

## The run on a real chain
1,024 validators, 3 s slots, 12 epochs, and keys in an embedded signer, a signer apart, Lodestar's client and Vero. No vote reaches a beacon node
but in an aggregate. The chain forks in epoch 2 and reorganises in 4. The first beacon node hangs for three slots in epoch 5, is killed in 6 and
restarts in 7, and the second is killed in 10. Vero does not vote in slot 0, which leaves 12,281 votes.

| run | not in blocks | why, and what changed |
| --- | --- | --- |
| 1 | not counted | The restarted Lodestar could not sync its mock execution client's blobs. The test now hands it the blocks. |
| 2 | 456 | 179: Lodestar's client skips a slot if its last aggregates are still being posted, and they waited for a beacon node that hung or was slow. They now go to all at once. 256: the restarted beacon node built the next blocks, and had missed two slots' aggregates. It now gets them when it is back. 21: votes split on a late block, and our aggregators took the larger side. They now take their own first. |
| 3 | 3 | A block came just after our deadline. Lodestar's client heard of it first, asked, and was given the old head. Only Vero voted for the new one, and in one committee none of its three voters could aggregate. Past the deadline, a client's question now waits until the feed has what the beacon node has. |
| 4 | not counted | The two Lodestars did not find each other again, and the test asked the stale one for committees. |
| 5 | **0** | One run with each core. Every vote of every epoch is in a block. |

Run 3 showed that "every vote is in a block" asks too much of any software: the chain takes a value only from a chosen aggregator, and a few voters may
have none. The test now requires that every vote is gathered, and is in a block unless nobody who voted so was chosen. Run 5 did not need that exception.
It had also required epoch 10 to be final, which depends on which slots have no proposer, and then required the epoch of the restart.
[A review](checking-from-outside.md#review-of-changed-tests-third-round) has since made both stricter.

## Other figures
- With a million validators, `network new` takes 26 s on four threads, and a node has its first committees 0.13 s after it finds its beacon node, with a
  peak of 195 MB. One run. The beacon node there was a Sealcast node on the development chain; a real one will answer more slowly.
- On the development chain both clients vote between 5% and 18% of a 2 s slot.

## Wrong guesses
- That `is_syncing: false` means up to date. Lodestar said so seven slots behind, and a block built on another beacon node was refused for an unknown
  parent just after a hang. One that lacks a block which another has had for a slot is now left.
- That a quarter of a slot is enough for any call. Late in an epoch's last slot, Lodestar took longer to accept aggregates.
- That the race between a client's head event and ours was too narrow to matter. It cost 92 head votes in run 3.
- That a new dependent root means new committees. Lodestar gives another root for epochs 0 and 1 once the first block has come.

Two gaps of that time are closed: [blocks through the signer](blocks.md), and [committees with no aggregator on Sealcast](beside-a-chain.md).

## Still open
- No other beacon node has been tried, and no real chain with deposits: joining validators, and reorgs that change committees, are tested only on a made-up one.
- In a slot with no block, stock clients vote at one-third slot by their own timers, just too late for the delivery promise. All were gathered in these runs.
- Validators who joined after the network file was made are read again at each start.
