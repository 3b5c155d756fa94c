# 41. On a slow disk a restart barred a slot too many, and the node joined late

**How it showed.** With syncs of 400 ms, a node that was back 2.4 s before a slot refused that slot's votes as barred, and joined the network 2 s after its process began (measured).

**Cause.** Opening the record takes five syncs, and the node did nothing else meanwhile. The signer heard the chain's first report only afterwards, by when the next slot had begun.
A first report may come at any moment of its slot, so the signer had to assume that it had started up to a slot later than it did.

**Fix.** The signer's own thread reads the record, and listens for the chain while it does. The node, or a signer apart, goes on starting meanwhile. No rule of the horizon changed.

**Tests.** `a_record_that_takes_into_the_next_slot_to_open_bars_no_more`. The first reproduction, on six real nodes, now passes.

**Cost.** A record of another network still ends the start, with the same message and code, but the node may have said hello to its peers by then.
Keystores were still opened before the network started, until [bug 103](103-keystores-hold-up-the-node.md).

**Attacked.** A second reader checked, by reading, that no earlier life can still be signing when the horizon is set: it is set after both locks are taken, as before, and not
at the process's start. Only the first report is heard sooner. The tests with wrong clocks pass unchanged.
