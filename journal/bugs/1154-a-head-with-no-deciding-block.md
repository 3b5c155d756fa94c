# 1154. A node that had just started gave a head to be voted for by the old duties

**The causes that were left of [bug 1141](1141-seats-and-branch-from-two-moments.md).** None is slashable, but the first costs its keys the epoch.

**How it was found.** Twelve random runs like that bug's had no invalid vote of a signer (measured). So we raised the share of slots with a reorg from 13% to 30%, made most of them deep, and doubled the faults.
Sixteen such runs of 90 slots had nine invalid lots, all of the remote signer (measured). Nearly each came within two slots of a restart of one of its nodes.

| cause | fix |
| --- | --- |
| A node names the deciding block with each head, but only once it has the epoch's committees. After a start it has a head first, and the signer took its silence for "no change" | The signer then asks the beacon node, through that node, for up to a quarter of a slot |
| "Cannot tell" counted as "fits" for votes of slots that had ended, and they went into the backlog while the beacon nodes were down | They wait until the branch is traced. They go in doubt only if the beacon nodes serve no headers, or before the last block that could hold them |
| An aggregator that had voted before the reorg kept its seat, and checked other values by the chain's new seats. So it published a client's vote for the new branch under the old | If its own votes no longer fit, it publishes nothing by those seats |
| A vote for the followed target fitted, whichever block had decided the signer's seats | That holds only if it is the node's own block |
| After a start, the running slot's votes were sent again in doubt after a sixteenth of a slot | In a life's first slot they wait a quarter |

**Tests.** The `test_1154_` stories in `interop/test_left_over.py`. Four fail without their fix, and the fifth guards the last block. No test shows the last two rows by themselves.

**Result** (measured, the same sixteen seeds). With all but the third row, the remote signer had no invalid lot, and the embedded one had two, which led to that row. With all, neither had any.

These runs are far harsher than a chain, and their judge has other complaints, before the fixes and after. We read a dozen. Most were of votes that died with a disk, or that were cast under a dead branch's seats and then called `no_duty` or not live. The rest were not traced.

**Wrong guesses.** That the fault lay in the comparison of branches, which 1141 had mended twice. Most of those votes were wrong when they were signed.
That a vote in doubt should go at any time from the last block on. Three lots then went after it, when no block could hold them.

**What stays a limit.** A vote that is due goes in doubt, as a stock client's does, if its beacon nodes give neither headers nor duties in time. Waiting longer would lose good votes in every slow slot, to save those of a rare deep reorg.
A stock client that read its duties before the reorg sends invalid votes with or without Sealcast.
