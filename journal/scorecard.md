# The scorecard

**How is a change to the core judged by all cases at once, and short of CPU?**

## The problem

Between `2a7fa1c` and `1eafe69`, fixes that were each right took a healthy slot of `box-128` from 267 frames to 463 (measured). Each had been judged by the case that it mended,
with CPU to spare. Then 2,500 real nodes missed 68% of an ordinary day's deadlines, where the simulator at its default prices had predicted none.
At the `crowded` prices it gives 5 misses, and at a quarter more 133,515 (simulated). So one price says little: the distance to that edge is the figure that matters.

## The design

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How large? | 800 nodes, 160 validators each, and one or two slots after one of warm-up | 2,500 nodes take 20 CPU-minutes and 17 GB for one slot of the day short of CPU (measured), and the table has 37 large runs. Under 768 nodes the core follows other rules, and small networks flatter |
| How short of CPU? | `crowded` on `20x8`, where `1eafe69` collapses as the real cluster did | `fitted` at the real 0.4 cores a node is kept for `--full`. At 800 nodes a tidy slot costs a node 239 ms, against 406 at full size (simulated), so the same cores would be ample |
| Which seed? | a fresh one, unless a saved card is compared | With a fixed seed, changes get tuned to it. With two seeds, two commits differ by chance: the day has 17,963 misses in one run of this shape and 37,633 in another, on slightly different files |
| Headroom? | five runs of bisection, over factors 9% apart from 0.27 to 3.67 | A scan of all 31 would show a run that misses at one price and not at the next. It costs six times as much, so one step of difference is to be taken for chance |
| For which cases? | tidy, the day and the late block; any other by name | A case that misses with ample CPU has no headroom to find |
| How are cores shared? | one row for every three cores, each with a thread pool of its own, dearest first | One row for each core would need some 60 GB on 16 cores, and the dearest row alone 9 minutes (calculated). One pool for all lets a waiting thread start further rows, with no bound on memory |
| What are the cases? | plain scenario files | Cases made in code would save some repeated lines, but a replay would first need a file written |
| What is saved? | the whole card after each row, by a rename, and never over an existing file | A baseline takes a quarter of an hour and an old checkout to make again |

The column `of` is there because misses also fall when the judge excuses more nodes.

## What single rows cost

The core of `1eafe69` on seed 9001, one run each. Misses and frames are simulated. The simulator's own CPU and memory are measured, in a release build on three cores that also ran builds.

| row | misses | frames | CPU, s | GB |
| --- | --- | --- | --- | --- |
| `day/short` | 37,633 | 2,174 | 148 | 3.0 |
| `half-split/ample` | 0 | 2,239 | 107 | 2.4 |
| `bridges/ample` | 20,110 | 4,378 | 207 | 4.1 |
| `bridges/short` | 51,197 | 2,454 | 155 | 2.9 |
| `heal/short` | 51,712 | 3,067 | 291 | 4.1 |
| `overlap/short` | 2 | 2,309 | 118 | 3.4 |
| `censor/ample` | 41 | 3,755 | 329 | 4.5 |
| `censor/short` | 64,612 | 2,314 | 474 | 4.0 |
| `day-attacks/ample` | 6,304 | 3,263 | 513 | 1.1 |
| `day-attacks/short` | 118,769 | 2,061 | 364 | 0.9 |
| `column-crash/ample`, `column-withhold/ample`, in a test build | 3,144 each | 2,205; 693 | 269 for both | 2.8 |

From these, the whole card takes about 120 CPU-minutes, and 23 GB with five rows at once (calculated).

`day-attacks` has only 128 nodes, but its 23 slots make it the dearest case. Its `ample` row also has only the quarter of a core that its file gives a node.

## Which rule sent a frame

The core could tag each frame with the line that opened it, as one inquiry did with a patch. That is exact, but puts a parameter into every rule for the laboratory's sake.
`--breakdown` reads the cause from outside: the item, the receiver's place in the grid, what the receiver has asked for, and what it was sent before. It cannot tell apart two rules that send the same thing to the same kind of peer,
such as the probes of rules 3, 10 and 12, but its timeline mostly can. From the deadline on, totals are not marked late, and so count as `totals-again`. A frame that holds several causes is charged to the first in the table, and its bytes to each.

| `tidy/ample` on seed 9001, before any rule changed (simulated) | frames | kB of items |
| --- | --- | --- |
| originals, first cells and first totals | 83 | 35 |
| later and late cells, pieces and totals | 139 | 28 |
| probes and acks | 184 | 2 |
| receipts, and originals sent again | 58 | 2 |
| digests | 55 | 2 |
| follows and memberships | 49 | 7 |
| all, with the rest and 31 kB of framing | 572 | 106 |

## What it does not show

- The prices are the old ones. They do not model wakeups on shared cores or cold caches, so `short` finds the collapse but sends too few frames in it: 2,743 against 4,668 measured at full size.
- One warm-up slot shows only the start of a collapse that feeds itself.
- A card does not record the cases' text, so a change to a case needs a new baseline.

**A wrong first result.** The first whole run gave the day a headroom of "3.67 or more". At twice the prices nodes were too slow to sign, so no vote was missed, and the bisection went upwards.
A run now holds only if it also settles and its record is complete. Rows of `short` with `complete` broken understate their misses in the same way.
