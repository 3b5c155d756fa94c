# The smallest batch stays at two

**The question.** A batch costs its receiver a seal and a membership to check, and a single costs one signature. So a batch of two saves nothing there, and a prototype gained 30 ms and 18 frames by batching only from five votes on. Should that be the default?

All figures are simulated, at 800 nodes unless it says otherwise, with one run each.

| `min_batch` | 2 | 3 | 5 |
| --- | --- | --- | --- |
| a burst at one-third slot, on crowded machines: misses | 1,801 | 3,092 | 7,623 |
| the scorecard's `moments/short`: misses | 1,244 | | 14,737 |
| CPU of small networks, whose nodes have a few keys in each committee | 1 | | 0.55 to 0.8 |

The core before had 1,627 misses in the first line.

**Why it loses.** A batch's membership is sent and checked at the slot's start, when nodes are idle. Singles are signed and checked after the block has come, when time is shortest. So five costs less in all, and more where it matters.

**The decision.** The default stays at two, since a default must be safe on the promised fifth of a core. Operators with more can raise it.

**Our wrong guess.** We tuned the other rules with five for an hour, on healthy days only, and took their CPU for the gain of the new core.
