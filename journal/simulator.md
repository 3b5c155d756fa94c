# The simulator: how it is built, and how far to trust it

The target has 2,500 nodes and a development machine holds 128, so most tuning and nearly all fault-finding happens in `sealcast sim`.
A simulator that flatters would steer all of that wrong. Figures here are marked *measured* (real processes) or *simulated*.
The machine has 32 cores and was shared with other work; its load is given where it matters.

## What is real and what is modelled

Real: the protocol's cores, the frames' bytes, the shuffle, the attackers, and the checker that gives the verdict.

| modelled (`lab/sim/src/`) | how |
| --- | --- |
| signatures | `key * hash(statement)` modulo 2^64, in 96 bytes. Linear, so forgeries, double counts and cancelling pairs fail |
| CPU | network thread, checker, signer and preparation share the node's `cores`. Every cost is in `costs.rs`, taken from the node's `costs` and `frames` examples and the signer's benchmark |
| links | reliable and in order; latency, jitter, an uplink queue, a fairly shared downlink; loss and partitions show as delay; a dial takes four round trips |
| signer | the real one's rules for sealing, barring and splitting, without its database |

**Threads.** No node can affect another in less than the shortest latency, so all nodes run through a window of that length at once.
Letters are ordered by time, sender and number, never by which thread came first. A test runs one seed on 1 and on 5 threads and compares
the reports and traces.

## Against real processes

Commit `f25340e`, seed 1, the grid. Bytes and CPU are means per node and slot. The aim was 20% on bytes, and 40% on CPU and settle time.

| `box-128` | kB | frames | signatures checked | CPU ms | settle p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| measured, load 25 | 111 | 294 | 458 | 258 | 324 | 456 |
| measured, load 53 | 111 | 305 | 457 | 256 | 339 | 474 |
| **simulated** | 107 | 260 | 459 | 184 | 230 | 318 |
| error | -4% | -13% | 0% | **-28%** | -31% | **-32%** |
| simulated with 0.375 core for 0.5 | 107 | 270 | 457 | 184 | 261 | 434 |
| measured, load 70 to 99, at `44c94ef` | 121 | 393 | 465 | 256 | 363 | 651 |

| `bench-32` | kB | frames | signatures checked | CPU ms | settle p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| measured, load 12 | 90 | 118 | 402 | 214 | 150 | 292 |
| measured on another, idle machine, at `232d071` | 91 | | | 261 | | 307 |
| **simulated** | 89 | 118 | 399 | 154 | 176 | 286 |

So it counts the work almost exactly, and **prices it about a quarter too low**. By thread, on `box-128`, in ms per node and slot:

| | checker | network | signer | preparation | recording and API |
| --- | --- | --- | --- | --- | --- |
| measured | 163 | 41 | 30 | 11 | 13 |
| simulated | 120 | 31 | 23 | 10 | none |

The checker, the network and the signer all take 1.3 times what their benchmarks say. We take that to be cold caches and shared cores, since
a benchmark runs one loop and a node is woken for a millisecond at a time; we did not prove it. We left the table as the benchmarks measure it,
rather than fit it to one machine. **For a cautious figure, run with three quarters of the cores**, which comes within 8% of the measured p99.
Against the overloaded machine (settle) and the other machine (CPU), the error is past 40%.

Preparation is charged at 0.51 µs a validator, which is its cost without AVX-512 IFMA. With it, it is 0.23.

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

- The core's own CPU is charged at a flat rate for each message and byte. An attack that makes the core itself compute, as `overlap` did, shows as a slow simulation and
  not in the report. Watch the wall time.
- The signer's database and the HTTP API. Promise 4 is only tested on real processes, and each simulated report says so. A slot's two readings after its end are one reading twice.
- TCP's congestion window, and the real node's closing of a link whose data goes unacknowledged.
- libp2p's limits on handshakes and guests, and half-written frames, which arrive here as malformed ones. Made-up identities get bandwidth of their own.
- `flat` and `subnets`, which are stock gossipsub.

## The suites

| command | runs |
| --- | --- |
| `sealcast sim --random 0..10000 --shrink` | one small network for each seed, with its own rows, votes, faults and attacks. A failure is saved as a scenario, with the simplest variant that still fails. About a third of a second of CPU a seed |
| `sealcast sim --sweeps` | 500 nodes for three slots: each attack alone and with faults, small splits, a lost row, two sides joined only by a third, and a fault's moment in 50 ms steps |
| `cargo test -p sealcast-sim` | seeds 0 to 299, every later seed that ever failed, odd shapes of network, and 1,000 slots of churn |

In the churn test the cores of 25 nodes held 479 kB after 100 slots and 498 kB after 1,000 (simulated). On its first run it also found a real miss, in slot 525:
a thin cell was held back, its twin's overlapping cell was counted meanwhile, and its sender lost power.
10,000 nodes with one committee keep every promise, at a settle p99 of 264 ms (simulated).
