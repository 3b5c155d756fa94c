# Pacing: when a merger sends

Every wave costs each receiver a frame and a check, and the last vote must not wait. Nobody knows which vote is the last.
All figures are **simulated**: `larchmont`, seed 1, three scored slots unless it says otherwise. The aim was a settle p99 of 350 ms.

**We came close and missed.** Three slots give 343 ms. The scenario's ten give **361 ms** (330 to 374 by slot), 259 kB and 382 ms of CPU, at `565bbad`.
We tuned on three slots, and they were easy ones.

## Where the time goes

From `sealcast sim scenarios/larchmont.toml --trace 2:5`. The last signer is asked at 1,250 ms.

| by | what has happened |
| --- | --- |
| 1,290 | the last signers have signed |
| 1,345 | their cells have waited for quiet, been checked, and left |
| 1,455 | those have crossed 110 ms from Europe to Asia, and the one root wave leaves |
| 1,495 | it has passed an uplink (88 kB at 25 Mbit/s) and the row |
| 1,585 | half a core has checked 128 roots and summed their absent keys |

Distance and the leaves' checks are two thirds of it, and no timer touches them. That is why most rows below are within 15 ms of each other.

## What we tried

| change | p99 | kB | CPU ms | kept |
| --- | --- | --- | --- | --- |
| before, at `db3c2d9` | 359 | 337 | 409 | |
| far peers first, and twins serve the row from opposite ends | 348 | 334 | 407 | yes |
| with that: check 12 ms ahead of a wave | 347 | 335 | 414 | no |
| with that: a cell's quiet of 6 ms a gap for 12, and the root 15 ms sooner | 340 | 385 | 463 | no |
| with that: 18 ms a gap | 356 | 317 | 384 | no |
| with that: jobs of 192 signatures for 96 | 366 | 332 | 398 | no |
| with that: 9 ms a gap, growing with the square of the gaps; jobs of 64 | **341** | 310 | 384 | yes |
| then: the cell goes to its own row 45 ms sooner | 369 | 333 | 400 | no |
| then: twins split the row for late votes, and other changes up to `24fd17f` | 343 | 242 | 370 | yes |

The first gain is free. A root wave holds an uplink for 28 ms, and both twins used to begin with the same peer.
The square works because many gaps mean that more votes are nearly sure to come, so a pause says little. A cell sent then is checked by 70 peers, and soon replaced.

## Slow machines

Real machines gave about what 0.3 core gives here, and there the order of work matters more than the timers.

| at 0.3 core | p99 | kB | CPU ms |
| --- | --- | --- | --- |
| before | 578 | 420 | 442 |
| the root waits 160 ms for 120 | 576 | 425 | 446 |
| **at most 16 other signatures in a job while a wave waits; no digest while the checker works** | 546 | 382 | 422 |
| at most 4, from 80 ms before the wave, and a root that waits 140 ms | 574 | 394 | 430 |

The trace showed a merger's last cell sharing a 90 ms job with roots that only the merger itself needed, and digests that went out mid-check and drew offers of all 64 committees.

## Short slots

Waits used to shrink with the slot. Distance and CPU do not, so in `larchmont-2s` nodes started repair while the waves were on their way.

| `larchmont-2s` | p99 | kB | CPU ms | at 0.3 core |
| --- | --- | --- | --- | --- |
| waits halved | 391 | 480 | 443 | never settles; 97% of the votes at the end |
| waits at 0.7 (two slots) | 374 | 386 | 414 | |
| **waits in full** (two slots) | 367 | 305 | 365 | p99 715, with misses |

So waits now shrink only as far as round trips are short too. The price is slower repair in a short slot: `box-128-faults` with 3 s slots had 38 misses, and then 78.

## Wrong guesses

- We began from a p99 of 480 to 540 ms and blamed the spacing of waves. The slowest samples led to a signer instead. One absent member turned a large announced
  batch into 40 singles, and a large operator then signed for up to 180 ms. No pacer could have mended that; `announce_up_to` did ([trade-offs](trade-offs.md)).
- An early root wave looks as if it should take work off the last one. It does not: the last still has news for every committee and value, and the early one lacks so many votes that its key sums are the dearest.
- We did not build learning when the votes end. It might save 30 ms here, but only because this scenario's votes stop at a hard edge.
