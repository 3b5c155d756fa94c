# 774. The restart benchmark is not ready within 2 s

**Not fixed,** and no promise breaks: a node is owed votes only from the first slot that begins 2 s after it did. Found by that benchmark.

| network | ready after a `kill -9` (measured, in a development build on a busy machine) |
| --- | --- |
| the benchmark's: 4 of 2,500 nodes run, with 400,000 validators | 1.2 to 2.4 s in five restarts, and over 2 s in two |
| 5 of 5 nodes run, with 640 validators | 0.4 to 1.4 s, at ten points of the slot |

**Cause** (traced). The slow restarts are those in a slot's first moments. Peers show the node within 0.5 s that they hold more, but nearly all mergers are down, so nobody supplies those votes.
They come by repair, which begins after one-third slot, and two calm rounds must follow. Later in the slot it took 0.4 to 1.3 s, of which 0.8 s are the wait for polled peers that are down.

**What failed.** We let a node that is catching up take a round of repair with each of its early digests. It then had 459 of 480 votes after 0.8 s, but the rest still came only after one third.

| restarts at a slot's start (measured) | as a rule | worst |
| --- | --- | --- |
| 5 without it | 1.8 to 2.4 s | 4.0 s |
| 13 with it | 1.8 to 2.0 s | 4.0 s |

Those two worst waited for the next slot, and were not traced. The change was dropped. To be ready sooner without the votes is to serve a slot that is known to lack them, which is [bug 10](10-readiness.md).

**Test.** `known_issue_774_a_node_whose_mergers_are_down_is_ready_2_s_after_a_restart`.
