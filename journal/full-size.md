# 2,500 nodes on 125 machines

## The questions

At `1eafe69`, 2,500 real nodes missed two deadlines in three on the day. [800 nodes](eight-hundred.md) have since shown that the collapse has ended, but they missed on stalled machines and
by the thousand in a partition. Repair has been rebuilt after that run. One machine runs 160 real nodes at most, and the simulator has been wrong about real machines twice.

1. Do 400,000 validators on 2,500 nodes keep every promise on 1,000 cores: on the tidy day, on the realistic one, under its faults, when a partition heals, and in slots of 2 s?
   The goal is no miss, with settle p99 under 300 ms on the tidy day and 700 ms on the realistic one.
2. Do they when whole machines lose power, pause and are cut off from outside, at one-third slot?
3. Does the simulator predict frames, bytes, CPU and settle p99 within a quarter, and misses where there are any?

No smaller network can say, since a node's work grows with the validators and the rows. So there are 125 machines of 8 cores with an MTU of 1,500, as for `1eafe69`.
Each scenario runs once, and a run that misses is not repeated.

## Why the simulator had too few frames

With `fitted`, its frames were 22% to 52% under those of the 800 nodes. We read that run's summaries and traces again.

- **The extra frames were everywhere.** In the day's second and third slots, a node sent 799 on the machine that lost 2% of its time, 813 on one that lost 54%, and 1,053 on the worst.
- **A hop took longer than its distance.** In two committees' traces, from 1,200 to 1,700 ms, the median took 10 and 18 ms more between machines, and 3 and 9 ms more inside one.
  The shaper and the tunnels wait for cores too. The simulator had no such time.

| the day, 800 nodes, seed 995546, slots 1 and 2 | frames | kB | CPU, ms | acks | later totals | requests | bridging |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **measured,** at `ffd814b5` | 803 | 220 | 376 | | | | |
| simulated at `32e6b7f3`, `fitted` | 485 | 152 | 316 | 58 | 35 | 2 | 0 |
| the same with cheaper packets and preparation | 617 | 175 | 318 | | | | |
| `fitted` with stalls, which had 61 misses | 575 | 175 | 351 | | | | |
| `busy-cluster`, which has both | 695 | 185 | 285 | 121 | 55 | 21 | 37 |
| **`busy-cluster`, and 0 to 20 ms more for each hop** | 823 | 235 | 321 | 147 | 93 | 30 | 41 |

So `busy-cluster` now has that time, as `transit`. We took its 10 ms from the traces and tried no other value. Each row is one simulation, and the last had the time as `jitter_ms`.

**We had guessed that dearer prices could only give more frames.** They give fewer, probably because machines that are all slow agree on a lag, and then send fewer totals and probes.

**A few nodes sent ten times their share on the tidy day.** In each slot, 3 to 14 of them sent 5,800 to 9,400 frames, at times all eight builders. That alone is a third of the tidy day's gap.
The counts fit false go-betweens, which tell everyone four times in a slot, and as builders then say hello to everyone too. We have no trace of them.
