# The transport

**Chosen:** plain UDP datagrams under keys derived from the roster, in [`crates/net`](../crates/net/src/lib.rs). The wire is in
[docs/datagrams.md](../docs/datagrams.md). The second core runs over it; the first cannot live with loss, and keeps its links.

## The problem

On [real machines](real-machines.md) a frame over [TCP links](tcp-links.md) cost 0.15 ms in the node and about 0.3 ms outside it: seven signature
checks. A node could talk only over its 140 links, so most of repair existed to find a way round, and a new link took 3.5 round trips.
We wanted any node to reach any other at once, for a third of the CPU in the node and 60% over the whole machine.

## Three candidates

[`experiments/transport`](../experiments/transport/README.md) runs 160 nodes, a thread each. Every 2 s a node sends three bursts of 60 to 140 frames, of 150 to 1,200 bytes,
to different peers: 238,824 frames a run. TCP is the node's own links. QUIC is quinn's datagrams over kept connections, with no keep-alives.

All figures are **measured**, and unless marked, on eight virtual machines of 8 AMD EPYC cores at an MTU of 1,500. Their traffic goes through tunnels on the
same cores, so a packet costs them more than it would cost bare metal. Ranges are over three runs for CPU at 3 ms, and two for memory, restart and heal.
The rest is from one. A frame's CPU is for sending and receiving it.

| | TCP | QUIC | datagrams | of TCP's |
| --- | --- | --- | --- | --- |
| **round trip of 3 ms** | | | | |
| CPU in the process, µs | 74 to 81 | 118 to 119 | **25 to 26** | 33% |
| CPU over the whole machine, µs | 171 to 194 | 187 to 190 | **52 to 53** | 29% |
| delay p50 / p99, ms | 3.7 to 4.3 / 30 to 38 | 2.6 / 6.2 to 7.0 | 3.9 / 6.9 | |
| **round trip of 100 ms** | | | | |
| CPU in the process, µs | 78 | 126 | **30** | 39% |
| CPU over the whole machine, µs | 196 | 221 | **59** | 30% |
| delay p99 / p99.9 with no loss, ms | 61 / 98 | 54 / 56 | 55 / 57 | |
| at 1% loss | 271 / 557 | 54 / 56, and 1% lost | 55 / 56, and 1% lost | |
| at 3% loss | 429 / 755, and 0.01% lost or later | 53 / 55, and 3% lost | 57 / 66, and 3% lost | |
| first frame after a restart, median / last pair, ms | 320 / 378 to 386 | 186 to 188 / 229 to 233 | **46 to 53 / 70 to 74** | |
| first frame after a partition of 7 s heals | 322 to 326 / 381 to 382 | 44 to 47 / 67 to 70 | 45 to 46 / 70 | |
| **memory, on one machine** | | | | |
| with 2,500 peers, MB | 79 to 87 | 73 to 82 | **1.1** | |
| with 10,000 peers, MB | 314 to 346 | 336 | **4.3 to 4.4** | |

**The aim for the whole machine is met twice over. The aim in the process is met only just at 3 ms, and missed at 100 ms.**

- The datagrams' tail leaves out what was lost. The core must ask again, a round trip or more later; TCP's tail includes doing that. Loss was made by nftables.
- Restart and heal had 16 nodes, each trying every 10 ms. One way takes 50 ms, and the machines' clocks differed by up to 33 ms, which is in those two rows and taken out of the others.
- Memory leaves out the kernel's, which only TCP needs for each peer. In its other run with 10,000, QUIC had heard only 6,013 when time was up, and held 309 MB.
- The benchmark and the idle machines cost 0.8 and 3.3 µs a frame, which is not taken out. TCP costs half here of what it did in the whole network, whose machines were full.
- On one busy 32-core machine, with four namespaces as hosts, the process figures were 68, 110 and 20 µs.

QUIC answers loss and healing as well as plain datagrams do, but it costs more CPU than TCP, holds 30 kB a peer, and needs a handshake after a restart. We did not build resumed
connections: they would add a handshake to each frame for a new peer, on top of what kept ones cost. Nor did we keep streams for waves, since all that they won is that they send lost frames again.

## Waking costs more than sealing

We guessed that many datagrams to a system call would do it. Reading each at once, they still cost 44% of TCP. Frames arrive about a millisecond apart, so each woke a thread with cold caches;
in a profile two thirds of the time was the kernel's, and the cipher under a tenth. So while frames come densely, the socket is read only at an interval, or when the thread wakes for something else.

| read interval, ms | 0 | 1 | 2 | **4** | 8 |
| --- | --- | --- | --- | --- | --- |
| CPU in the process, µs | 34 | 39 | 30 to 32 | **25 to 26** | 21 |
| over the whole machine | 70 | 71 | 58 to 61 | **52 to 53** | 47 |
| delay p50 / p99, ms | 2.0 / 4.9 | 2.2 / 5.0 | 2.7 / 5.3 | **3.9 / 6.9** | 6.0 / 10.7 |

One millisecond is worse than none: its timer wakes the thread as often as the frames did. Four cost a hop 2 ms, and save a node about 3 ms of CPU a slot (calculated, for 300 frames).
That is a close trade, so it is a setting, to be tried again with the real core. Reading on any wakeup was added after these runs.

## Nonces and replays, with no disk and a wrong clock

| option | why not |
| --- | --- |
| a Noise session for each pair | a round trip after each restart, and 2,500 handshakes to be ready |
| HPKE's authenticated mode | 32 more bytes and a key agreement for each packet |
| a counter kept on disk | an old or empty disk repeats it, which under GCM or ChaCha20-Poly1305 gives away the authentication key |
| the time as the nonce of such a cipher | a clock that steps back does the same |
| a random number for each life, and a counter | safe, but a receiver cannot tell an old life from a new one, nor a replay after its own restart, without the time as well: 12 more bytes |
| **the time as the nonce of AES-GCM-SIV** | chosen. A repeat does no harm, and the same 8 bytes refuse replays |

The price is that clocks must agree within 2 s, where the promises ask for 250 ms, and that there is no forward secrecy. The overhead is 32 bytes, which leaves exactly 1,200 at an MTU of 1,280.

A packet names its sender by four bytes of its key, not by its index. So two nodes whose rosters differ for a moment still understand each other, and a guest needs no number.
Keys do not depend on the network's constants, so that the news of a difference is itself authenticated.

## Under attack

`cargo bench -p sealcast-net`, **measured** twice on a busy 32-core machine. Dropping junk or an unknown sender's packet takes 0.01 to 0.02 µs, a stranger's hello 0.3 µs, and a full-sized forgery
1.0 to 1.2 µs. A peer's keys take 53 to 70 µs, once, and are derived while the socket is idle. Then a mix of those, over loopback, for 2 s:

| hostile datagrams a second | a roster node's payloads that arrive | a named builder is in after | sent in answer |
| --- | --- | --- | --- |
| 50,000 | all | 5 to 8 ms | 37 kB |
| 200,000 | all | 10 to 12 ms | 37 kB |
| more than the 560,000 to 720,000 that one thread read | 68 to 85% | 257 to 776 ms | 37 kB |

The fuzzer ran 830,000 inputs and found nothing. Of 15 bugs planted by hand, **five got past the first tests**, one because the test of the named builder let the strangers' quota refill just before the builder called.
The tests now catch all 15.

## Inside the node

The driver is a Tokio task, and so must the transport be, or each frame would cross threads. Tokio's `UdpSocket` wakes its task for every datagram that comes or leaves, which undoes the
read interval. So [the reader](../crates/node/src/datagrams/reader.rs) takes the socket out of the poll while frames come densely, and reads it by a timer. We thought of running the driver under the
crate's own `ppoll` loop, and did not build it: the lab's strategies need Tokio, so there would be two drivers, and the table shows that little is to be won.

**Measured** on one 32-core machine that others kept full, three runs each, in turn. Figures are µs for a frame, sent and received.

| | TCP | datagrams | of TCP's |
| --- | --- | --- | --- |
| the bursts above, with the crate's own loop | 54 to 62 | 18 to 23 | 35% |
| the same through the node's transport (`./run node:loss0`) | 54 to 62 | 22 to 23 | **38%** |
| 48 real nodes, second core: the whole network thread, with the core | 82 to 91 | 64 to 68 | 77% |
| of that, by one profile each: the transport's code and its system calls | 35 | 20 | **55%** |
| with the wakeups, the runtime and the driver too | 58 | 41 | 70% |

For the last three rows a patch, which we did not keep, ran the second core over links too. The nodes were plain `sealcast node`s on loopback with 160 validators each, and sent 320 to 380 frames a slot. The profiler itself added a quarter.

**So in a real node the aim of a third is missed.** We had guessed that the benchmark's figure would carry over. But the second core sends a few frames at a time, so a send carries four or five,
and the thread, which timers and checks wake too, woke no less often than over TCP (761 times in 16 s, against 726). What is left is 7 ms of a node's 120 a slot, so we stopped there. The first core over datagrams was no fair test: it sent five times the frames,
probably because it never repeats a first ping to a node that had not started yet.

| also tried with real nodes | result |
| --- | --- |
| a roster node and a builder behind a NAT that picks ports at random ([`nat`](../experiments/transport/nat)) | every vote in 8 slots of 8. Without `--no-inbound-port` the roster node had them in none |
| `bench-32`, with 48,000 and 192,000 forgeries and strangers' hellos a second at one node, and no limit on its downlink | no miss, and p99 as without (320 ms). It cost that node about 2 µs each: 0.4 and 1.3 s a slot |

A guest's first payload waits for one round trip, and leaves right behind the hello that makes the guest known. Waiting for the welcome would be sure, but takes two, which is 800 ms on the longest path.

**Constants that change.** Forks and changes of the roster reach the nodes' files one by one. Comparing the whole file would split the network while they do, and leaving them out would bring back the silent bans when they take effect.
Taking both old and new for a while lets a node with the old file be banned in that while. So the packet's stamp picks the constants: both ends then switch for the very same packet.

## Shaping them in a devnet

| option | |
| --- | --- |
| delay in the node's own thread, as for links | the timers' wakeups would be the dearest part, and could not be told from the node's |
| a relay in front of each node | exact, but every datagram crosses the kernel twice, on machines that are short of CPU already |
| **a thread that sends from the node's socket when a datagram is due** | chosen. Its clock gives its cost, and the time in its system calls goes back to the node |

It costs 4 to 10 ms a node and slot (measured). On `box-128` the simulator and one real run agree: 68 and 68 kB, 341 and 343 frames, p99 310 and 313 ms.
The first run failed `wire_is_traced`, by the lab's own fault: the tap and the listener each recorded one answer, and the listener had never been sent an answer before.

## When the links leave

`links/` uses only the node's public API. Delete `grid_stack.rs`, and move it to the lab with `examples/frames`, `benches/siege.rs`, the `link` fuzz target, `protocol_name`, `wrap_socket` in `Hooks` and `Endpoint`,
and `stranger_handshakes_per_second`. The node then needs only `libp2p-identity` and `multiaddr`, which parse the peer ids and addresses of existing files. Two of the dashboard's panels should then show `sealcast_dropped_datagrams_total`.

## Still weak

- A flood is read by the thread that runs the core, at 1.4 µs a datagram or more. What the kernel drops when the buffer is full is not in our counters.
- A node behind NAT loses the answers that a new peer sends it in the first one and a half round trips, unless it called that peer beforehand. Peers that it has not called cannot reach it at all, so it is a poor merger.
- After a start, a peer known by a DNS name cannot be sent to until that has resolved, 16 names at a time.
- Rosters and forks that come from a chain's feed, and not from the file, are only partly compared: the fork is, the roster is not.
- There is no congestion control, only the configured uplink. A network that blocks UDP has no fallback. The socket part needs Linux.
- The Python implementation shares no code or library with ours, but it has the same author as the page, so it does not prove the page clear to a stranger.
