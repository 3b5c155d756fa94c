# The yardsticks: flat, subnets and the grid side by side

All figures are **measured** on real processes, unless marked: `bench-32` (32 operators and a builder, 5,120
validators, 64 committees of 80, three regions, 25 Mbit/s up), on an otherwise idle 32-core AMD EPYC machine.

```bash
cargo build --release
bench/yardsticks.py                                            # the first and the last table
bench/yardsticks.py --rounds 1 subnets+0.42 subnets+singles+0.58   # points of the sweep
```

## Three alternate runs each (commit `ab26f19`)

Times are for each run; costs are the median run's mean for a node and slot. A run has 12,672 (node, duty) pairs.

| | settle p50, ms | settle p99, ms | misses | sent, kB | frames | CPU, ms | signatures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `flat` | 548, 597, 694 | 935, 992, 1,023 | 0, 0, 0 | 1,862 | 4,188 | 1,439 | 2,133 |
| `flat`, no batches | 1,219, 1,456, 1,337 | 1,887, 2,244, 1,829 | 417, 1,664, 1,047 | 8,952 | 5,507 | 2,065 | 4,882 |
| `subnets` | 357, 358, 362 | 1,107, 1,107, 1,092 | 0, 0, 0 | 1,422 | 3,284 | 922 | 782 |
| `subnets`, no batches | 764, 820, 792 | never | 532, 629, 652 | 3,752 | 5,508 | 1,300 | 1,635 |
| `grid` | 157, 159, 159 | 283, 284, 290 | 0, 0, 0 | 90 | 118 | 231 | 403 |

**The grid takes 16% of `flat`'s CPU and 4.8% of its bytes** (aims: a fifth and a tenth).

Gossipsub does not tell what it sends, so its "frames" are writes to sockets. Under load one write holds several messages.

A worse run: the first single runs, at `232d071`, were on a machine whose cores waited for their host. There
`flat` had a p99 of 1,398 ms and 58 misses, `flat` without batches 2,115 ms and 2,180, and the grid 307 ms and none.

## What limits each

The figures are measured; the shares are calculated from them and from the unit costs.

- **`flat`: the checker.** A slot has about 640 batches and 360 singles, and every node checks them all. The batches
  alone take 0.83 s, at 1.3 ms each, and all come within one second. It has little room left even here.
- **`flat` without batches: the uplink.** 5,100 singles, each sent about six times, make 9 MB, which is 2.9 s at
  25 Mbit/s. So batches cut its bytes 4.8 times, but its CPU only 1.4 times.
- **`subnets`: the wait.** Aggregators publish at a fixed time, 750 ms after the last signer can be asked, and two
  more hops follow. Later votes never leave their subnet: it ends the slot with 99.2% of those that the others spread.
- **`subnets` without batches: the large operator**, as far as the figures show. It has a third of the validators, so
  it aggregates on nearly every subnet, and has 1,500 singles to publish to eight peers each (1 s of its uplink). The
  busiest node uses 3 s of CPU. Aggregators then publish different, incomplete sums, and nothing mends them.
- **`grid`**: little but the round trips, of up to 220 ms, and one check for each batch at its mergers.

## When should aggregators publish?

One run for each point, at `232d071`, on the slower machine. The default is the best, 0.5; Ethereum's is 0.667.

| share of the slot | with batches: p50, p99, misses | without: p50, p99, misses |
| --- | --- | --- |
| 0.36 | 447, never, 2,416 | |
| 0.42 | 730, never, 2,002 | 1,011, never, 2,098 |
| **0.5** | 404, 1,161, 0 | 875, never, 213 |
| 0.58 | 452, 1,538, 474 | 906, never, 1,221 |
| 0.667 | 629, 1,959, 4,611 | 883, 1,949, 4,763 |

We expected `subnets` always to miss promise 3. With batches, at its best time and with nothing going wrong, it does
not; a twelfth of a slot either way, it does.

## How fair the rival is

In its favour: the same checker; a tuned time; no waiting once an aggregator holds every vote; and aggregators that
publish every value they hold, where Ethereum's publish only their own.

Against it:
- With committees of 80, one validator in five is an aggregator, so nodes join many subnets beside their own two.
  At 6,250 it is one in 390. This scenario shows little of what subnets save.
- A best aggregate may never lose a vote, so of two that partly overlap a node keeps the first. An Ethereum builder
  would take the larger. Both are forwarded.

In every run the checker reports `subnets` as breaking promises 1 and 2. That is its design, and no wrong count:
aggregates are taken from any mesh peer (`merge_turn`), and repeat votes that were forwarded on the subnet
(`forward_adds_vote`, and without batches `forward_bound`). Its replies to IWANT are not in its trace; gossipsub is set
to give each at most once, and only for what was forwarded.

It has not been run beyond 33 nodes. A unit test shows that on a roster of 2,500 a node dials 68, some of every subnet.

## Harvest, k = 20

Three of the 32 operators each try to send 2,000 subsets a second, for six slots. Counted are their messages that no
signer made, summed over the 30 honest nodes; three runs.

| | sent | checked | accepted | forwarded | most forwards in a node's duty | checks with nothing unseen |
| --- | --- | --- | --- | --- | --- | --- |
| `flat` | 142,560, 142,582, 142,673 | 143, 311, 130 | 59, 67, 52 | 0, 0, 0 | 0 | 0 |
| `grid` | 136,763, 136,822, 134,846 | 4,698, 4,086, 3,864 | 4,534, 3,856, 3,607 | 224, 158, 138 | 2 | 0 |

"Sent" includes offers; 3 to 5% were dressed as batches. No vote was missed. What `flat` accepts are answers that it
asked for, with a vote that was still on its way. The grid's counts include the harvesters' proper work as mergers,
since no signer makes a cell either, so they are upper bounds.

The attack cost `flat` 10% more CPU. It cost the grid 42% more, and its p99 rose to 434, 470 and 466 ms.

## A published figure

For one committee on 2,500 nodes, [Handel](https://github.com/Consensys/handel) reaches 99% of the votes in 720 ms on average, and a node sends 46 kB. That is from its authors' results; we did not run it.
