# The figures of 0.1.0 and before

Each figure is marked *measured* (real processes, signatures, sockets and disks) or *simulated*. Costs are means for a node and slot. A *miss* is one node and duty that lacks an owed vote at the deadline.
Only [what the fixes cost](#what-the-fixes-cost) has figures from after the bug fixes. The other sections are older, and none of their seeds was tuned on. [The first grid's figures](../experiments/first-grid/performance.md) have a page of their own.

**On 128 real nodes, votes that come by one-third slot are delivered on a tidy day, and under faults in five runs of six, but not under attack (measured). At 2,500 nodes, most faults tried now cause no miss, and a half split on a realistic day causes a few (simulated).
A censor causes tens of thousands there. So did `crowded` prices on older code, which have not been run again. Late votes can miss nodes even with no fault.** See the [known issues](../docs/known-issues.md).

## What the fixes cost

These compare `2a7fa1c` with the code after [the bug fixes](bugs/README.md), as "before → after". **At 128 nodes a healthy slot sends 26% more bytes in 73% more frames, and builders settle 73 ms later.
Under attack, nodes send 2 to 4 times the bytes, and still miss: 12 to 40 times a run at `849333f`, and 5,409 times in a run at `315fa60` in which the machine was short of CPU. At 2,500 nodes, faults cause far fewer misses, for 12% to 81% more bytes.**
No cost or new miss was traced to one fix, except the [builders' wait](bugs/48-builder-is-last-holder.md).

**Measured,** after at `849333f`: 128 real nodes on a virtual machine of 32 cores that ran nothing else, with three alternating runs of each commit, on the file's own seed.
Misses are given for each run. The other figures are medians, with the range for p99. No run is left out. `box-128-faults`, `-thin` and `-siege` were not measured on this code.

| scenario | misses | settle p50, ms | p99 | max | builders' max | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-128` | none → none | 288 → 296 | 354 (348 to 442) → 389 (387 to 390) | 386 → 438 | 365 → 438 | 269 → 465 | 58 → 73 | 225 → 259 |
| `box-128-attacks` | **227, 14, 42 → 29, 40, 12** | 348 → 388 | 1,199 (1,098 to 1,219) → 1,186 (1,129 to 1,191) | 2,049 → 2,430 | 1,398 → 1,697 | 984 → 2,195 | 203 → 402 | 407 → 513 |

**These runs do not show that the new code misses less.** The old code's first round, with its 227 misses and its p99 of 442 ms, was short of CPU: the cores waited 163 s in all for their host.
They waited 5 and 33 s in its other rounds, and 5 to 11 s in the new code's. So the new code met no such round, and nothing shows that the 5,409 misses below would not recur.
Under attack it sends about 16% more bytes in 12% more frames than `315fa60` did, which is not traced.

| `box-128-attacks` at `849333f` | misses | `delivered_from_attackers` ([61](bugs/61-attackers-honest-validators.md)) | `late_delivered` ([55](bugs/55-late-votes.md)) |
| --- | --- | --- | --- |
| first run | 23 under `overlap` (slots 5, 6), 6 under `withhold` (12) | 9,695, nearly all under `overlap` | 2,868, the same |
| second run | 36 under `overlap`, 4 under `withhold` | 9,941, all under `overlap` | 3,748, nearly all under `overlap` |
| third run | 12 under `overlap` | 9,875, nearly all under `overlap` | 1,939, the same |

The new code broke no other clause. The old code's checker lacks those two, and it broke `late_spread` once in each run.

**Measured earlier,** after at `315fa60`: in the same way, and on the file's own seed unless others are named.
No run is left out here either. Below, "the new code" is that commit's.

| scenario | misses | settle p50, ms | p99 | max | builders' max | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-128` | none → none | 291 → 297 | 353 (351 to 358) → 391 (391 to 410) | 444 → 443 | 375 → 442 | 269 → 470 | 58 → 73 | 229 → 254 |
| `box-128-faults` | none → 0, 0, **2** | 312 → 330 | 772 (771 to 773) → 745 (728 to 898) | 1,310 → 1,221 | 1,048 → 1,005 | 467 → 858 | 93 → 127 | 265 → 310 |
| the same, seeds 7101 to 7103 | none → none | 288 → 296 | 816 (759 to 999) → 804 (722 to 839) | 1,295 → 1,226 | 1,224 → 1,061 | 471 → 878 | 91 → 132 | 253 → 298 |
| `box-128-attacks` | **5, 27, 28 → 34, 23, 5,409** | 342 → 391 | 1,087 (1,084 to 1,103) → 1,169 (1,084 to 2,225) | 1,880 → 2,639, and never in one run of each | 1,324 → 2,056, and never in one run | 958 → 1,961 | 195 → 348 | 373 → 510 |
| `box-128-thin` | none → none | 482 → 488 | 693 (675 to 697) → 695 (689 to 710) | 1,132 → 1,010 | 827 → 828 | 569 → 836 | 146 → 190 | 386 → 457 |
| `box-128-siege` | none → 0, **1**, 0 | 243 → 253 | 521 (518 to 580) → 502 (483 to 535) | 994 → 1,028 | 839 → 1,028 | 592 → 2,180 | 94 → 388 | 203 → 351 |

**The new code's third runs of `box-128-faults` and `-attacks` were short of CPU.** In that round of three scenarios the machine's cores waited 419 s in all for their host, and in the other rounds 7 to 60 s.
That is the likely cause of their misses, but it was not traced, and the old code met no such round. Under attack, nodes then sent 545 kB in 2,734 frames, and used 679 ms of CPU.

What the new code broke, run by run. Slots are counted as in the scenario's file.

| scenario | misses | `delivered_from_attackers` ([61](bugs/61-attackers-honest-validators.md)) | `late_delivered` ([55](bugs/55-late-votes.md)) |
| --- | --- | --- | --- |
| `box-128-faults`, third run | 2 in slot 13, as the half split heals | | |
| `box-128-attacks`, first run | 4 under `censor` (slot 1), 30 under `overlap` (5, 6) | 9,866, nearly all under `overlap` | 1,946, the same |
| second run | 17 under `overlap`, 6 as `forge` begins (15) | 8,768, the same | 1,879, the same |
| third run | `censor` 2,411, `harvest` 202, `overlap` 1,126, `equivocate` 947, `replay` 1, `withhold` 458, `forge` 264 | 13,758 | 20,091 |
| `box-128-thin` | | | 15, 11, 12; all but 4 while clocks are skewed |
| `box-128-siege` | 1 in the second run, in slot 9, as nodes crash | 2,597, 2,610, 2,597, while `overlap` lasts | 255, 262, 271; 246 of each as `overlap` begins |

The third run of `box-128-attacks` also broke `late_spread` twice, under `censor`, and `late_accepted` 13 times, under `equivocate`. The old code broke `late_spread` once in each run of that scenario. No other clause broke.
Each commit was judged by its own checker, and the old one lacks the two clauses in the table. So the old code passes `-thin` and `-siege` and the new code fails them, but that does not show that it delivers less.

At `92d1a4b`, before [bug 59's mends](bugs/59-slow-repair.md), the same comparison gave 141 to 209 misses under attack, 2,557 frames and 440 kB, against 8 to 12 misses at `2a7fa1c`.

**Simulated:** 2,500 nodes, one run for each figure. A case scores one slot after one of warm-up, and the two cuts score two. Misses that rose are bold.
"After" is the first form of [bug 57](bugs/57-full-size-under-faults.md)'s rules, shortly before `22992a0`, on seed 4001. Tracing its misses gave seven more mends.
The last column is from trees with some or all of those, shortly before `92d1a4b`, and only misses were kept from those runs. **The mends were tuned on seeds 4001, 4005 and 4006.**
*Late* counts breaks of `late_delivered`, a clause that the old checker lacks ([known issue 55](bugs/55-late-votes.md)). A lone figure is "after", and has no "before".

| case | misses | late | settle p99, ms | frames | kB | CPU, ms | misses with the later mends (seeds) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a third lose power, as in slot 15 of `larchmont-faults` | 64 → 0 | 0 | 1,119 → 1,066 | 1,522 → 1,369 | 331 → 416 | 520 → 514 | 0 (4006) |
| [a tenth are cut off](../lab/sim/cases/57-tenth-cut-off.toml) | 532 → 10 | 0 | 1,189 → 1,044 | 1,845 → 2,199 | 616 → 692 | 656 → 703 | 0, 0, 0 (4001, 4005, 4006) |
| [a half split on a realistic day](../lab/sim/cases/57-half-split-on-a-day.toml) | 9,301 → 118 | 9 | 1,420 → 1,159 | 2,826 → 3,145 | 1,134 → 1,578 | 837 → 855 | 8, 5 (4001, 4005) |
| two cuts: a region, while an eighth are heard by nobody | **24 → 437** | 1 | 671 → 669 | 1,060 → 1,643 | 294 → 533 | 443 → 524 | 0, 0 (4001, 4005) after one mend, but 3 (4001) after six |
| a split heals, at the usual prices | 0 | 0 | 1,133 | 1,278 | 431 | 511 | 0, 0, 0 (4006 to 4008), but **1,976** (4006) before them |
| a crash on a realistic day | 1 | 0 | 1,043 | 2,296 | 851 | 740 | 0 (4006) |
| the vote splits on a realistic day | 3 | 0 | 941 | 1,839 | 933 | 729 | 0, 0 (4001, 4005) |
| [a cut as the cells leave](bugs/58-cut-off-as-cells-leave.md), seed 1, after at `22992a0` | 5 → 0 | 0 | 859 | 1,046 | 229 → 280 | 450 | 0 (4001) |

**At `a71e6dc`, on fresh seeds,** simulated, with one run each. The seed is 523725850, and the censor's 281573173.

| case | misses | late | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `larchmont --slots 1` | 0 | 0 | 295 | 801 | 215 | 424 |
| `larchmont-day --slots 5` | 0 | 0 | 781 | 1,297 | 525 | 561 |
| `larchmont-day-faults --slots 4` | **1** | 23 | 1,979 | 2,715 | 1,007 | 785 |
| `larchmont-censor --slots 1 --set warmup_slots=1` | **27,835** | 112,173 | never | 5,264 | 2,128 | 1,407 |

**Not run at full size on that code:** `crowded` prices, and whole scenarios. These figures are older, **after at `7de1cf1`**, which lacks most of bug 57's rules. They too are simulated, on seed 4001.

| case | misses | late | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `larchmont --slots 2` | 0 → 0 | 0 | 290 → 292 | 427 → 481 | 123 → 156 | 317 → 337 |
| `larchmont-day --slots 5` | **36 → 117** | 0 | 857 → 957 | 880 → 992 | 347 → 472 | 487 → 521 |
| a one-way split, as in slot 21 of `larchmont-faults` | 102 → 24 | 0 | 1,255 → 1,106 | 1,634 → 1,656 | 325 → 416 | 526 → 555 |
| the last slot of `larchmont-heal`, `crowded`, on `125x8` | 33,032 → 17,632 | 1 | 1,916 → 2,114 | 2,219 → 2,178 | 643 → 722 | 759 → 771 |

On `larchmont`, builders then settled after 417 ms at worst, for 341. With the later mends, the one-way split had no miss on seed 4006.

**10,000 fresh small networks, simulated,** at `5d2422a` (`sealcast sim --random 4000000..4010000 --size small`). 9,864 owed a vote, and none broke counting, forwarding or signing.
Six missed: 4001483, 4002570, 4003357, 4005000, 4008151 and 4009757. In five a vote never came. The first three have no attacker, but keys in two signers and a cut or crash at one-third slot.
They were [bug 404](bugs/404-a-lost-mergers-cells.md), and pass now. The others are not traced.
138 broke `late_delivered`, all but 6 with an attacker, and 190 broke `delivered_from_attackers`. One of those also broke `late_accepted`, and 4001571, whose only roster node attacks, broke `something_owed`.

**10,000 more, simulated,** at `fd87f4c` (`8100000..8110000`). 9,866 owed a vote, and none broke counting, forwarding or signing. Four missed, all with an attacker, and all four miss at `a71e6dc` too.
In 8100702 and 8105496, under `overlap`, votes never came. In 8106838 and 8107679, under `censor`, they came late. None is traced. 132 broke `late_delivered`, and 183 broke `delivered_from_attackers`.

**Small random networks, simulated,** shortly before `22992a0`: none of 500 fresh seeds (600000 on) missed, but 5 broke `late_delivered` and 6 `delivered_from_attackers`.
They send about 27 kB, for about 15 before that commit's rules. One shape that overloads its mergers [got worse](bugs/59-slow-repair.md).

## At full size, simulated

2,500 nodes and 400,000 validators, whole scenarios, `quiet` prices, seeds from 4001 on, at `928011d`. "Before" is `bca48ce`, on other seeds. Its simulator also charged more for preparing a slot
and for checks, and the node has since become cheaper in both ([keys-by-operator](keys-by-operator.md)), so not all of the gain is the [new rules'](owed-first.md).

| scenario | settle p99, ms | frames | kB | CPU, ms | misses | before: misses; p99; frames; kB; CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `larchmont`, two seeds | 289, 291 | 442, 445 | 129, 132 | 324, 326 | 0 | 0; 292 to 338; 445; 131; 323 |
| `larchmont-early` | 314 | 485 | 141 | 340 | 0 | 0; 321; 495; 144; 343 |
| `larchmont-burst` | 307 | 390 | 91 | 344 | 0 | 0; 306; 389; 91; 337 |
| `larchmont-2s` | 342 | 519 | 160 | 361 | 0 | 0; 367 to 392; 700 to 832; 190 to 221; 385 to 406 |
| `larchmont-heal`, two seeds | 1,012, 1,006 | 1,353, 1,434 | 339, 361 | 482, 505 | 0 | 0; 903 to 934; 1,670; 435; 545 |
| the same with `--costs crowded --machines 125x8` | 1,770 | 1,761 | 493 | 627 | **65,765**, as it heals | not run |
| `larchmont-day`, four seeds | 917, 768, 683, 761 | 810 to 894 | 320 to 344 | 462 to 492 | **36, 51, 59**, 0, nearly all as the vote splits | 829 to 1,919; 768 to 1,133; 1,420; 537; 585 |
| `larchmont-day-index` | 998 | 1,433 | 533 | 693 | **77** | 196 in 5 slots of 12; 2,231 to 3,116 frames |
| `larchmont-faults`, two seeds | 1,820, 1,911 | 988, 1,022 | 254, 265 | 441, 449 | **182, 660** | 12,401; 1,909; 1,073; 278; 448 |
| `larchmont-outage` | 1,165 | 1,220 | 430 | 551 | **150** | 6,584; 1,996; 1,536; 524; 597 |
| `larchmont-day-faults` | 1,557 | 1,732 | 637 | 660 | **1,629** | 99,831; never; 2,447; 942; 729 |

On the day, builders held 99.97% or more of the votes that were released by 250 ms after one-third slot. While a fault is mended those votes wait, and `-day-faults` has 88%.

Attacks by a fifth of the nodes, slot by slot, with one slot of warm-up. A slot has about 128,000 samples.

| attack | misses | frames | kB | CPU, ms | before |
| --- | --- | --- | --- | --- | --- |
| `overlap` | **13, 11, 6** | 3,713 | 1,552 | 1,214 | 691, 443, 273 |
| `censor` | **23,472, 407, 278, 133** | 3,742 | 2,038 | 1,219 | 20,303, 1,615, 391 |

So a censor makes nearly 1 sample in 5 miss in its first slot, 1 in 300 in its second, and 1 in 1,000 in its fourth. A few late votes did not spread either. [Attacks on single rules](attacking-the-core.md) are apart, and were run on older code.

## 128 nodes

| scenario | how | settle p99, ms | frames | kB | CPU, ms | misses in three runs |
| --- | --- | --- | --- | --- | --- | --- |
| `box-128` | simulated, `928011d` | 283 to 329 | 248 to 254 | 53 to 56 | 134 to 136 | 0 |
| `box-128-faults` | the same | 924 to 1,516 | 479 to 487 | 89 to 94 | 165 to 175 | 0 |
| `box-128-attacks` | the same | 828 to 940 | 778 to 814 | 146 to 153 | 238 to 253 | 0, but **4** with the file's own seed, which breaks `late_spread` too |
| `box-128-siege` | the same | 830 to 1,282 | 585 to 797 | 90 to 180 | 146 to 198 | **18**, 0, 0 |
| `box-128-thin` | the same | 786 to 999 | 648 to 925 | 155 to 211 | 272 to 318 | 0 |
| `box-128` | measured, `928011d`, one run | 303 | 261 | 56 | 169 | 0 |
| `box-128-faults` | the same | 750 | 482 | 88 | 199 | 0 |
| `box-128-faults` | measured, `2a7fa1c` | | | | | **32, 8, 3** |
| `box-128-attacks` | the same | | | | | **331, 270, 210** |
| `box-128` | measured, `9eeb6e8` | 331, 379, 359 | 263 to 271 | 57 | 225 to 230 | 0 |
| `box-128-faults` | measured, `9eeb6e8` | 838 to 1,028 | 488 to 537 | 99 to 112 | 263 to 275 | 0, **213, 1**, as the half split begins |
| `box-128-attacks` | the same | 1,117 to 1,318 | 1,058 to 1,269 | 249 to 298 | 428 to 486 | **117, 991, 659**, most under `forge` with `junk` |

The measured runs had one quiet machine of 32 cores, which gives a node half the CPU of a simulated one; `--machines 1x32` simulates that. CI simulates every `box-128` scenario, and expects `-attacks`, `-siege` and `-thin` to fail by their [known issues](../docs/known-issues.md). It runs small real networks of every fault and attack, but not `.ci/run boxes`.
The misses on this page leave out attackers' own validators, as the checker then did (known issue 61).

## Sweeps and random networks, simulated

- **34 of 10,000** random small networks fail (seeds 140000 on). At `bca48ce`, 32 did.
- The 500-node sweeps were not all run again. Shortly before `928011d`, these missed: `censor` alone, 1 of 8 small splits, and 7 of 18 attacks with a fault in one run of them all, and `junk` with a crash in a later one.
  At `9eeb6e8` all 6 bridges missed, which was before the mends of [bug 49](bugs/49-bridges.md).

[journal/open.md](open.md) has what is known of the causes.

## On many machines

This core has not run on more than one. At `96033d9`, with the same transport and waves much like these, 2,500 nodes on 125 machines of 8 cores kept every promise on `larchmont`:
p99 329 ms, 539 frames, 158 kB and 327 ms of CPU, and 375 ms with 2 s slots (measured, one run each).

## To repeat them

```bash
cargo build --release && export PATH=$PWD/target/release:$PATH
sealcast sim scenarios/larchmont.toml --seed 4001   # 3 minutes on 8 cores; add --breakdown for bytes and CPU by kind
sealcast sim scenarios/larchmont-censor.toml --seed 4001 --set warmup_slots=1   # under 32 GB
sealcast sim --random 140000..150000 --size small   # 4 minutes on 8 cores
sealcast sim --sweeps                               # the 500-node cases; or --sweeps moment-partition
sealcast devnet scenarios/box-128.toml              # 32 cores
bench/yardsticks.py                                 # flat, subnets and grid on real processes; 32 cores
```

[real-machines.md](real-machines.md#on-your-own-hosts) has the commands for many hosts.
