# What holds the simulator's memory

Three full-size slots under attack took 40 GB. We guessed that the record for the checker held it, and that was less than half true.
Figures are measured, with an allocator that kept a backtrace for every 4 MB, at the peak, which is the slot's end.

| `overlap`, 1,000 nodes, 160,000 validators | live heap |
| --- | --- |
| steps, at 56 bytes each, and what taps saw | 1.6 GB |
| messages and sets of seats, which both steps and cores point at | 2.6 GB |
| the rest, nearly all the cores' own | 3.4 GB |

A step kept the core's own message alive, and only three kinds of step shared one copy among nodes. Now a step is about 20 bytes of `postcard`. It points into a library, which has one packed copy of
each message and set, found by a 128-bit hash. That run's resident peak fell from 8.8 to 6.8 GB, in the same time, and `report.json` was the same to the byte.

Not tried: judging each step as it happens, which would rewrite the checker for the simulator's sake, and compressing whole records, which shares nothing among nodes.

**The cores hold the rest.** In the first full-size slot of `censor` the record took 2.4 GB of 23.1, and the cores 19.6: 7 GB of received messages, and 3.8 GB in the tables of requests.
A set of seats kept its wire form beside its bitset, which was 2 GB of that, and no longer does.

**Speed.** A quarter of that run's CPU time was the kernel clearing fresh pages, and most of the rest is the core. The engine, the evidence and the checker have no function over 1%.
