# 2,500 nodes on 1,000 machines

## The question

The target is 400,000 validators on 2,500 nodes and 1,000 machines, and no run has had more than 333 machines. [The last visit](new-core-on-real-machines.md) had 125, and a core that has since learnt to tell slow peers from lost ones.

1. **Does the final core keep the promises on 1,000 machines,** on `larchmont-day`?
2. **Does it when whole machines lose power, pause and are cut off,** at one-third slot?
3. **Does it in slots of 2 s?**

One machine runs 160 real nodes at most, and no smaller cluster has the target's number of machines. About 500 core-hours are left, so each machine has **one core,** and an MTU of 1,500.
That is 0.4 core for a node on average, tunnels included, where the scenario asks for 0.5 and more. A machine with three nodes gives each a third, and has no other core to even out their bursts.

## The plan

Each run counts once. They go in this order until the budget ends, on seeds drawn beforehand. The scripts are first rehearsed on 20 machines, with other seeds.

| run | scenario | warm-up slots | scored slots | seed |
| --- | --- | --- | --- | --- |
| the day | `larchmont-day` | 10 | all 12 | 747229 |
| faults | `larchmont-day` | 10 | all 12 | 730571 |
| 2 s | `larchmont-day-2s` | 15 | all 12 | 114070 |

Each fault strikes another 100 machines, drawn at random, on top of the day's own faults. An order can take half a minute to reach so many machines, so each machine begins its fault by its own clock.

| fault | from, in scored slots | until | how |
| --- | --- | --- | --- |
| loss of power | 0⅓ | they have been started again | The launcher and its nodes are frozen. Then they are killed from outside, and the nodes' disks lose all unsynced writes |
| pause | 6⅓ | 7⅓ | The launcher and its nodes are frozen |
| partition | 8⅓ | 10⅓ | Each machine's kernel drops what the nodes send to the other side |

A stalled machine's misses count. Beside them we give those at nodes that had under the promised 0.2 core in the slot's middle third: what the hypervisor left of the machine, over its number of nodes.

## The prediction

Written before any machine was started, from the earlier visits. The goals are no miss in any of the three runs, a settle p99 under 550 ms, and at most 280 ms of CPU for a node's slot.

- **The day misses all three goals.** It has 2,000 to 20,000 misses of 1.9 million, a settle p99 near 1,300 ms, and about 450 ms of CPU and 900 frames.
- **Most misses are on starved machines,** those with under a tenth of their time idle. A third are at nodes under 0.2 core.
- **The faults cost tens of thousands of misses,** most on the partition's small side. These machines delay a first packet to a new peer, and repair needs new peers.
- **Slots of 2 s miss over a tenth of their deadlines.**
- Counting, forwarding and signing hold in every run.

## 1,000 machines were refused

The pool would lend no more than 500 at a time. So the runs are on **500 machines of two cores:** as many cores, with about five nodes on each machine. Each fault strikes 50 machines, which is still a tenth.
This was written before they were started. The seeds and the prediction stand.
