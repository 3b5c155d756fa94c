# Mending the laboratory before a new core

A new core is to be judged against the rules of `622ec361`, mostly in the simulator. That left out two costs of every healthy slot, had no figure for votes that come after one-third slot,
and needed a second run for each duty to tell why a node missed. So these were mended first, and then the baseline was taken.

## Two costs that were left out

| cost | how it is charged |
| --- | --- |
| the comparison at each slot's end | The node's own `Closing` and `Looks` run in each simulated node. Their datagrams pay for sending, receiving, wakeups, bandwidth and loss, and count against the core's ceiling |
| the signer's verifying of its own votes and seals | On the signer's thread, before anything leaves it, at the checker's prices: one plain check for each handing over of votes, and two hashes and pairings for each membership, once |

No price changed. A flat charge for the comparison would have been shorter, but would have missed that silent peers are asked four times, and would have aged with the node's code.
Not charged are the hashes of a comparison's marks. And a simulated node also compares a slot in which it stood still or was behind, where a real one does not.

Means for a node and slot, on seed 81270201. The simulated runs have three slots and `--machines 1x32`. The measured ones are from [the cost of the fixes](cost-of-the-fixes.md), and were longer.

| | | frames | kB | CPU, ms | settle p99, ms |
| --- | --- | --- | --- | --- | --- |
| `box-128` | simulated before | 371 | 67 | 189 | 394 |
| | simulated now | 416 | 80 | 225 | 398 |
| | measured | 439 to 451 | 75 to 81 | 270 to 281 | 391 to 402 |
| `box-160-day` | simulated before | 405 | 117 | 309 | 886 |
| | simulated now | 463 | 127 | 367 | 889 |
| | measured | 500 to 511 | 131 to 137 | 456 to 473 | 963 to 993 |

Comparisons are 51 and 49 of those frames, and the signer's checks 29 and 41 ms. The simulator is still about 20% under the measured CPU at the default prices.

With the old core, two of the simulator's tests then failed. Seed 4972 had one miss at the `first-round` prices, and the second seed of bug 880's stalled machines broke more clauses than that issue allows.

**A wrong guess:** that the core's word on its peers could be taken after a turn. The next slot's start has cleared it by then, and no node compared anything. It must be taken as `SlotOver` comes out, as the real driver does.

## Waits

There is a wait for each node and vote: a billion a slot at 2,500 nodes. The time of asking is known at the signer's host, and the time of counting at the node's.

| option | |
| --- | --- |
| count in the simulator alone, as the prototype did | Real runs would have no figure |
| keep every step of every node in the summaries | Exact, but the timely steps alone are the first thing that hosts must give up |
| **take the time of asking from the plan, and count waits by length at each node** | Chosen. The settle time already takes a running signer as asked at the planned time. A host adds up its nodes' counts |

Whether a pair is connected comes from the planned faults, so that it does not depend on whether the vote came. After a fault from outside, the votes that a stopped signer had got out still count, and those that it had not are left out.

## Tracing misses

The prototype wrote every step of one slot to files, for a script to search. `--trace-misses` reads the same steps from the diaries just after the verdict, so it needs no slot to be named and no second run.
It keeps the diaries of two slots for longer. That memory was not measured.

## Equal bitsets are kept once

A merger's followers hold the same few sets. Peak memory, measured once each, with the same `report.json` to the byte:

| run, seed 7101 | before | shared |
| --- | --- | --- |
| the scorecard's `day`, 800 nodes | 1,854 MiB | 1,544 MiB |
| `larchmont-day`, one slot with no warm-up | 9,009 MiB | 5,329 MiB |

The first column is of a release build and the second of the profile `edit`, so their CPU times, 188 and 211 s at full size, do not show what sharing costs. Those runs hashed with `rustc-hash`; the code has the standard library's hash.
The simulator switches sharing on as it starts. A Cargo feature alone, as in the prototype, would also have put it into the real nodes of the `sealcast` binary.

## The baseline

The rules of `622ec361`, simulated with all of the above. The cards are in [`results/baseline`](results/baseline), and can be given to `sealcast scorecard --compare`.
`194553e3` repeats them: it differs from the sources that were built only in where the core's files lie.

```bash
sealcast scorecard --seed 690434648                         # all 41 rows
sealcast scorecard --seed 540036201 ample short             # 32 rows
sealcast sim --random 731000000..731000800 --size small
```

Three seeds and 20,000 networks were the aim. The machine was busy with other builds, and only these were run. Each cell is the first seed; the second.

| row, 800 nodes | misses | late | settle p99, ms | longest slot's wait p99, ms | frames |
| --- | --- | --- | --- | --- | --- |
| `day/ample` | 0; 0 | 0; 0 | 426; 447 | 1,254; 1,241 | 730; 733 |
| `day-1500ms/ample` | 21; 7 | 94; 679 | 351; 329 | 765; 768 | 703; 756 |
| `moments/ample` | 0; 0 | 0; 0 | 550; 1,159 | 1,705; 1,677 | 1,129; 1,240 |
| `moments/short` | 808; 2,068 | 43,811; 46,400 | 1,484; 2,229 | never; never | 1,017; 1,072 |
| `half-split/short` | 2,021; 1,058 | 28; 16 | 1,543; 1,437 | 2,095; 2,199 | 1,263; 1,269 |
| `censor/ample` | 4,317; 59 | 19,956; 0 | never; 1,192 | 1,422; 1,321 | 3,218; 2,485 |

So one seed says little of `censor`. `day-1500ms/short` owed no vote on either seed, and is no longer a usual row; `day-2s/short` owed none on the second.

Of the 800 networks, 17 failed: 12 broke `delivered_from_attackers`, 8 `late_delivered`, and one `delivered` (731000372). They are the start of a longer range, which was stopped some 60 seeds later.
