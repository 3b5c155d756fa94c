# Where a node's memory goes

**The problem.** A real node of `larchmont` had 168 MB resident, and should have 120 at most. All figures are **measured** unless marked, on a busy 32-core machine.

Of the 168, the mapped key table is 40 and the program 16 to 21. We expected the rest to be committees. But `heaptrack` showed only 31 to 35 MB in use, while the allocator held 92.

| own memory of one of four running nodes, with 400,000 validators and a roster of 2,500; one run each | MB | page faults in about 30 s |
| --- | --- | --- |
| as it was | 92 | 1,500 |
| no transparent huge pages | 66 | 22,000 |
| and the shuffles of past epochs freed | 59 | 20,000 |
| and freed pages given back after 10 ms, or by a thread twice a second | 55 to 56 | 20,000 |
| or at once | 43 | 120,000 |
| **at once, and key sums keep their working memory** | **43** | 30,000 |
| glibc's allocator in place of all the settings | 49 | 15,000 |

A delay of any length seems to lose the gain because a freed buffer's pages are soon used for a few small objects. We kept mimalloc, since the simulator and the
laboratory's nodes are one program and [the simulator needs it](simulator.md). Only a process that runs a node [changes its settings](../crates/operator/src/allocator.rs).

Those four nodes see few votes. So we also ran `larchmont` with 18 nodes that between them sign for all 400,000 validators, old and new in turn, three times:

| dev profile, in the sixth slot | before | after |
| --- | --- | --- |
| resident MB of the nodes with 445 keys | 162 to 182 | **108 to 111** |
| of that, their own | 98 to 118 | 44 to 46 |
| resident MB of those with 44,000 keys, at most | 255 | 181 |
| CPU for a node and slot, ms; five runs | 347 to 385 | 349 to 383 |

It costs such a node 2,500 page faults a slot, and a node of 3,000 validators 200. Settling was the same at p50 and p99; the slowest sample was 602 to 644 ms against 547 to 601.
After 70 slots, when the history is full, one of the four nodes had at most 118 MB resident. **The whole network was not run again,** and a node with thousands of keys will be over 120.
`cargo bench -p sealcast-operator --bench restart` now holds a node to 120 MB.

## CPU outside the core: nothing was cut

In a profile of 20 real nodes the network thread took 24 ms of a node's 111 a slot. Of that, `net` was 5%, the cipher 3% and the node's driver 4%; the kernel 21%, mostly for waking, and Tokio 10%.
The core and the standard library were most of the rest. No function outside the core was over 2%, so all our code for datagrams costs 3 ms a slot.
For the committees we found nothing that [preparing-a-slot](preparing-a-slot.md) had not tried.
