# 849. After a restart, the quorum stream went by the wrong fork

**Fixed.** Found by a model that tested readers beside made-up beacon nodes, on real processes.

**How it showed.** Quorums of a fork that had lost were announced again. And when a good spare answered two seconds late, a reader was taken past true ones (both measured).

**Cause.** That of [759](759-true-aggregates-dropped-under-a-wrong-fork.md): a stored slot's fork was not known.

**Fix.** A stored quorum is announced only while its slot's fork is the chain's. Otherwise the stream waits at that slot, for four slots after the start, and then while a beacon node is unheard and the slot's stakes can be read.

**Tests.** The three `test_849_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** After a restart, a reader that resumes before a slot of a lost fork waits so long: beside a dead beacon node, until the end of the epoch after that slot's.

**Attacked** by a model that did not write the fix, on real processes. The first form waited that long always, and weighed no later slot meanwhile, so their stakes were gone when it went on. They are now weighed during the wait.

**Slots that an earlier release stored** have no fork, and showed both faults still (measured). Such a slot now gets the first fork that its aggregates verify under. Until then the stream waits at it by the same rule. Two more `test_849_` stories failed without that.
