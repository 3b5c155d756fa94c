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

## The prediction

Written before any machine was started. All is **simulated,** once, with `--machines 125x8` and one slot of warm-up. Costs are for a node and slot.
The run is of `0cc6a6a3`. There was time to simulate only the first two scenarios at that commit, and the rest are of `32e6b7f3`, which sends more waves.

| scenario, and the slots simulated | commit, seed | prices | misses | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont`: one | `0cc6a6a3`, 518207 | `fitted` | 0 | 340 | 515 | 132 | 449 |
| | | `busy-cluster` | 0 | 643 | 677 | 162 | 413 |
| `-day`: ordinary, late block, no block | `0cc6a6a3`, 518207 | `fitted` | 0, 0, 0 | 1,117 | 639 | 248 | 534 |
| | | `busy-cluster` | **6, 196, 136** | 1,164 | 858 | 292 | 473 |
| `-day-faults`: crash, next, partition, heal | `32e6b7f3`, 730411 | `fitted` | **12**, 0, **108,442, 62,155** | never | 1,502 | 617 | 769 |
| | 730412 | `busy-cluster` | **362, 47, 37,149, 7,792** | 2,360 | 1,880 | 781 | 680 |
| `-heal`: all three | `32e6b7f3`, 730411 | `fitted` | 0, 0, **59** | 1,194 | 1,462 | 443 | 676 |
| | 730412 | `busy-cluster` | **29,433**, 0, **2,032** | 2,091 | 1,695 | 517 | 581 |
| `-2s`: two | `32e6b7f3`, 730411 | `fitted` | 0, 0 | 417 | 577 | 161 | 485 |
| | 730412 | `busy-cluster` | **8,927, 17,414** | never | 978 | 282 | 503 |
| a tenth of `larchmont`'s nodes lose power; pause; wake | `32e6b7f3`, 730411 | `fitted` | 0, 0, **101** | 986 to 1,785 | 746 to 1,510 | 194 to 450 | 538 to 790 |

The last simulation was stopped before its partition, and its faults strike single nodes and not whole machines.

The condition for starting was no miss in the first two at `fitted`, and it is met. **But we believe `busy-cluster` more,** for the reasons below.
So we expect no miss on the tidy day, some hundreds on the realistic one at a few stalled machines, thousands in each partition and at 2 s, and neither goal for settle p99 to be met.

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
