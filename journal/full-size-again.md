# 2,500 nodes on 125 machines, again

## The question

[The first run](full-size.md#why-they-missed) kept every promise only on the tidy day. The core has since been changed for what we traced there:

| cause in the first run | change |
| --- | --- |
| A fast clock made an owed vote late | Clocks are compared again before one-third slot |
| Late totals were checked only after the deadline | They are counted by the deadline |
| A source turned to other gatherers too late | Alerts reach nodes that merge nothing, and an overdue vote goes to whoever has answered. Stand-ins and new mergers ask their row's sources |
| A whole column was across the cut | A silent column is probed at once |
| A builder passed its ceiling of frames | Hellos to silent nodes are spaced |

**On the final code, are those causes gone on real machines, and which figures may the README state?**

One machine runs 160 real nodes at most, and the simulator's misses were [far out](full-size.md#the-simulator-against-them) last time. The figures are for 2,500 nodes, and the causes showed among their rows and columns.
So the cluster is the first run's: 125 machines of 8 cores, with an MTU of 1,500.

## The plan

Each scenario runs once, in this order, on a seed drawn beforehand: `-day` 517153, `-day-faults` 457313, faults from outside 129922, `-2s` 716029, `-heal` 714006 and `larchmont` 509592. A run that misses is not repeated.
No machine starts unless a rehearsal on one machine works, and the simulator predicts no miss for `larchmont` and `-day` at `fitted`.

Unlike last time, summaries are collected only outside scored slots, and the partition from outside is timed for just after one-third slot. The largest summaries come first, so that the machines are held for about ten minutes.

## The prediction

Written before any machine was started. All is **simulated,** once, on seed 640177 with `fitted`, `--machines 125x8` and one slot of warm-up. The core lacked one small rule of the final one. Costs are for a node and slot.

| scenario, and the slots simulated | misses | late votes lost | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `larchmont`: one | 0 | 0 | 323 | 592 | 146 | 503 |
| `-day`: ordinary, late block, no block | 0, 0, 0 | 0 | 1,000 | 660 | 251 | 539 |
| `-day-faults`: crash, next, partition, heal | **13**, 0, **6,783, 51,716** | **1,159** | 2,411 | 1,402 | 465 | 746 |
| `-2s`: two | 0, 0 | 0 | 422 | 602 | 158 | 491 |

There was no time to simulate `-heal` or the faults from outside at this size. With 800 nodes at `busy-cluster`, the day had no miss, a crash of a fifth 0 to 4, and a half split 2 to 51.
Slots of 2 s had none there on three seeds, and 1,265 on a fourth, with one saturated machine.

The condition for starting is met. We expect no miss on either day or at 2 s. **We expect `-day-faults` to miss,** but by far less than simulated: last time `fitted` gave 170,609 for a measured 2,791.
