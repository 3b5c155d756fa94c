# The new core at full size, simulated

**The question.** Which goals do [the three hops](three-hops.md), [the plan](plan-for-faults.md) and [the guard](censors.md) meet on seeds that nobody has tuned on?
[Performance](../docs/performance.md#full-size-simulated) has the table. Each run counted once, at `972ccf5c`, and *before* is `aec1ac97`. The goals were set before the simulator charged two costs that it had left out, so it is the ratios that compare.

| goal | result | |
| --- | --- | --- |
| the day: settle p99 420 ms, and 330 on two cores | 518 to 571, and 415 | missed |
| its frames, bytes and CPU: 0.5, 0.65 and 0.7 of before | 0.75, 0.85 and 0.90 | missed |
| homes by index: p99 650 ms, and 0.6 of the frames | 1,415, and 1.14 | missed, and worse |
| no miss or loss in slots of 2 s and 1.5 s | in all twelve slots, 10,031 and 1,020 misses; 2,756 and no late votes lost | missed |
| `larchmont-moments`: wait p99 550 ms, no loss, 1.3 times the day's frames | 680 to 1,207; no loss; 0.9 to 1.9 | missed, and dearer than before |
| four faults on three seeds: no miss, no loss, 0.6 of the frames | 8 runs of 12 are clean; 0.59, 0.66, 0.62 and 0.88 | missed |
| censor and overlap: no honest vote missed | 46 and 0; 2 and 0 | missed |
| a tenth of the misses of attackers' validators | 0.13, and 1.0 | missed |

## The day

Of the day's frames, a quarter are gone. Settling did not move, since it is the wait for the farthest cell and two checks on half a core, and no rule here shortens those.

*The next paragraph's guess was wrong, and [both this and the burst at 40% are mended](stragglers.md): on the same seeds, homes by index now take 0.69 of the frames with a p99 of 1,014 ms, and the burst 998 frames.*

**With homes by index the mergers are behind.** Each is sent small batches from the whole world, so cells and totals leave again and again as its checks catch up: 309 and 277 frames of 1,945. Counts add 34 frames, and the requests that they set off more.
We suspected a false guard, and switched it off. No figure changed. With 624 nodes in as many rows and an eighth of the committees, the new core is the better one, at 390 frames for 516. So this shows only under the full load.

**In 2 s slots,** most misses of an ordinary slot are at three or four nodes, which lack over half of their committees in slot after slot. We infer that those are the ones with half the CPU, and cannot check their totals in time. The slot with a block so late that the vote splits has 8,238 of the 10,031.
**In 1.5 s slots** they are single seats or small batches that reach a few dozen nodes late. We did not trace those further.

**In `larchmont-moments`,** the slot whose votes all come at 40% of it took 1,410 frames for 772. That is not traced.

## Faults

| run | lacked | cause |
| --- | --- | --- |
| half split, seed 80102: 121 misses | seven votes of one source | It tried four gatherers across the cut in turn, and reached a live one at 2,289 ms |
| half split, 80101: 2 late | one late vote | Its source reached a live gatherer at 3,451 ms |
| a fifth crashes, 80102: 3 misses | one vote | Its source had given it to four gatherers, and turned to others only at 2,258 ms |
| a fifth crashes, 80103: 1 miss and 6 late | votes of a row that is alone in its region | Nobody stands in for such a row, so its sources turned to far gatherers at 2,083 ms. The late ones are not traced |

So it is one cause: a source that no stand-in has reached finds a gatherer by trial, with a round trip for each guess. The mend that we expect to work, and did not build, is that stand-ins ask the sources which they have not heard.

## Attacks

| run | honest misses | of attackers' validators | late lost |
| --- | --- | --- | --- |
| censor, seed 80301, two slots | 46 | 5,107 | 29,885 |
| censor, 80302, with [attackers that see standing requests](censors.md#the-laboratorys-censor-has-become-weaker) | 0 | 5,511 | 16,082 |
| overlap, 80301 | 2 | 128,510 | 343 |
| overlap, 80302, with those attackers | 0 | 128,512 | 7,265 |

Under the censor nearly all of the first run's misses are the validators of one hostile node, whose votes came only inside padded sums. The guard never counts those, by design. The 46 were [traced later](censors.md#the-46-misses-of-seed-80301).
Under overlap, every node lacks some attacker's validator in every committee, as before. [Two designs against that](overlapping-batches.md) did not land. `larchmont-attacks` was run only [at smaller sizes](attacking-the-core.md#every-general-attack-in-turn).

## The open network

`larchmont-open` now runs to its end with stated homes. The goal of no miss and a p99 under 1,000 ms holds only until its attacker begins to pause a column: the six slots had 0, 0, 1, 234, 986 and 56 misses, and a p99 of 620 to 1,239 ms.
The largest groups are in the paused column's two committees and in the next column's, whose nodes are paused too. We did not trace them further.

**With 70% stating it is not carried:** one slot with no pause lost 28,212 late votes, on twice the frames. We infer the load of homes by index, as [above](#the-day).

## To repeat them

```bash
S=scenarios/larchmont
sealcast sim $S-day.toml --seed 80201 --slots 3      # to 80203
sealcast sim $S-day.toml --seed 80201 --slots 3 --set warmup_slots=2 --set operators.cores=2
sealcast sim $S-day-index.toml --seed 80201 --slots 3 --set warmup_slots=2
sealcast sim $S-day-2s.toml --seed 80401             # also -day-1500ms and -moments
sealcast sim $S-censor.toml --seed 80302 --slots 1 --set warmup_slots=1 --set attack.0.for=1   # also -overlap
sealcast sim lab/scorecard/cases/half-split.toml --seed 80101 --set operators.nodes=2500 \
    --set chain.validators=400000 --costs fitted --machines 125x8   # to 80103; also heal, fifth-crash and column-crash
sealcast sim $S-open.toml --seed 80502 --set chain.homes=stated   # 80503: one slot after one, with operators.stating=0.7
sealcast sim --random 810000..810600 --size small
```

## The whole scorecard

At `5c0183bd`, against [the saved card](mending-the-laboratory.md#the-baseline) of `622ec361`'s rules: 40 rows of 800 nodes, on its seed 690434648, once. [The new card](results/scorecard-690434648-at-5c0183bd.json) has every figure.
**The goal was that no row is worse, and that is missed.** The baseline's other seed shows how much of a difference can be chance. We traced none of these.

| row | misses | late votes lost | the baseline's other seed |
| --- | --- | --- | --- |
| **better:** `moments/short` | 808 → 0 | 43,811 → 0 | 2,068; 46,400 |
| `half-split/short` | 2,021 → 2 | 28 → 0 | 1,058; 16 |
| `day-attacks/short` | 7,283 → 2,167 | 9,424 → 1,312 | 8,824; 13,005 |
| `day-2s/stalled` | 324 → 265 | 994 → 0 | |
| `day-1500ms/ample` | 21 → 2 | 94 → 2 | 7; 679 |
| `day/headroom` | × 1.19 → × 1.30 | | |
| **worse:** `bridges/ample` | 63 → 1,843 | 41,448 → 48,913 | 70; 38,979 |
| `heal/short` | 2 → 79 | 0 | 16; 0 |
| `censor/ample`, which is too small for the guard | 4,317 → 5,775 | 19,956 → 35,242 | 59; 0 |
| `fifth-crash/short` | 0 | 0 → 14 | 25; 0 |
| `day-attacks/ample` | 154 → 220 | 1,300 → 1,162 | 243; 441 |
| `tidy/headroom` | × 1.54 → × 1.19 | | |

`day-2s/short`, `bridges/short` and `censor/short` collapse with either core. In the other rows neither has a miss of an honest vote, but for three of the old one's in `half-split/stalled`.
Of the baseline's 800 small networks, 18 fail, against 17. One of those misses an honest owed vote, the same as before. The 20,000 were not run: they take about ten core-hours for each version (calculated).

```bash
sealcast scorecard --compare journal/results/baseline/scorecard-690434648.json
sealcast sim --random 731000000..731000800 --size small
```
