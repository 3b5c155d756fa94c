# Joining by one address

**Problem.** A new node needed the network file, a key table of 40 MB and every change since genesis, all from somewhere else. Replaying 600,000 deposits through the feed takes ten minutes of proofs (calculated).
[docs/boot.md](../docs/boot.md) has what was built. None of the other options below was.

## Transport

| option | for | against |
| --- | --- | --- |
| a new kind of datagram | no second port | needs its own recovery from loss and congestion control, and would run on the thread and in the queues that carry votes |
| the HTTP API | exists | it is on loopback, and tells much that a stranger should not learn |
| **HTTP on the TCP port of the same number** | the kernel handles loss, NAT and forged sources. The API's limits on strangers are used again | a boot node must open a second port |

It is on by default, since any roster node's address should do. It uses no TLS: the hash gives integrity, and the files are public to anyone who has that. The peer id is compared, and not proved.

## The hash

Trusting the first boot node would let it choose the newcomer's validators and peers, so a node with no hash waits for its chain, or stops. The hash covers each file's length but the network file's, which has a fixed limit, so a liar cannot fill the disk.
A Merkle tree would catch a liar within a piece and let downloads be shared among boot nodes. Without one, a liar costs one file's time, and each boot node has a draft of its own: with one draft for all, a liar that breaks off would get the next node blamed.

Keys travel as the table has them, at 100 bytes. Compressed, they would take half the time, and a square root each.

## Figures

Measured with `bench/registry.py --boot` at the default uplink of 25 Mbit/s, one run each. The boot node's quarter of that, 781 kB/s, is all that limits the larger ones.

| at genesis | joined | until the newcomer runs | its memory |
| --- | --- | --- | --- |
| 1,000 | 1,000 | 0.25 s | 34 MB |
| 400,000 | 0 | 51 s | 73 MB |
| 400,000 | 600,000 | 133 s | 184 MB |
| 1,000,000 | 0 | 128 s | 135 MB |

Behind a NAT with random ports, and killed at 29%, a newcomer had 400,000 keys after 53 s, and its vote was counted in the first whole slot. Another roster node had all 1,000 votes of the boot node at the end of every slot meanwhile.
That link was neither shaped nor lossy, since the machine has no `netem`. So the cost to votes on a full uplink, and the speed under packet loss, are not measured.

A limit on the rate is not enough by itself: clients that stop reading fill their sockets' buffers, and can then take them all at once. Hence `TCP_NOTSENT_LOWAT` and only 24 connections, which leave about 2.5 MB, or 0.8 s of the default uplink (calculated).
