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
