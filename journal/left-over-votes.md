# Votes that no aggregator brings to the chain

**The problem.** Votes that got a 200 never reached a beacon chain, in four ways: a crash in an outage ([1021](bugs/1021-clients-votes-died-in-a-crash.md)), a vote after the aggregators ([1022](bugs/1022-a-vote-after-the-aggregators.md)),
aggregators that died ([1023](bugs/1023-votes-whose-aggregators-died.md)), and a cap on repeats ([1024](bugs/1024-a-large-signer-repeated-too-little.md)). Each earlier fix had sent votes again blindly, after one kind of event.

Only the chosen options were built here. The others were rejected by argument, unless figures are given.

## One rule

| option | verdict |
| --- | --- |
| Cap only the singles, and not the aggregates | A tester's patch. It mends 1024 under `--no-hand-over` (measured, one run), and nothing else |
| Publish the node's stored aggregates after a crash | A node has no aggregator's key |
| Repeat everything, with no cap | 400,000 keys would sign for 80 s after each start (calculated, at 0.2 ms each) |
| Go by blocks alone | An empty slot would have a large signer take all its batches apart, though its own aggregates hold them |
| Go by published aggregates alone | A small operator seldom has an aggregator, so it would hand over nearly every vote |
| **Hand over what no aggregate from this node holds, and nor does the next block** | Chosen. By default a beacon node takes each vote at once, so a healthy slot reads and writes nothing more |

The node keeps the books, as sets of validators for each epoch. It has clients' singles itself. Only a signer can take a batch apart, so a signer asks the node what is lacking. That deleted the cap, and the filter on repeats.

- **An aggregate counts only if it is its aggregator's first, in its own slot, in a life that has seen all of that slot.** A beacon node may answer 200 to a second one and drop it.
- **Aggregates are still made again after a crash.** We first meant to delete that. But nobody aggregates a late single, while a late aggregate reaches every proposer. So they go first, and batches are taken apart only if the next block lacks them too.
- **Singles are written twice only if they are in doubt.** The files of confirmed votes hold three slots. Keeping them for two epochs would have a start read twenty times as much before it takes a vote.

## Whose committees

After a deep reorg, a repeated vote got the new committees' seat, and was invalid ([926](bugs/926-bits-by-the-new-seats.md)).

| option | verdict |
| --- | --- |
| Leave out a vote whose seat has changed | Tried earlier. The record has no seats, so it fails after a restart |
| Store the deciding block with each vote | It changes the record's format, and says nothing of votes that an earlier release or a client's request recorded |
| Leave out a vote whose target is an orphan | A short reorg across an epoch's start keeps the committees, and blocks still take those votes |
| **Trace the target back to its deciding block** | Chosen. The node has most of those headers already, and a vote for the followed target needs none |

## What was run

All is measured on real processes beside a made-up chain, on three cores of a busy machine.

- The tester's five cases and their controls pass.
- Of 13 random runs of 50 slots, with kills, cuts, reorgs and failing beacon nodes, none had an invalid vote or aggregate. Nine were of drafts of this change.
  One lost four clients' votes under `--no-hand-over`: their node was cut off, and restored from an old disk a tenth of a slot after it had confirmed them. One called two outside keys idle, whose votes were in no block yet, after both beacon nodes had restarted.
- A healthy node with 2,048 batched votes a slot hands over no single. It took 155 to 169 ms of CPU a slot, for 140 to 145 at `622ec361`; with 128 singles, 104 for 91. The new build was the less optimised, so these only bound the cost.

## What is left

- A client's single is lost if its node's disk is, and no aggregator has published it. Peers hold it only in sums. One that no peer has is [handed over at once](bugs/1152-a-vote-was-confirmed-from-one-disk.md).
- So is a batched vote whose signer does not come back within an epoch.
- No real beacon node was run with this. How often a late single still reaches a real block was not measured.
