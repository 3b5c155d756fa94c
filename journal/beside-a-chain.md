# Beside a chain that is mostly elsewhere

**The problem.** In a trial with 3% of a chain's validators on Sealcast, 155 of their 256 votes reached blocks, while the API said that all had arrived.
A vote went to the chain only in an aggregate, and most committees had no aggregator on Sealcast. Those that had one published 2 or 3 of 64 votes.

All figures are measured. Unless they say otherwise, that was with Lodestar 1.39.1, Vero 1.3.3 and the core that ships, on 32 cores whose load from other work was 20 to 55.

## Votes in blocks
`interop/real_shares.py`: 2,048 validators, committees of 64, 3 s slots, four epochs. Those on Sealcast are in an embedded signer, a signer apart,
Lodestar's client and Vero. The rest vote straight at the beacon node, and lost no vote in any run. One run each.

| version | 3% | 50% | 100% | what failed |
| --- | --- | --- | --- | --- |
| aggregates only (`96033d9`) | 151 of 256 | | | |
| singles handed over | 253 of 256 | 4,096 of 4,096 | 8,192 of 8,192 | Our signer gave up on a block 250 ms before the clients did, and twice the block came in between. Nobody aggregated the old head. Also, a busy beacon node's aggregate was waited for only an eighth of a slot, and ours went out with 3 votes. |
| in step with clients | 256 | 4,096 | 7,376 | The machine's disk filled, and Lodestar's client stopped signing. The node called those duties missed. |
| the same, with room on the disk | **256** | **4,096** | **8,192** | |

## Choices
These were reasoned, and only the chosen ones were run.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| which beacon nodes get a single | all, usable or not, at once | only the followed one: our tests of "usable" are stricter than a client's, and a single is of no use a slot later |
| a batched vote | is not handed over, so batching is off by default | handing its members over too lets anyone make a sum that cuts across the batch |
| our aggregate and the beacon node's partly overlap | the beacon node's; a signer's second aggregator takes ours | the larger one may drop the vote of a validator that never heard of Sealcast |
| when to stop waiting for a block | when votes are due, and by the answer given then | 250 ms earlier keeps those votes within the delivery promise, and lost three of them. It stays for `--no-hand-over` |
| a slot whose committees a reorg has changed | [is prepared again](restart-or-reshuffle.md). Once it has counted a vote it keeps them, in the API's list too, and is not offered for blocks | withdrawing its aggregates breaks "never loses a vote" |
| a beacon node that has not answered for a quarter slot | is left for another, but while there is none it is still asked, and waited for | always leaving it, as at first: a stall until half the slot gave clients a 503 and made our signer vote for the old head, where a direct client would have waited |
| whose duties can be missed | the roster's, and those of clients seen here | only those seen: all is green again after a reboot from which the client does not come back |
| when a vote is missing from blocks | after three blocks, and a later one still clears it | when no block may hold it any more: up to 13 minutes late on Ethereum |

## Two slots lost when a beacon node was killed
`interop/real_chain.py` on `96033d9` lost all of slot 48's votes in one run (without Vero), and in two more the second Lodestar never left epoch 0. The taps show why.
The two Lodestars had stopped gossiping, so block 48 was only in the first. All voted for it, the second refused their aggregates for an unknown block,
and the first was killed with them. The second then built on block 47. So the core was not at fault, and a direct client would have lost them too. But that
block had passed through a Sealcast node, which now gives it to any of its beacon nodes that lacks it.

| run | outcome | what changed |
| --- | --- | --- |
| 1 | The restarted Lodestar was given a new block before its parent, and never took it again. | The test holds new blocks back while it hands over the old. |
| 2 | The paused Lodestar died in the second that the shell which had started the test ended, probably of its hangup. | Nothing. |
| 3 | 87 votes of one slot were never cast: a starved beacon node took a client's aggregates after the slot's end, and that client then skips a slot. One block was refused as it came by gossip and by API together. | Such a post is answered before the slot ends. A block is copied only after gossip has had its chance. |
| 4 | All 12,281 votes were gathered. Five, for a rival head with no aggregator, are in no block. | |

The same faults with the default settings, run once by hand, left all 12,281 votes in blocks.

## On quiet cores
The first runs with the present core shared a machine with three chains, the tests and a benchmark, and three failed. Their logs say why.

| failure | cause |
| --- | --- |
| at 50%, 132 of the direct client's 4,096 votes were in no block | They were never cast. The starved beacon node took that client's aggregates of slot 25 at the slot's very end, and its log says that it skipped slot 26. It does not talk to Sealcast. The client behind Sealcast voted. |
| `real_chain.py` found a Lodestar still at epoch 0 | It was the spare, not the restarted one. Block 1 reached it 40 ms before its blobs, and it dropped the block in between. On this chain it cannot fetch one from a peer. Our copy came 240 ms later, and was refused for blobs that it already had. The test now says so at once; it can happen again. |
| the `mainnet` benchmark had 159 whole slots of 160 | The votes that it posts to the second node were refused as after their slot, two in one slot and all in the next. We infer that it was starved; its nodes' logs were not kept. |

These are all the runs since, each on four or eight cores of its own. *Before* is the code that failed above, *reshuffles* has [that change](restart-or-reshuffle.md), and *stalls* also waits for a lone beacon node.

| test | before | reshuffles | stalls |
| --- | --- | --- | --- |
| `real_shares.py`, votes in blocks | 50% and 100%: all | all | **256, 4,096 and 8,192: all,** and all of the direct client's |
| `real_chain.py` | all 12,281 in blocks | all | **all** |
| `real_blocks.py` | | | 75 of 75 blocks and all 4,608 votes, 4,544 in batches, each way round |
| `real_validators.py`, `real_outage.py` | | passed | passed |
| `real_restarts.py` | | **failed:** Vero never started, as it wants a host name for each beacon node. The rest was as on the right | Lodestar, Vero and a signer apart lost nothing in four kills of their nodes. Keys in a node lost nothing by an orderly restart, and 46 of that epoch's 64 votes by a kill |
| `real_guides.py` | | | **failed:** the blocks guide worked only if its second `add-node` came before genesis. Mended, it passed after genesis |

## After the fixes of bugs 31 to 38
Those changed when a node asks its beacon node. These are all the runs since, with debug builds on four cores that other tests shared. The machine's load was 34 to 102, on 32 cores.

| test | code | result |
| --- | --- | --- |
| `real_chain.py` | the fixes | **Failed in its set-up.** The two Lodestars took 41 s to start, where the test allows 40 until genesis. The nodes began in slot 0, and rightly said that they did not know it. |
| `real_blocks.py` | the fixes | Passed. 75 of 75 blocks and all 4,608 votes, 4,544 in batches, each way round. In one slot of one run the clients' votes differed from the signers', and were refused. |
| a split between two Lodestars, as in [bug 31](bugs/31-spare-on-another-fork.md) | the fixes | 32 of 32 votes are in the first one's blocks with the spare, where it was 21. |
| `real_chain.py` | and the second reader's | **12 of its 13 tests passed.** All 11,937 gathered votes are in blocks, and from slot 8 to 95 every vote was gathered, through the fork, the reorg and the faults. `test_every_vote_is_gathered` failed on epoch 0: the nodes began only 2 s before genesis, so nobody voted in slot 0, and Sealcast's signers sat out that epoch. |

The other real tests were not run.

## After the fixes of bugs 80 to 88
These are all the runs since (measured), with Lodestar 1.39.1, Vero 1.3.3 and debug builds on six cores. Builds at the lowest priority shared those, and the machine's load was 36 to 91, on 32 cores.
The second set was run because the signer's key handling and the core had changed since the first.

| test | code | result |
| --- | --- | --- |
| `real_chain.py` | `49054f1` | **Failed in its set-up:** "the spare is stuck". The second Lodestar never imported block 22, which it was sent by gossip. Our first copy came 0.3 s after the block, and was refused for columns that it already had, as [once before](#on-quiet-cores). Nothing was judged. |
| `real_blocks.py` | `49054f1` | Passed. 75 of 75 blocks and all 4,608 votes, 4,544 in batches, each way round. |
| `real_chain.py` | `22992a0` | Passed. All 12,281 gathered votes are in blocks. |
| `real_blocks.py` | `22992a0` | Passed, with the same figures. One way round, 325 of the clients' own requests for votes were refused, in six slots that each begin an epoch, as they differed from the signers' votes. |
| a split between two Lodestars, as in [bug 31](bugs/31-spare-on-another-fork.md) | `22992a0` | 32 of 32 votes are in the first one's blocks, with the spare and without. |

## After the later fixes
`real_chain.py` and `real_blocks.py` were last played at `315fa60`, with [all the stock clients' tests](promise-checks.md#stock-clients-at-315fa60). Both passed, the first only after its staged reorg and our build of Lodestar had been mended.
Those two and the split were to be played again at `0b66e30`, and were not, as CI had the cores.

At `b8a4739`, two of them were played once, with the release build on eight quiet cores each (measured). `real_blocks.py` was not.
- The split passed: 32 of 32 votes are in the first Lodestar's blocks, with the spare and without.
- **`real_chain.py` failed 2 of its 13 tests.** It gathered 11,901 votes, where 12,281 were at `22992a0`, and the first gap is in slot 49. The 768 gathered votes of slots 40 and 44 to 48 are not in the final chain's blocks.
  The logs show that the two Lodestars split at the staged reorg: the second failed to fetch the columns of block 36, and then refused our copies, much as in the run at `49054f1`. When the first was killed in slot 48,
  the nodes moved to the second's fork, which has other committees, and the signer apart refused second votes in that epoch.

### The failed run, traced
From both Lodestars' debug logs and the taps (measured). **A direct client would have lost these votes too.**

```
32 ─ 36 ─ 38 ─ 45 ─ 46 ─ 47 ─ 48                 only in the first, which is killed in slot 48
 └── 35 ─ 37 ─ 41 ─ 42 ─ 44 ─ 49 ─ 50 ─ ...      the final chain
```

| what | why |
| --- | --- |
| The second never took block 36 | Gossip brought it 0.44 s into the slot, before its columns. Lodestar asked the first for those, which had not stored them yet, and threw the block away at 0.49 s. Our first copy came at 0.80 s. Blocks 38 and 45 to 48 build on it. |
| The 768 votes of slots 40 and 44 to 48 are in no block | Each is for the first one's own value, which any client of it gets. It took an aggregate of all 128 in each slot. The second refused them all for an unknown block, and those of epoch 5 have source 4, where the final chain had 3, so no block of it could hold them. |
| 380 votes of slots 49 to 55 were not gathered | The final chain has other committees in epoch 6, and a key that has voted in an epoch may not vote again. All of slot 48's had. Lodestar's client also voted by its old duties in slots 49 and 50: it opens a closed stream again after a second, and so missed block 49. Without Sealcast it listens only to its first beacon node, which was dead (by its source). Our signers had the new duties for slot 49. |
| The first never took block 43, an orphan | It woke from its pause to blocks 41 to 43 at once, and dropped the last before our copy came. Slot 43's votes are in blocks. |

The test's guard against a stuck spare missed this, since the spare went on with a rival block. It now [also stops](changed-tests.md#a-split-in-real_chainpy) if the spare lacks a block of the first one's chain.

### The last runs
These are all the runs since (measured), on four to six cores that builds at the lowest priority shared. The machine's load was up to 300. `real_shares.py` was not played.

| test | code | result |
| --- | --- | --- |
| `real_blocks.py` | `a71e6dc`, release | **3 of 18 failed,** all about the sync committee: 64 and 53 of 75 blocks had all of it. Lodestar's client skipped 11 slots, each after the beacon node had stalled for 0.5 to 1 s at two-thirds slot. In the one that was read, it was making its mock payload. The other incomplete blocks were not traced. The tests of blocks and votes passed. |
| `real_chain.py` | with the fixes of bugs 365 to 368, debug | Passed. All 12,281 votes were gathered, and are in blocks. |
| `real_blocks.py` | `ecf2072`, debug | Passed. 73 of 75 blocks have the whole sync committee, each way round. |
| `real_outage.py`, `real_validators.py` | the same | Passed. |
| `real_guides.py` | the same | **1 of 4 failed.** Vero started in the slot in which the node had, asked for that epoch's `liveness`, got the 503 that a node owes for a slot that it has not seen whole, and exited. The guide now waits for the next epoch. That test passed with each of two wordings of the wait. |
| `real_restarts.py` | the same | **1 of 4 failed, though no vote was lost.** The test demands that a kill loses some, and this node was back within the slot in which it had voted, which costs none. The test is left as it is. |
| `real_chain.py` | `fd87f4c`, release, on six cores of its own | Passed, 13 of 13. |
| `real_blocks.py` | the same | Passed, 16 of 16. Two more are skipped unless asked for. |

## Health
With its beacon node dead, Vero asked for events 3 times in 20 s, where a trial had counted 77,000 in 45 s. It opens a stream again at once whatever the
status, so the node now takes 5 s to refuse.

## Wrong guesses
- That handing votes over is all that a client does. It also subscribes, without which a beacon node collects nothing, and it keeps the crowd's time.
- That giving a block to every beacon node at once is harmless.
- That the question "did my vote arrive?" may need the present epoch. It is asked most when the chain is down.

## Still open
- A signer that restarts after a crash, or in a later slot, sits out the rest of the epoch. [The signing promise forces that](restart-or-reshuffle.md#a-restart).
- In a slot with no block, votes are cast a moment after one-third slot, so the delivery promise does not cover them.
- Subscriptions were tried only with one or two Lodestars, where every node is on every subnet. Reshuffles were tried only on a made-up chain.
