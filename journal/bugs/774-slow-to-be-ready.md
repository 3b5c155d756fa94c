# 774. The restart benchmark is not ready within 2 s

**Not fixed,** and no promise breaks: a node is owed votes only from the first slot that begins 2 s after it did. Found by that benchmark.

| network | ready after a `kill -9` (measured, in a development build on a busy machine) |
| --- | --- |
| the benchmark's: 4 of 2,500 nodes run, with 400,000 validators | 1.2 to 2.4 s in five restarts, and over 2 s in two |
| 5 of 5 nodes run, with 640 validators | 0.4 to 1.4 s, at ten points of the slot |

**Likely cause,** which was read and not traced. A node is ready once peers agree with it and, past the first round of repair, two rounds have found nothing amiss. In the benchmark nearly all whom it polls are down, so it waits out their 800 ms.
So are nearly all mergers, which keeps repair busy, and then only the next slot's start makes it ready.

**Why the rule stays.** Those peers look just like slow ones that hold other votes. To be ready sooner is to serve a slot that may lack them, which is [bug 10](10-readiness.md).
