# The simulator: how it is built, and how far to trust it

The target has 2,500 nodes and a development machine holds 128, so most tuning and nearly all fault-finding happens in `sealcast sim`.
A simulator that flatters would steer all of that wrong. Figures here are marked *measured* (real processes) or *simulated*.
[simulator-rework.md](simulator-rework.md) tells how it came to run the shipped signer and to charge the core's own work, and of bitsets, datagrams and large seeds.

## What is real and what is modelled

Real: the protocol's cores, the frames' bytes, the shuffle, the attackers, and the checker that gives the verdict.

| modelled (`lab/sim/src/`) | how |
| --- | --- |
| signatures | `key * hash(statement)` modulo 2^64, in 96 bytes. Linear, so forgeries, double counts and cancelling pairs fail |
| CPU | network thread, checker, signer and preparation share the node's `cores`. Every [price](#prices) is described in `costs.rs` |
| links | reliable and in order; latency, jitter, an uplink queue, a fairly shared downlink; loss and partitions show as delay; a dial takes four round trips. With `--datagrams`, what is lost stays lost |
| signer | the shipped one, on a simulated disk |

**Threads.** No node can affect another in less than the shortest latency, so all nodes run through a window of that length at once.
Letters are ordered by time, sender and number, never by which thread came first. A test runs one seed on 1 and on 5 threads and compares
the reports and traces.

## Prices

The first prices came from benchmarks of older code, and said that `larchmont` costs 255 kB and 380 ms a node. On 2,500 real nodes it cost 543 kB and 675 ms.
Now `sealcast costs` runs the shipped code for a minute and prints the prices. There are three sets, in `lab/sim/costs/`, chosen with `--costs`:

| set | from |
| --- | --- |
| `quiet`, the default | the median of three runs on an idle 32-core AMD EPYC **without** AVX-512 IFMA. Three of its prices [fell later](preparing-a-slot.md), and this page's figures are from before |
| `crowded` | the median over eight idle 8-core AMD EPYC **with** IFMA, times one factor for each thread, fitted to real runs on them |
| `first-round` | the old prices, which the fault tests keep |

**So `crowded` is not the dearer set in everything.** Its frames cost twice as much, but a signature in a small check costs 49 µs against 150, and a pairing a third.
Judge a design under both. `boot` is assumed in all three.

The fit (`bench/calibrate.py fit`) looks only at each thread's CPU time, in three runs of 160 nodes with seeds 1 to 3. The factors are: checker 1.47,
network 1.32, signer 1.06, preparation 1.86, recorder 1.31. Those machines also spent 184 µs outside the nodes for each frame, on their tunnels, the launcher and other tenants.

The core's own work is priced by a fit to its real time in simulated runs. On the quiet machine it is charged 89% to 107% of what it takes, healthy and under `harvest`, `overlap`, `junk`,
`censor`, a crash and a split, which take from 39 to 1,107 ms (measured; `quiet.toml` has each). That is the fit's own data, and single prices are not well determined: `word` was 0 to 0.002 in three runs.

### Datagrams

`quiet` has the prices of the second core over datagrams, and under `[tcp]` those that differ over links. They are the median of three runs of
`sealcast costs --datagrams` at `068ae33`, on the same kind of machine: `send` 18.9 µs (11.6 to 20.5), `receive` 19.0 (8.9 to 19.5) and `wake` 22.7 (18.7 to 25.2).
**With those the network thread was charged 16% to 28% less than it took in real runs**, so `send` and `receive` are both 32, which fits it.
That is as much as TCP's measured 26 and 36, which were never raised so. It includes what a full machine and the lab's taps add to that thread.

| real / simulated, one machine of 32 cores | frames | kB | CPU ms | of that, network | p99 |
| --- | --- | --- | --- | --- | --- |
| `box-128`, seed 1 | 304 / 298 | 66 / 65 | 229 / 196 (-14%) | 35 / 35 | 468 / 483 |
| `box-128`, seed 2 | 291 / 287 | 63 / 63 | 238 / 194 (-18%) | 36 / 33 | 424 / 398 |
| `box-128`, seed 3 | 296 / 288 | 62 / 61 | 215 / 188 (-13%) | 32 / 33 | 465 / 484 |
| `box-128-thin`, seed 2 | 578 / 575 | 156 / 158 | 397 / 359 (-10%) | 70 / 73 | 715 / 694 |

None missed a vote, and all four were fitted to. The rest of the CPU's error is in the checker (6 to 10%), the signer (20%), preparation (6 ms for 14) and the API (4 ms, left out).
`bench/calibrate.py compare bench/real-runs/box-datagrams.jsonl quiet` repeats it. `crowded` has no real run over datagrams to be fitted to, and keeps TCP's prices.

## Against real processes

The aim is frames and bytes within 20%, and CPU and settle p99 within 30%. Each cell is *measured* / *simulated*, as means for a node and slot, with the same seed.
The nodes share machines in the simulator as they did in the run (`--machines`). Both sides ran the grid as it was shortly before `6bc151d`; simulating that commit moves no error by more than 4 points.
`bench/real-runs/` has every run, by thread too.

**One idle machine of 32 cores, `quiet` prices.** Two of them come from seed 1: `recording` from `box-128`, and `unfairness` from `box-128-thin`. Seeds 2 and 3 were not simulated until the model was finished.

| real / simulated | frames | kB | CPU ms | p99 | p50 | misses |
| --- | --- | --- | --- | --- | --- | --- |
| `box-128`, seed 1 (fitted) | 308 / 305 (-1%) | 94 / 97 (+4%) | 287 / 245 (-15%) | 542 / 504 (-7%) | 340 / 320 | 0 / 0 |
| `box-128`, seed 2 | 269 / 269 (-0%) | 92 / 92 (-1%) | 269 / 238 (-11%) | 427 / 414 (-3%) | 307 / 301 | 0 / 0 |
| `box-128`, seed 3 | 274 / 283 (+3%) | 88 / 87 (-1%) | 254 / 233 (-8%) | 453 / 498 (+10%) | 283 / 280 | 0 / 0 |
| `box-128-thin`, seed 1 (fitted) | 1311 / 1235 (-6%) | 346 / 317 (-8%) | 823 / 810 (-2%) | 1452 / 1595 (+10%) | 945 / 1018 | 3753 / 11409 |
| `box-128-thin`, seed 2 | 1321 / 1238 (-6%) | 349 / 314 (-10%) | 814 / 788 (-3%) | 1302 / 1442 (+11%) | 917 / 920 | 605 / 4722 |
| `box-128-thin`, seed 3 | 1395 / 1274 (-9%) | 374 / 331 (-12%) | 801 / 783 (-2%) | 1341 / 1473 (+10%) | 895 / 964 | 1397 / 4773 |

**`box-128-thin` breaks the delivery promise on real processes**, with all three seeds. The simulator says so too, but with three to eight times the misses: trust it for whether, not for how many.

**Eight machines of 8 cores, `larchmont`'s load, `crowded` prices.** None of these runs was fitted to. 160 nodes have 0.4 core each, and 240 have 0.27.

| real / simulated | frames | kB | CPU ms | p99 | p50 | misses |
| --- | --- | --- | --- | --- | --- | --- |
| 160 nodes, seed 4 | 304 / 295 (-3%) | 108 / 105 (-3%) | 163 / 157 (-4%) | 272 / 292 (+7%) | 209 / 226 | 0 / 0 |
| 160 nodes, seed 5 | 306 / 304 (-1%) | 109 / 108 (-1%) | 170 / 164 (-3%) | 272 / 274 (+1%) | 184 / 206 | 0 / 0 |
| 160 nodes, seed 8 | 308 / 303 (-2%) | 109 / 109 (-0%) | 167 / 164 (-2%) | 279 / 288 (+3%) | 207 / 234 | 0 / 0 |
| 240 nodes, seed 6 | 367 / 369 (+0%) | 113 / 113 (-0%) | 172 / 175 (+2%) | 336 / 383 (+14%) | 260 / 299 | 0 / 0 |
| 240 nodes, seed 7 | 378 / 389 (+3%) | 111 / 111 (+0%) | 169 / 173 (+2%) | 370 / 408 (+10%) | 255 / 288 | 0 / 0 |

**`larchmont` on 125 machines of 8 cores is still flattered.** The real run was of `457e566`, on processors that may have been others, and we simulated only three slots, which cost from 329 to 511 kB.

| | frames | kB | CPU ms | p99 |
| --- | --- | --- | --- | --- |
| measured | 1,858 | 543 | 675 | 583 |
| simulated, `crowded` | 1,284 (**-31%**) | 392 (**-28%**) | 596 (-12%) | 518 (-11%) |

The grid is at a knee there, where a little lateness starts much repair, so small errors in price become large ones in traffic. We have not found out which it is. Leave that margin at full size.

### What it took

With the prices as first measured, every run was out of bounds. CPU by thread, from `/proc`, showed where each error lay. All rows are seed 1, and each adds to those above.

| error in frames, kB, CPU, p99 | `box-128` | `box-128-thin` | 160 nodes on eight machines |
| --- | --- | --- | --- |
| as measured on idle machines | -25, +10, -41, -45% | +33, +44, -17, -27% | -18, -1, -32, -10% |
| `weight_few`, `crowding`, `recording`, `outside`; the hosts' factors | -23, +8, -11, -19% | +9, +25, +7, +31% | -22, -3, -5, +7% |
| `pings`; crowding only for arithmetic | -8, +10, -12, -24% | +22, +33, +6, +20% | -2, -2, -5, +5% |
| `unfairness`, and `crowding` as measured in place of a guess of 0.6 | -1, +4, -15, -7% | -6, -8, -2, +10% | |

- **Small checks are dearer by the signature** (`weight_few`). Without IFMA each of the first 16 costs 150 µs and each further one 57, as the subgroup sieve only pays from 17.
  One slope charged a job of 16 at 74% and one of 512 at 129%. Two are within 7% from 1 to 256.
- **A busy machine is a slower one** (`crowding`). The same check takes 1.54 times as long when all 32 cores run it (measured), as it would if each were half of a real core. This is the "factor of 1.3" that the
  first version of this page put down to cold caches. Slowing the network's thread by as much charged it 265 ms for a real 190.
- **The laboratory's recorder** takes 9 to 27 ms a slot, about 23 µs for each signature checked (`recording`). Its shaper runs on the network's thread and cannot be told apart; the API's 3 ms are left out.
- **Yamux pings** every connection every 10 s, and each ping and pong is a write (`pings`). That is a fifth of a healthy node's frames. We saw it as 116 writes for 92 frames received.
- **A real scheduler is unfair** (`unfairness`), and the grid paces itself by its *slowest* check. With equal shares no check was slow enough, so nodes sent too many waves.
  A node's share is now drawn every 200 ms, up to 70% from the equal one. **This is fitted, not measured**: 0, 0.5 and 0.8 gave 468, 421 and 305 kB over three slots, against a real 346.
  It does not carry over to the 8-core machines. There 0.7 put p99 13% to 44% high, and one run's frames 26%, so `crowded` keeps the 0 that it was first tested with.
- **A wrong guess:** that the network's thread waits out other threads' time slices, and so takes fewer, larger turns. A turn every 2.8 or every 10 ms changed neither bytes nor frames, and we took it out.
- **Two faults in the measuring.** A wakeup was first timed by a timer, which cost more than being woken by a frame, so receiving came out below zero. And two listeners could get one port.

Still off: preparation on `box-128` is 10 ms for a real 17, and the signer 26 for 32.

```bash
sealcast costs > mine.toml                                             # on an idle machine
bench/threads.py run scenarios/box-128.toml --seed 4                   # a real run; on many hosts, one on each
bench/calibrate.py note box-128 run > mine.jsonl
bench/calibrate.py compare mine.jsonl mine.toml                        # exits 1 if a figure is out of bounds
bench/calibrate.py compare bench/real-runs/box.jsonl quiet             # the first table
bench/calibrate.py compare bench/real-runs/hosts.jsonl crowded         # the second
sealcast sim scenarios/larchmont.toml --machines 125x8 --costs crowded --slots 3 --set warmup_slots=1
```

## What we got wrong on the way

- **The first slot.** No slot comes before slot 0, so the model sealed nothing for it and 400,000 votes went as singles. That storm used up 32 GB.
  We worked on memory before noticing that a real `box-128` sent 96 kB in slot 0 where the simulator sent 181: the real signer seals a slot as it begins
  if it could not before. Comparing slot by slot, warm-up included, would have shown it at once. The accident did show what a network with no batches suffers:
  1,250 nodes took over 2.3 s to settle, with 744 kB each (simulated).
- **Records.** The checker's records spell out each message. Keeping the core's own small events until the slot is judged, with one copy of each message
  for all nodes, took a 500-node run from 1.9 to 1.1 GB.
- **Speed.** We expected the event queue to be the cost. It was the allocator and the core's own set operations. Two `larchmont` slots, without the checker, took 730 s of CPU with glibc's
  allocator, which locks when one thread frees what another allocated, and 330 s with mimalloc. Half of a 500-node run then turned out to be one function of the grid
  that compared each merge with all 64 committees. Real nodes paid for that too, so the simulator is a good profiler of the core.

## What it leaves out

- The transport's shares, credentials and relays, and what its hellos cost. Return paths are timed only in scenarios with `unlisted`, `unreachable` or `new-address`.
- Inquiries about who voted, and proofs. The [comparison at a slot's end](mending-the-laboratory.md) is run, but its hashing is not charged.
- The signer's database and the HTTP API. A slot's two readings after its end are one reading twice.
- TCP's congestion window, and the real node's closing of a link whose data goes unacknowledged.
- libp2p's limits on handshakes and guests, and half-written frames, which arrive here as malformed ones. Made-up identities get bandwidth of their own.
- `flat` and `subnets`, which are stock gossipsub.

## The suites

| command | runs |
| --- | --- |
| `sealcast sim --random 0..10000 --shrink` | one network for each seed, one in 16 of them large, with its own rows, votes, faults and attacks. A failure is saved as a scenario, with the simplest variant that still fails. About a third of a second of CPU for a small one, and a minute or so for a large one |
| `sealcast sim --sweeps` | 500 nodes for three slots: each attack alone and with faults, small splits, a lost row, two sides joined only by a third, and a fault's moment in 50 ms steps |
| `cargo test -p sealcast-sim` | seeds 0 to 299, every later seed that ever failed, odd shapes of network, and 1,000 slots of churn |

In the churn test the cores of 25 nodes held 479 kB after 100 slots and 498 kB after 1,000 (simulated). On its first run it also found a real miss, in slot 525:
a thin cell was held back, its twin's overlapping cell was counted meanwhile, and its sender lost power.
10,000 nodes with one committee keep every promise, at a settle p99 of 264 ms (simulated).
