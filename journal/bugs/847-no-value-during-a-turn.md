# 847. A client that waited for a value got a 503 as the schedule of forks turned

**Fixed.** Found by a model that tested clients beside made-up beacon nodes, on real processes.

**How it showed.** The first beacon node had missed an upgrade. In the fork's first slot a client was kept waiting until one-third slot, and then refused, though the spare was well (measured).

**Cause.** The turn makes the first unusable up to 200 ms before the spare is asked again. The wait ended as soon as no node was usable.

**Fix.** If any was usable when the client asked, it waits until the head is due.

**Test.** `test_847_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** If the last beacon node dies during the wait, the client is told so at 0.46 of the slot, or at 0.9 if it hangs, and not at once.

**Attacked** by a model that did not write the fix, on real processes. A turn to Gloas, or one under `--no-hand-over`, comes just as the head is due, so the client still got a 503. After a turn it now waits 400 ms and an eighth of a slot longer. The second `test_847_` failed without that.
