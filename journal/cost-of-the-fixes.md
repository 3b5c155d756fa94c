# What the fixes since `a812170d` cost

**They cost about a sixth more CPU and frames, and a crowded machine has less time to spare.**

Measured with real processes on an idle virtual machine of 32 AMD EPYC cores. `a812170d` and `34f15ee4` ran in turn, on seeds 5310901 to 5310903. Later fixes add 15 bytes to a frame under an external feed, and up to 128 unsynced writes a slot, which these runs lack.

```bash
sealcast devnet scenarios/box-128.toml --slots 6 --seed 5310901
sealcast devnet scenarios/box-160-day.toml --seed 5310901
```

| scenario | version | misses | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `box-128` | before | 0, 0, 0 | 400, 394, 379 | 322, 337, 347 | 62, 64, 64 | 221, 209, 224 |
| | after | 0, 0, 0 | 397, 414, 392 | 376, 387, 391 | 73, 75, 74 | 261, 265, 255 |
| `box-160-day` | before | 1, 0, 0 | 885, 874, 917 | 408, 421, 428 | 115, 117, 121 | 397, 383, 385 |
| | after | 0, 2, 0 | 1,070, 1,286, 1,216 | 476, 509, 510 | 130, 138, 141 | 422, 477, 451 |

No run lost a late vote. The fixes were not timed one by one. We infer that the frames are the comparison at each slot's end, and most of the CPU the check of a node's own seals, which takes two pairings for each batch.
On the day, the p99 is now within 50 to 260 ms of the 1,333 that the promise allows. That is the first thing to win back.

## The scorecard

Simulated on the fresh seed 366845249, before and after bugs [510](bugs/510-batches-left-no-time-to-vote.md), 627 and [628](bugs/628-an-original-given-to-one-node.md) were mended. No row that had no miss has one now, and the tidy slot and the day cost the same. These rows moved most:

| row | misses |
| --- | --- |
| `day-2s/stalled` | 760 → 3,060 |
| `half-split/short` | 1,120 → 2,026 |
| `heal/short` | 3 → 27 |
| `censor/ample` | 31 → 62 |
| `day-attacks/ample` | 218 → 271 |
| `day-attacks/short` | 4,684 → 3,376 |
| `bridges/ample` | 163 → 126 |

On three other seeds the old core has 577 to 4,468 misses in `half-split/short`, and 181 to 374 in `heal/short`, so those two are within what seeds differ by. So is `day-2s/stalled`: on seeds 21 to 23, `a812170d` has 681, 640 and 782 misses, and `3ebc91fe` has 1,437, 302 and 339.
