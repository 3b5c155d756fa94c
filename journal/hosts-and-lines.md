# Faults of a host and its line

A model that tested `622ec361` in network namespaces found votes lost behind a small MTU, a second address, broken IPv6, dead neighbours and a policer, while `doctor` passed or blamed the firewall or the clock.
Each case had five roster nodes and mostly a member behind NAT, 2,048 validators, slots of 4 s and round trips of 200 to 300 ms. A slot is *late* if any node lacks a vote at its deadline.
The mending had to leave the core and the wire's version alone, and to make a healthy datagram no dearer.

| fault | late slots of 8 before (measured by that model, 3 runs) | after (measured) | bug |
| --- | --- | --- | --- |
| MTU of 1,200 with no ICMP, or with no fragments | 3 to 8 | 0 | [1100](bugs/1100-small-mtu.md) |
| servers listed by their second address | 8 | 0 | [1101](bugs/1101-source-address.md) |
| 20 dead neighbours, default `wmem_max` | 4 to 6 | 0 | [1102](bugs/1102-dead-neighbours.md) |
| a name with both families, and broken IPv6 | 8 | 0 | [1103](bugs/1103-one-address-of-a-name.md) |
| a policer that passes 3 kB at 10 Mbit/s | 8 | 0 | [1104](bugs/1104-policers.md) |
| no name resolves; `listen` has the wrong family; a line of 200 kbit/s | 8, and the wrong cause | 8, and the true cause | [1105](bugs/1105-wrong-advice.md) |

We then wrote other cases of each kind, and none had a late slot (measured): MTUs of 600 and 1,000 with neither fragments nor ICMP; an IPv6 path that drops over 900 bytes in one direction or the other; a deprecated second IPv6 address;
broken IPv4 under `dns4`; IPv6 that breaks in mid-run; names whose first three addresses are dead; 60 dead neighbours; policers of 1.6 to 9 kB at 10 to 50 Mbit/s, in one direction or both; half of the nodes on `622ec361`; and 10% loss, with no warning.

## Small MTUs and policers

| option | outcome |
| --- | --- |
| `IP_PMTUDISC_OMIT`, as the finding proposed | mends only paths that pass fragments. We took `IP_PMTUDISC_DONT`, which also leaves "don't fragment" unset, and still obeys an MTU that the operator has put on a route |
| smaller frames for all | not built: up to three times the datagrams on every healthy path (calculated) |
| fine pacing for all | not built: a wave of 40 kB at 25 Mbit/s would take 13 ms and as many wakeups (calculated), and the policer on the way *in* needs the other end's help |
| each sender probes each peer | not built: at one peer in 4 s, a roster of 2,500 takes nearly three hours (calculated) |
| **each node tries a few peers, and tells all if its own line is at fault** | built: [probes and slices](../docs/datagrams.md#faulty-paths). About 1 kB a second each way (simulated, in the endpoint's tests) |

Slices carry the body, and not the sealed datagram, so a member pays its share once. A peer is sliced for only after it has sent or echoed the flag, so an older release still gets whatever fits its path.

**Wrong guesses.**

- One train that came back whole seemed proof of a good line. But a peer that is sending a train of its own spreads its echoes out, and nodes that started together did so in step. Now two in a row must be well, and each node has its own phase.
- The train seemed to show a slow uplink. It showed a policer there, and `doctor` blamed that. So one question on the time in each slot measures the round trip, and a slow line hides the other two findings.

## Dead neighbours

| option | outcome |
| --- | --- |
| ask for `net.core.wmem_max` | works (measured), but is no default |
| `SO_SNDBUFFORCE` | needs a privilege that a node should not have |
| send to silent addresses only while the buffer is half empty | not built: it drops the first datagrams to a neighbour that has just come back |
| **spare sockets on the same port** | built. They are made only when the buffer is full, up to what a large buffer would hold. A one-line program gives all that arrives to the first |

## Names

Taking the address that a peer was last heard from is free, but fails when only our sending is broken. A question on the time proves the round trip, and `622ec361` answers it. `dns4` and `dns6` only order the addresses: to drop the other family would lose votes that arrived before.

## The cost of a healthy datagram

`cargo bench -p sealcast-net --bench datagrams` seals, sends, reads and opens 400 bytes on loopback, with no wakeups: 6 to 9 µs for both ends, before and after (measured).
On a busy machine, nine alternating runs differed by more than the builds did. Run side by side on one core, the new build took **5% more CPU** (measured, twice), so about 0.35 µs, and missed the aim of no more.
Most of that is in the kernel and the allocator, and is probably the control messages that carry the local address. Keeping the system calls' headers between calls was not tried.

## What is left

- Both ends need this release for slices and spacing, and finding either fault takes about 6 to 12 s (calculated).
- Many senders can still overrun a policer together, and none was tried with more than six nodes.
- A broken family is only named if the roster lists peers by address.
