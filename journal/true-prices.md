# Prices that predict real machines

**The problem.** The default prices said no miss where 2,500 real nodes had 68%. `fitted` collapses too, but only by a factor of 1.25 that was taken from those machines.

**The decision** is two more sets, `busy-box` and `busy-cluster`, whose prices were each measured apart from the runs' outcomes. One time, `stall`, is the exception. The default, `quiet`, stays as it was in 0.1.0, and `quiet-now` has what the code has gained since.

**They come within a quarter of real frames and CPU in most runs, but give far too few misses near a collapse.** For that, still use `fitted` and the scorecard's headroom.

| price, µs | source, all measured on busy virtual cores |
| --- | --- |
| `wake` 43 | the kernel's part of a sleep of 4 ms or more. A thread that never slept pays nothing |
| `cold_send` 61, `cooling` 1,500 | one `sendmmsg` took 6, 28, 37, 60 and 67 µs after 0, 1, 2, 4 and 16 ms asleep, and on another core 5, 14, 17, 38 and 67 |
| `cold` 148 | a real node's wakeup costs 160 in all. This is the rest, over the coldness after 4 ms |
| `send` 8, `receive` 13.3, `upkeep` 14,000, the cluster's arithmetic | profiles of real nodes of 0.1.0. Its signing and disk are from `bench/real-runs/hosts.toml` |
| `read_interval` 4,000 | the socket's constant |
| `outside` 4.6, `spread` 0.3 | the shaper's time for a frame on the 125 machines, and the range of their mean CPU |
| `packet` 27 | [the transport's benchmark](transport.md): the whole machine less the process. Tunnels run ahead of the nodes' threads |
| `stolen` 0.2 | `/proc/stat` of the 40 machines below, which lost from 0 to 61% |
| `stall` 10,000 | **chosen,** from two values. With 50,000 the first two slots took 2,227 and 1,021 frames |
| `transit` 10,000 | [traces of the 40 machines](full-size.md#why-the-simulator-had-too-few-frames). The runs below were simulated without it |

## Against real runs

Each cell is measured / simulated, with one simulation each. The real runs had the old recorder, so those marked * add `recording = 60`, and on many machines `upkeep = 27000`, both from the same profiles.
Ranges are of three real seeds, of which one was simulated.

| run | frames | kB | CPU, ms | misses |
| --- | --- | --- | --- | --- |
| **`busy-box`, `1x32`** | | | | |
| `box-128`, with the lag | 427 to 456 / 420 | | 233 to 247 / 229 | 0 / 0 |
| `box-160-day`, with the lag | 460 to 481 / 411 | 134 to 137 / 124 | 389 to 397 / 346 | 0 to 2 / 1 |
| the same at `quiet` | / 410 | / 125 | / 308 | / 0 |
| `box-160-day` of 0.1.0, seed 951301 | 1,626 to 2,570 / **947** | 432 to 789 / **251** | 535 to 635 / 450 | 41,666 / **607** |
| the same *, seed 951302 | / **1,141** | / **303** | / 514 | 16,470 / **611** |
| **`busy-cluster` *, 800 nodes of `ffd814b5` on `40x8`** | | | | |
| day, seed 995546, slot 0; `stall` was chosen here | 802 / 888 | 211 / 239 | 390 / 380 | |
| its slot 1 | 813 / **536** | 236 / **166** | 377 / 315 | |
| day, seed 218377, slot 0 | 1,473 / **961** | 396 / **253** | 542 / **378** | |
| its slot 1 | 874 / 698 | 246 / 196 | 404 / 348 | |
| tidy, seed 593901, slot 0 | 890 / 727 | 165 / 146 | 419 / 320 | |
| its slot 1 | 682 / 645 | 124 / 120 | 345 / 300 | |
| **`busy-cluster` *, 2,500 nodes of 0.1.0 on `125x8`** | | | | |
| day, seed 9001, slot 0 | 2,441 / 2,685 | 805 / 903 | 783 / 799 | |
| its slot 1 | 3,373 / 3,276 | 1,007 / 1,165 | 867 / 898 | not judged / 2,254 |

The real run of 2,500 nodes was first judged in slot 3, with 128,545 misses and 4,668 frames. **Whether the simulated one goes on to that is not known:** only two slots were run. For 0.1.0, this model was patched into that version's simulator.

## Wrong guesses

- **That a packet costs the machine 184 µs,** as in `crowded`. With that and no stolen time, 2,500 nodes collapsed at once: 3,111 and 3,339 frames, and 83,754 misses. It looked right, for the wrong reason.
  The 40 machines spent only about 20 µs more for each frame. And that model, run before we had used their figures, gave slot 1 of their first day 496 frames and 300 ms.
- **That a busy machine is only slower.** It also stops. With stalls, that slot's settle p99 went from 533 to 748 ms, where the run's ordinary scored slots had 642 to 766.

Still left out: the launcher's CPU, stolen time on one machine, the shaper's wakeup for each datagram, and the gains of `quiet-now`.
