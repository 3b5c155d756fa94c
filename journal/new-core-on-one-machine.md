# The new core on one machine, against `622ec361`

**Problem.** The new core and the cheaper threads were chosen in the simulator, or on a busy machine. Their goals are for real processes.

**Result.** Late blocks no longer stop the quorum, and networks with faults or members pass. **Every goal for CPU, frames and settle time is missed,** and `box-128-day-attacks` fails.
`box-160-day` passed three times with the last build, on 0.89 of the old CPU. But an earlier build of the new core failed it six times, and **in three of those a node ended a slot without some late votes.** Nothing shows that this is mended.

Figures are **measured** unless marked. CPU, frames and bytes are means for a node and slot. Each cell has its three runs in order.

## Method

The machine had 32 AMD EPYC cores without IFMA, and ran nothing else. Both builds were plain releases, not guided. They took turns, on the same scenario files and the same fresh seeds, and each judged its own runs.

| table | new build | seeds |
| --- | --- | --- |
| the day, late blocks and tidy traffic | `e58af802` | 64101 to 64103 |
| CPU, and rounds | `b6694796` | 64201 to 64203 |
| faults, attacks and members | `bb190341` | 64301 to 64303 |
| the day again | `74bc3647` | 64401 to 64403 |

The first three have the same core, and the last has later changes to the guard, the plan and repair. The machine was virtual, and its host sometimes held the cores back. *Stolen* is that time in core-seconds, of about 2,000 in a run. Runs with much of it are shown too, and say little about the builds.

A *miss* is one node that lacks a committee's promised vote at the deadline. *Late* counts the same for late votes at the slot's end.

## The goals

| goal | result | | what limits it |
| --- | --- | --- | --- |
| `box-160-day` passes | in three runs of three at `74bc3647`, and none of six before it; the old build in two of six | met at the last build, but **not reliably** | [repair that starts late](#what-fails-in-the-day), and stolen CPU |
| on at most 300 frames | 454, from 512 | **missed** | not traced here. An idle node already sends 200 |
| on 0.55 of the CPU | 0.89 in each of four quiet pairs, to within 0.01 | **missed** | it checks 0.93 of the old signatures, and [without IFMA](calendar-and-checks.md) each costs nearly as much |
| 400,000 validators on 0.55 of the CPU | 1.00 by medians, and 0.88 between the best runs | **missed** | the checker and the calendar alone take 0.55 of the old node's CPU |
| with no more memory | the same own memory, and 0 to 3 MB more resident | met for own memory | |
| `box-160-late` passes | in all three; the old build in none | met | |
| with a quorum by 2,500 ms | 2,278 to 2,350 at p50, and 2,453 to 2,544 at p99 | met at p50, and **missed** at p99 in two runs | |
| `box-128` and the README's first command pass | three times each | met | |
| `box-96-rounds` settles in 400 ms in every slot | in no slot: 568 to 1,328 in the quiet run | **missed** | partly this machine, as below |
| one committee takes 40 ms and 110 packets | 59 to 85 ms, and 194 to 203 frames | **missed** | [digests and probes](threads-and-idle.md#what-a-node-sends-outside-the-core) |
| and is no slower | the same within the spread | met | |
| `box-128-faults` and `box-128-open` pass | three times each | met | |
| `box-128-day-attacks` passes | in no run, with 0.36 of the old honest misses | **missed** | overlapping bundles, censors and harvesters |

## The day, late blocks and tidy traffic

| scenario | build | passed | misses | late | CPU ms | frames | kB | settle p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-160-day` | old | yes, **no, no** | 0, 1,789, 16 | 0, 1,062, 0 | 459, 594, 455 | 494, 757, 509 | 131, 209, 134 | 1,016, 2,632, 1,025 | 3, 298, 3 |
| | new | **no, no, no** | 1, 0, 0 | 0, 5, 4 | 446, 449, 407 | 439, 441, 454 | 123, 123, 125 | 970, 1,020, 949 | 40, 76, 0 |
| `box-160-late` | old | **no, no, no** | none owed | 38,566, 38,903, 38,205 | 536, 566, 548 | 1,482, 1,530, 1,440 | 456, 444, 443 | | 1, 77, 2 |
| | new | all | none owed | 0 | 394, 384, 350 | 424, 416, 429 | 108, 106, 106 | | 3, 10, 0 |
| `box-128` | old | all | 0 | 0 | 305, 301, 289 | 437, 397, 445 | 83, 74, 79 | 403, 461, 395 | 8, 49, 1 |
| | new | all | 0 | 0 | 270, 251, 251 | 405, 359, 392 | 86, 74, 80 | 391, 400, 386 | 0, 1, 0 |

A run of the day has about 116,000 deadlines. Its nodes' own memory is 27 MB in both builds, and their resident memory 61 to 62 in the old and 63 to 64 in the new.
With late blocks, the old nodes reached no quorum and ended their slots with 29 to 50% of the votes. The new ones' quorum came at 2,337, 2,350 and 2,278 ms at p50, and at 2,521, 2,544 and 2,453 at p99.

### What fails in the day

The new build lost late votes on seed 64103 with nothing stolen. The old one lost none in its two quiet runs. We ran the new one three more times to read the nodes' records, and all three failed:

| seed | stolen | misses | late |
| --- | --- | --- | --- |
| 64103 | 255 | 105 | 5 |
| 64102 | 200 | 100 | 0 |
| 64103 | 17 | 2 | 0 |

- **The five late ones** were all at node 13, in one slot. In the committee that we read, its merger answered at 2,035 and 2,689 ms. The node then asked nobody until 3,707. It asked six peers from then on, and no answer came before the slot's end.
- **The two misses** were at the same node. It asked for repair at 2,524 ms, and the last answer arrived 9 ms after the deadline.

That node was also the first to lose votes in the quiet run. From its timing, we infer that its clock is one of those that are 70 ms fast. We also infer that one frame from its merger was lost or never sent, and that the comparison at the slot's end comes too late for such a node. Neither is shown, and we tried no fix.

We first guessed at the scenario's crashes, since both losses fell in slots with a crash or a restart. The record has no sign of that: the merger was alive.

### The day again

The core changed after those runs, so we measured the day once more, on new seeds. Nothing was stolen, which makes these the best figures for CPU.

| build | passed | misses | late | CPU ms | frames | kB | signatures checked | settle p99 | resident MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | **no,** yes, **no** | 5, 0, 2 | 0 | 447, 439, 453 | 517, 498, 512 | 139, 127, 140 | 652, 586, 628 | 1,111, 955, 972 | 62, 62, 61 |
| `74bc3647` | all | 0 | 0 | 396, 391, 399 | 454, 453, 454 | 128, 122, 128 | 589, 555, 587 | 936, 898, 901 | 64 |

The seeds and the host differed too, so the passes cannot be put down to the changes. Seed 64103 has not run on this build.

## CPU with 400,000 validators

This is the [large network](threads-and-idle.md#method) of 20 nodes, with eight scored slots. The 16 nodes with 160 keys each are timed, without the laboratory's shaper and recorder. All six runs passed.

| build | CPU ms | checker | calendar | network | signer | peak own MB |
| --- | --- | --- | --- | --- | --- | --- |
| old | 693, 807, 622 | 251, 283, 231 | 165, 171, 159 | 136, 195, 92 | 112, 121, 111 | 74, 72, 74 |
| new | 690, 547, 701 | 277, 206, 277 | 157, 137, 169 | 121, 89, 115 | 105, 92, 112 | 74, 72, 75 |

The host was quiet only for the old build's third run and the new one's second, and those have different seeds. So the gain is within the noise.

## Rounds

Settle p99 in each slot of `box-96-rounds`. All six runs passed.

| build | stolen | early votes | at one third | a quarter dead | dead, and early | CPU ms | frames |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old | 67 | 1,080, 1,042 | 752, 691 | 805, 738 | 1,561, 1,562 | 451 | 441 |
| | 2 | 938, 1,003 | 591, 585 | 911, 835 | 1,310, 1,378 | 407 | 450 |
| | 1 | 934, 1,045 | 591, 562 | 791, 649 | 1,389, 1,640 | 407 | 465 |
| new | 97 | 942, 885 | 602, 884 | 1,051, 838 | 1,556, 1,383 | 389 | 410 |
| | 2 | 866, 1,002 | 568, 569 | 1,008, 838 | 1,296, 1,328 | 375 | 425 |
| | 364 | 1,582, 1,765 | 829, 832 | 1,244, 821 | 1,648, 1,898 | 500 | 463 |

The first slot after the crash is slower in all three new runs, and by 97 ms in the quiet pair.

**This machine may be unable to carry the goal.** In 400 ms, its cores give each of 96 nodes 133 ms (calculated), and a node spends 375 in a slot. We did not measure how much of that lies between the vote and settling.
CPU does not explain why early votes take longer than those at one third. [Handel](handel.md) took 949 ms at p99 with a quarter dead, and did not always finish with all alive. It was not run again.

With one committee and one key a node, all six runs passed:

| build | stolen | healthy: CPU ms | frames | the worst slot's p99 | a quarter dead: frames |
| --- | --- | --- | --- | --- | --- |
| old | 16, 0, 0 | 88, 72, 70 | 227, 228, 227 | 290, 259, 244 | 681, 677, 679 |
| new | 18, 0, 66 | 81, 59, 85 | 200, 194, 203 | 288, 195, 331 | 685, 676, 680 |

## Faults, attacks and members

At most 6 core-seconds were stolen from any of these.

| scenario | build | passed | honest misses | late | CPU ms | frames | settle p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `box-128-faults` | old | all | 0 | 0 | 318, 303, 310 | 716, 709, 712 | 802, 803, 757 |
| | new | all | 0 | 0 | 299, 291, 294 | 703, 683, 676 | 721, 724, 723 |
| `box-128-open` | old | yes, **no,** yes | 0 | 0, 6, 0 | 263, 279, 260 | 630, 639, 600 | 476, 673, 469 |
| | new | all | 0 | 0 | 265, 274, 249 | 564, 565, 513 | 454, 717, 462 |
| `box-128-day-attacks` | old | **none** | 1,563, 889, 1,351 | 921, 414, 2,349 | 583, 548, 555 | 1,335, 1,279, 1,453 | 1,370, 1,307, 1,354 |
| | new | **none** | 601, 484, 410 | 220, 725, 1,583 | 515, 480, 516 | 1,240, 1,187, 1,343 | 1,290, 1,247, 1,215 |

Votes of attackers' own validators missed 7,903, 6,622 and 11,414 times in the old build, and 7,912, 6,220 and 11,939 in the new. The two slots of `overlap` have 73 to 92% of all the new misses, and those of `censor` and `harvest` most of the rest.
The last slot, after all attacks, lost late votes 5, 0 and 100 times, against 1, 0 and 0. We did not trace that.

No run of either build broke the promises on counting, forwarding or signing.

## To repeat it

```sh
cargo build --release
target/release/sealcast devnet scenarios/box-160-day.toml --seed 64103
target/release/sealcast devnet scenarios/box-96-rounds.toml --seed 64202 --set chain.validators=96 --set chain.committees=1
```

## The two `box-160` scenarios with the last core

`4920edaa` and `622ec361` took turns on seeds 93101 to 93103, on another machine of 32 AMD EPYC cores. Its host held the cores back for at most 2 s in a pair of runs.

| scenario | build | passed | misses | late | CPU ms | frames | kB | settle p99 | quorum p50; p99 of the worst run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-160-day` | old | yes, **no,** yes | 0, 1, 0 | 0 | 452, 470, 477 | 501, 534, 525 | 134, 143, 142 | 955, 1,046, 1,005 | 2,014; 2,512 |
| | new | all | 0 | 0 | 405, 410, 419 | 452, 459, 456 | 127, 127, 129 | 882, 926, 911 | 2,022; 2,551 |
| `box-160-late` | old | **no, no, no** | none owed | 37,351, 36,576, 38,152 | 536, 533, 543 | 1,555, 1,429, 1,419 | 486, 446, 438 | | never |
| | new | all | none owed | 0 | 358, 362, 374 | 424, 442, 428 | 107, 113, 108 | | 2,291; 2,514 |
