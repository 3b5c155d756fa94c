# Links over TCP

The first transport, which the node still uses. [transport](transport.md) chooses its successor. `experiments/quic`, named below,
can be found in commit `457e566`.

**Chosen:** libp2p's TCP, noise and yamux, with one long-lived stream of frames for each peer that the driver
reads and writes itself. The wire is in `docs/links.md`.

Every figure here is **measured**, on a 32-core virtual machine that was busy with other work (load 30 to 130).
CPU figures moved by up to a third with that load; compare within a table only.

## What a frame costs

A node sends and receives about a thousand small frames a slot, so they can cost as much as its signatures.
`cargo run --release -p sealcast-node --example frames` runs 32 nodes' real links on loopback with 400-byte frames.
(These runs used the dev profile, which is optimised but has no LTO.)

| peers sent to at one moment | CPU, sent and received | writes a frame | bytes added |
| --- | --- | --- | --- |
| 31 | 44, 49 us | 1.01 | 34 |
| 5 | 53, 70 us | 1.01 | 34 |
| 1 | 74 us | 1.01 | 34 |

`strace` shows one `sendto`, one `recvfrom` and about one `epoll_wait` a frame. `perf` gives 57% to the kernel
(most of it waking the receiver), 10% to the swarm and its channels, 9% to Tokio, 5% to noise and yamux and 3% to
our own code. So what is left to win is in sending fewer frames, not cheaper ones. To get there:

- Frames skip the swarm's event queues. The handler only opens the stream and hands it over.
- All that one turn has for a peer goes to yamux in one piece, since yamux flushes after each of its frames.
- The driver is a Tokio task and not the future given to `block_on`. A task queues behind all the connections that
  one wakeup made ready, so it sees their frames together.

## TCP against QUIC under loss

`experiments/quic` puts libp2p's QUIC beneath the same links. `experiments/quic/run` runs both behind a path that
delays and drops real packets: 16 nodes, seven frames a second on each link, about 17,000 frames a run. Ranges are
over three seeds. Delays are one way, in ms. These runs came before the socket options below were settled.

| round trip | loss | TCP p99 | QUIC p99 | TCP p99.9 | QUIC p99.9 |
| --- | --- | --- | --- | --- | --- |
| 20 | 0 | 13-16 | 12-15 | 15-18 | 15-18 |
| 20 | 0.1% | 14-17 | 12-16 | 47-63 | 59-85 |
| 20 | 1% | 50-58 | 42-54 | 250-258 | 91-143 |
| 20 | 3% | 197-235 | 83-102 | 305-343 | 146-232 |
| 100 | 0 | 53-57 | 52-56 | 56-66 | 54-59 |
| 100 | 0.1% | 54-57 | 53-57 | 176-189 | 156-181 |
| 100 | 1% | 186-190 | 167-173 | 463-495 | 284-305 |
| 100 | 3% | 334-369 | 281-287 | 576-699 | 385-422 |

CPU a frame: TCP 54 to 67 us, QUIC 97 to 161 us. Neither lost a frame or a link.

Up to 0.1% loss the two cannot be told apart, and QUIC costs about two to two and a half times the CPU: some 75 ms
more a slot at a thousand frames. From 1% on QUIC's tail is clearly shorter, because Linux waits at least 200 ms more
than a round trip before it resends a lone packet. We keep TCP: CPU is what a node is short of, and each cell and root
reaches a node from two mergers, so one late frame rarely matters. That last is an argument, not a measurement: the
whole grid was never run over QUIC. A network that loses 1% or more should try it.

## Coming back after a silent partition

TCP doubles its wait after each loss, so a link stays silent long after the path has healed. Six nodes, a round trip
of 100 ms, every packet dropped for a while (`OUTAGE=6,10 experiments/quic/lossy.py ...`). Each figure is the longest
silence on any link less the outage, in ms, from one run. It includes the wait for the next frame, 125 ms on average.

| outage | stock TCP | close after 2 s | and thin-stream retries | close after 1 s, thin-stream retries |
| --- | --- | --- | --- | --- |
| 0.7 s | 773 | 840 | 777 | 839 |
| 1.2 s | 1,276 | 1,879 | 1,373 | 1,139 |
| 1.8 s | 1,459 | 1,871 | 1,870 | 992 |
| 4 s | 2,054 | 776 | 776 | 859 |
| 7.5 s | 3,919 | 735 | 734 | 920 |

Our first guess, a `TCP_USER_TIMEOUT` of 2 s, was *worse* than doing nothing for short outages: it closed the link
just when TCP would have recovered, and then paid for a handshake. We use 1 s. Its price: at a round trip of 390 ms
and 3% loss, 3 link ends of 240 closed in 10 s, against 1 with 2 s; at 100 and 220 ms, none did. Dials also send a
fresh SYN every 300 ms, where the kernel would wait a second.

**Still weak:** a vote has 1,333 ms from one-third to two-thirds of a 4 s slot. A real partition that heals just
before one-third slot can use most of that, and more on long paths, since a new link takes 3.5 round trips.

## Thousands of strangers

Noise names the dialer in its last message, when the work is done. So a plain limit on handshakes lets strangers use
up the roster's share, and a limit by address fails where many nodes share one. Hence the ticket: one signature,
checked before noise, that picks whose allowance pays. A stock libp2p dialer still gets in, as a stranger.

**Still weak:** a builder that has never been seen competes with the strangers for their places. Forged tickets that
name a roster node cost one Ed25519 check each, limited only by the rate at which sockets are accepted.

## One link for each pair

If both sides apply a tie-break after the fact, frames already sent on the loser are lost. So one side chooses, and
neither sends a frame before it has. Under gossipsub the losing connection stays open, because gossipsub tells its
subscriptions once, on whichever connection came first.

## A mistake in the driver

It first read the clock once for a whole turn. A 130-node run on a machine at load 200, which broke the delivery
promise throughout for lack of CPU, also recorded votes taken after their slot's end. Two things could cause that: an
input handled under a time read before it arrived, and an output traced under a later time than its input. The driver
now reads the clock for each input, and drains a slot's outputs before it tells the core of the next.

## Restarting

`cargo bench -p sealcast-operator --bench restart`: 400,000 validators and a roster of 2,500, of which four nodes of one row
run, so the restarted node waits in vain for the rest of its row and holds only three links. Five restarts each.

| allocator | ready after | most own memory |
| --- | --- | --- |
| the system's | 1.62 to 1.92 s | 49 MB |
| mimalloc, as shipped | 1.68 to 1.98 s | 85 to 91 MB |
