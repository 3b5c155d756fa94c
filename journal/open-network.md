# Standbys and patrons

**Problem.** `larchmont-open` has 10,000 nodes, of which most are on no roster. In every slot an attacker pauses the 100 nodes that one committee needs most.
Its column was replaced only in the rounds of repair, after every node had probed it, and so much silence made the whole network take itself for split. Each merger also had over a hundred followers.

**Result.** With [stated homes](stated-homes.md), standbys and patrons, one such slot at full size had no miss in 628,480 checks, and lost no late vote. **That is one slot on one seed, with a draft,** and [a whole run](full-size-simulated.md#the-open-network) had 1,277 misses. The case as it is written, with homes by index, is not carried.

Figures are **simulated** unless marked: one run each, with one slot of warm-up. The pause is moved into the one scored slot, homes are stated, and costs are for a node and slot.
This page was written afterwards from the code and the log of the runs, by a model that did not write these rules. The log names builds and not commits, so they are *drafts* here.

## The prototype

It ran on the old core, and only assumed that homes were stated. *One wave* had cells wait 130 ms longer, so that votes from timers joined them.

| homes | rules | seed | misses | settle p50; p99, ms | frames | the busiest node's | kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| by index | none | 1 | did not end one slot in 40 GB | | | | |
| stated | one wave | 1 | 19,654 | 603; 2,300 | 1,315 | 16,348 | 309 |
| stated | and patrons | 1 | 19,654 | 692; 1,872 | 1,017 | 11,098 | 310 |
| stated | and standbys | 1 | 1 | 662; 1,002 | 650 | 10,626 | 199 |
| stated | all three | 3, fresh | 0 | 671; 948 | 598 | 5,624 | 170 |
| by index | all three | 2 | **17,932** | 891; 1,316 | 792 | 13,117 | 326 |

It also tried other shapes of the grid, on the day with 2,500 nodes, and under faults with 800.

| option | gain | cost |
| --- | --- | --- |
| 8 columns in place of 32 | 39% fewer frames | Half as much again for the p99, and 3 misses. The guess was a quarter of the overhead, but totals nearly fill their datagrams already. In the open case each merger would need 2 s of its uplink (calculated) |
| a third merger | 15 to 89 misses in a half split, in place of 2,499 to 4,624 | 771 misses under the censor in place of 247, and 8,563 lost late votes in place of 3 |
| one wave | 38% fewer bytes | Seven times the misses in a split |

## The design

| question | the prototype | what landed |
| --- | --- | --- |
| Who notices a lost column? | Each merger probed the one that it would replace, every 120 ms | Whoever has lost both mergers of a row tells their standbys. So nothing is sent while one twin of each row answers |
| Who tests it? | The standby probes eight more of the column, and six live nodes as controls | The same. In a split the controls are silent too, and in trouble most rows' standbys must agree |
| Can a false notice move a node? | No: it probes its own two mergers first | The same |
| Who has patrons? | Every guest, always | Only members, and only while their suppliers say that they are crowded. A patron is a hop more, and any other stranger has too small a part of one node's uplink |

A member with patrons has tried no merger, so it still compares each ended slot with one of each committee. [`patrons.rs`](../crates/protocol/src/column/policy/patrons.rs) has the numbers.

## Full size

| draft | seed | misses | late votes lost | settle p50; p99, ms | frames | the busiest node's | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1: standbys, no patrons | 102 | **19,614** | 39,416 | 390; 2,322 | 1,382 | 15,395 | 456 | 718 |
| 4, by its time: both | 103, fresh | **0** | 0 | 432; 916 | 726 | 7,929 | 285 | 614 |

The first draft had passed nearly clean at a tenth of the size. At full size, nearly every node missed both committees of the paused column.
There the 100 paused nodes reach beyond the column, into its standbys. Among the rules that were added before the next run, the standbys' silence is no sign of a split either, and a standby that has taken over says so to whoever reports the column.
That run also had patrons, so what each of these gained cannot be told. It had them for all guests, and not only for members.

A run of the whole scenario, with six scored slots, was ended after its warm-up. The simulator took 34 GB for the first run above and 19 for the second, and 45 minutes of CPU or more for each (measured).

## Each rule by itself

Each pair is one build on one seed, with the rule switched off and on.

| standbys | misses | settle p99, ms | frames | kB |
| --- | --- | --- | --- | --- |
| a tenth of the size, draft 1, seed 101 | 1,831 → 4 | 1,717 → 1,165 | 949 → 601 | 195 → 140 |
| 400 nodes, a column and some standbys paused, draft 5 | 0 → 0 | 1,106 → 435 | 777 → 218 | 48 → 19 |
| the scorecard's `censor`, seed 6701 | 2,997 → 2,997 | the same run | | |
| its `half-split` on `crowded` prices, seed 6701 | **27,293 → 28,393** | never | 1,467 → 1,474 | 368 → 365 |

In the split the median also rose from 1,409 to 1,559 ms, while lost late votes fell from 708 to 603. That was not traced, and may be the seed's.

| patrons | misses | settle p50, ms | settle p99, ms | frames |
| --- | --- | --- | --- | --- |
| a tenth of the size with 32 committees, draft 4, seed 101 | 0 → 0 | **315 → 327** | **604 → 642** | 424 → 417 |
| 160 nodes, of which 96 are members, draft 5 | 0 → 0 | 431 → 430 | 441 → 439 | 289 → 245 |
| the same, with a tenth paused | 0 → 0 | 431 → 430 | 553 → 552 | 373 → 322 |
| with a fifth withholding | 0 → 0 | 431 → 430 | **664 → 703** | 519 → 460 |
| with a fifth censoring | 0 → 0 | 430 → 430 | **734 → 775** | 503 → 491 |

So at these sizes patrons save 2% to 15% of the frames, and cost up to 40 ms in the tail. The case for them is the prototype's, at full size: in a healthy slot they took frames from 780 to 511, and the busiest node's from 8,455 to 4,315, for about 130 ms at guests.
Draft 6 had no miss at a tenth of the size on the fresh seed 104, with a p99 of 876 ms.

## What is not known

- The rules as they landed were not run at full size by their author, and standbys without patrons only in the first draft.
- **Real processes showed nothing.** `box-128-open` with 12 s slots was run twice on a few cores of a busy machine, and failed both times (measured): 13 misses in 40,832 with draft 5, and 66 with draft 7. Which rules were switched on is not recorded. With so few rows, standbys do not act.
- A standby does nothing against a column that acknowledges and withholds. That is left to the rounds.
- The attackers `takeover` and `patron` came later, and have [figures only at 512 nodes](attacking-the-core.md#attacks-on-the-new-rules).
