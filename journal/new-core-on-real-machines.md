# The new core on 125 machines

## The question

[The last visit](where-the-time-goes.md) found the old core at 1,780 frames and 705 ms for a node's slot, and lost 465,469 late votes. [The one before](full-size-again.md) had 947 frames and 248 misses. We could not say whether the code or the machines had changed.
Since then, mergers time the late waves and neighbours repair by their counts. That core has met only the simulator and one machine.

1. **Does it keep the promises with 2,500 real nodes,** on the day, in slots of 2 s, in faults and under attack? No run of this size has had an attacker.
2. **Is it better than `622ec361`** on the same machines and the same seed?
3. **On which frames and checks do real nodes spend more than simulated ones,** and which rule makes them?

One machine runs 160 real nodes at most, and the excess has shown only at full size. So the cluster is the same: 125 machines of 8 cores, with an MTU of 1,500, for 300 core-hours at most.

## The plan

Each run counts once. They go in this order until the budget ends, on seeds drawn beforehand, each after three slots of warm-up.

| scenario | code | scored slots | seed |
| --- | --- | --- | --- |
| `larchmont-day` | new | 5, of which the last has a late block | 645946 |
| `larchmont-day` | `622ec361` | the same | the same |
| `larchmont-day-2s` | new | 5 | 198373 |
| `larchmont-day-faults` | new | all 6 | 616655 |
| `larchmont-attacks` | new | all 20 | 221223 |

The new core is built with a *census*, which changes no rule. Each node counts what it sends by the simulator's causes, and notes its lag and whether it believes in a fault.

## The prediction

Written before any machine was started, from the two earlier visits. The goals are no miss, a settle p99 under 550 ms, and 280 ms of CPU for a node's slot.

- **The day misses all three goals:** some hundreds of misses, four fifths of them on starved machines or of their votes, a settle p99 near 900 ms, and about 400 ms and 850 frames.
- **`622ec361` is worse on the same machines,** with over 1,200 frames and ten times the lost late votes. So the last visit was mostly the machines' doing, made worse by false alarms.
- **Real nodes send a third more than simulated ones.** The excess is probes, acks and requests, from nodes that take a stall for a partition.
- **Slots of 2 s fill the cores,** and have thousands of misses.
- **The faults cost hundreds of misses, and the attacks thousands,** most under the censor and the forger. Counting, forwarding and signing hold in every run.
