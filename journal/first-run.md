# The first run

**What should `sealcast devnet` show to somebody who has just cloned the repository?**

## The problem

A model that tried it as a newcomer was confused by six things. The live page lasted half a minute. A healthy network showed 120 bad signatures. The report had eight promises where the README has four, with names such as `finer_cut_stays`.
It said "not tried: durable, barred" of the promise about restarts. Nothing compared it with gossip, or showed a quorum. The README's picture had TCP addresses.

## The design

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which fault? | `kill -9` of one node at half a slot, with syncs 10 ms slower just before | A crash alone leaves `durable` untried, since only a node with a disk fault records its syncs. `power-loss` tries it, but the process then hangs until its restart, which a newcomer would not call a crash |
| When? | In the third scored slot, of six | Tests and scripts that run it with `--slots 1` or `2` keep their workload. Two whole slots follow the restart |
| Until Ctrl-C? | The scenario's slots are recorded, and the nodes then vote on unrecorded | Judging all of an open-ended run needs disk, memory and time without bound. No records at all would give no report. Starting the scenario over would end every node twice a minute |
| When is it judged? | At Ctrl-C | While the nodes run, a paused node may not have closed its files |
| Rules that were not tried? | Their number, with the list in words in `report.html` | Their names mean nothing to a newcomer, and are still in `report.json` |
| Gossip? | One calculated line: with singles, a node would check every vote | A second run under `flat` would double the wait. It gossips batches, and checked 193 signatures against the grid's 47, in 242 kB against 17 (measured once) |
| The quorum on the pages? | `status?quorum=true`, which waits 50 ms at most | In every status it would make `doctor` and scripts weigh votes. The event stream cannot be read from the network's page, which has another origin |

## Measured

With the profile `quick` on two cores, it passed in 8 runs of 8, with all nine rules of signing tried: twice alone, four times beside another devnet, and twice beside two busy loops. Two of the runs had other seeds.
The cold build takes 588 s of CPU, so the wait for the first run is the compiler's.

## Wrong guesses

- The crash was expected to try `outlives_restart` too. That needs a reading before the crash, and the first comes at two-thirds slot.
- The crashing node was first named by its id, which made `--set operators.nodes=4` an error. It is now drawn.
- "in slot 449,893,300" as the quorum's figure made the page wider than a phone. The browser test caught it.
