# Drawn mergers

**The problem.** Rows had 64 nodes, so a column grew with the roster, and each merger sent its cell to ever more others. At a fixed number of validators, four times the nodes
took 1.9 times the frames and 2.6 times the bytes. Nodes behind NAT merged too. Nothing tied a roster entry to its node, and a listed node whose address changed was deaf.

All figures are **simulated**, one run each, at the default prices, and are for one node and slot. [The protocol](../docs/protocol.md#layout) has what was built.

## Where the other nodes go

`larchmont` at a quarter of its size: rows of 16, 16 committees and 100,000 validators. Seed 1, one scored slot. None had a miss.

| layout | nodes | frames | kB | CPU, ms | settle p50; p99 | the most frames; kB |
| --- | --- | --- | --- | --- | --- | --- |
| fixed places | 625 | 335 | 64 | 145 | 244; 374 | 594; 174 |
| fixed places | 2,500 | 650 | 168 | 242 | 276; 372 | 1,494; 829 |
| as many rows as at 625, and all others act as members | 2,500 | 420 | 83 | 168 | 506; 664 | 1,918; 531 |
| **40 longer rows at most, and a draw within each** (chosen) | 2,500 | 282 | 58 | 126 | 239; 293 | 1,056; 325 |

The losers need no code of their own. Fixed places are `max_rows = 65535`. The third line is `unlisted = 0.75`, so its mergers are the largest operators, and do not change.
A member waits 265 ms for its totals, and a round trip before its first frame to a peer. That line was run before members called ahead, and would be somewhat better now.

One draw over the whole roster would also move nodes between rows. Homes, seats and the sealed batches would then depend on it, and two nodes that disagreed would be split.
Within rows, nothing that is signed depends on the draw. In a test where up to a third of 32 nodes have another draw, all votes arrive in time and nobody is banned. Whether they shun each other was not looked at.

**At full size,** `larchmont` with seed 4602 and one scored slot:

| nodes | frames | kB | CPU, ms | settle p50; p99 | misses | the most frames; kB; CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 702 | 199 | 395 | 251; 295 | 0 | 1,366; 483; 541 |
| 10,000 | 695 | 245 | 363 | 302; 355 | 0 | 2,714; 1,273; 673 |

So the mean grows by 23% in bytes, and not in frames. **The busiest node's frames double, and its bytes grow 2.6 times,** since a merger has four times the followers. Large stakers are drawn nearly always.
No drawn grid of that size was run on the day's traffic, under faults or short of CPU.

## How many rows

| case | rows at most | frames | kB | the most frames; kB; CPU |
| --- | --- | --- | --- | --- |
| the quarter `larchmont`, 625 nodes | 40 | 335 | 64 | 594; 174; 192 |
| | 20 | 270 | 44 | 524; 129; 209 |
| `larchmont-open` at an eighth, rows of 8 | 40 | 333 | 100 | 1,397; 646; 499 |
| | 20 | 331 | 90 | 2,246; 1,058; 726 |

Fewer rows are cheaper where all are listed, and load the mergers by half more where most are guests. We kept 40: the target's 2,500 nodes then keep the places on which every fault was tested.
Twenty rows for that network deserve a scorecard. Both runs of the open case had the same 9,912 misses, from the clock below.

## Other choices

These were reasoned, and not measured.

| question | chosen | and not |
| --- | --- | --- |
| a roster that fits the grid | fixed places | a shuffle. All merge anyway, so it changes no share. It would stop a run of ids from holding one column for good, which takeover covers, and would move every stored network |
| the seed | a hash of the epoch's first committee members | the feed's seed. Beside a beacon chain that is a block's root, and two forks may have the same committees |
| stake where no operators are recorded | the admitter states it | the node's own claim; or a validator's credential, which proves one key of thousands |
| who is reachable | the entry says so | probing, on which nodes would not agree |
| records | `enr`, with Ed25519 and the network's root | a format of our own. The roster keeps only the entry and its sequence number, so a node that boots trusts the admitter's check |

## What a fifth of the stake wins

From [`drawn-share.py`](../experiments/drawn-share.py): the share of 2,560 places, beside 8,000 honest nodes.

| the attacker's nodes | 100 | 500 | 2,000 | 8,000 | 32,000 |
| --- | --- | --- | --- | --- | --- |
| fixed places (calculated) | 1% | 6% | 20% | 50% | 80% |
| drawn, equal honest stakes | 4% | 14% | 20% | 22% | 22% |
| drawn, Zipf 1.1 | 4% | 19% | 37% | 42% | 43% |

We expected a fifth throughout. But a node has one place, so most of a large honest operator's stake counts for nothing. **Against few hostile nodes, the draw is worse than fixed places;** it bounds what very many can win.
Several places for one node would mend that, and multiply its load. So the admitter must ask a minimum stake of each node.

No small change of the draw brings the worst case near a fifth, so it stays. With Zipf 1.1:

| the attacker's nodes | 100 | 500 | 2,000 | 8,000 | 32,000 |
| --- | --- | --- | --- | --- | --- |
| by the stake's square root | 4% | 14% | 29% | 47% | 64% |
| by its square | 4% | 20% | 49% | 33% | 15% |
| by its eighth power, so nearly the largest | 4% | 20% | 62% | 13% | 0% |
| up to two places for a node | 8% | 27% | 35% | 37% | 37% |
| up to four | 15% | 28% | 32% | 33% | 33% |

## A member calls its mergers ahead

A member's first frame to a node waits for the cookie. From a far region, a single then missed the first wave. A draw makes every vote a first.
With 72 nodes, two thirds of them members, and singles just before one-third slot, settle p99 fell from 876 to 491 ms. That includes the next change.

Members also took near peers for silent, since the cookie's round trip used up their patience. Allowing for it took `larchmont-open` at an eighth from 337 frames to 235, and from 98 kB to 61. The rule that was kept caps that allowance at one slack.

## A listed node's new address

| option | |
| --- | --- |
| answer to a payload's source | anyone who can outrun a packet could aim totals at a victim |
| the node notices silence, and calls everyone | it cannot tell a new address from a partition, and on a small roster never learns that it may stop |
| a peer tells it at once | built first. Two existing tests refused it: it sent to an address for which it had nothing, and more often than that had said hello |
| **a peer tells it with its first answer, and keeps copies** (chosen) | without the copies, each first answer is lost, and repair asks a new peer in each round |

Members and builders cannot follow such a node, and take it for a dead merger until its entry changes.

## `larchmont-open` still misses

Its 2,800 listed nodes barely exceed the grid, so the draw is not what it needs. It was not run at full size, for want of memory.
At three tenths, with rows of 64, 14 rows and so no draw, seed 4601 and 30 nodes paused:

| scored slot | settle p50; p99 | misses | misses of late votes | kB |
| --- | --- | --- | --- | --- |
| 0 | 476; 698 | 0 | 29 | 344 |
| 1 | 533; 748 | 0 | 77 | 364 |
| 2, a column is paused | 568; 1,814 | **5,867** | 13 | 662 |

All but one miss are in the paused column's two committees, and all but one came later. The votes that we looked at were members', sent before or during the pause. We did not trace why they are slow to reach the next column.

Scaling down by short rows misleads. With rows of 8 a member has four suppliers, too few to learn in one slot that its clock has jumped 70 ms. It then holds an owed vote for the late wave, which sets every node's settle time to 950 ms.
A guest's clock samples from first frames were also low by half a round trip ([bug 772](bugs/772-a-cookie-taken-for-a-slow-clock.md)).
