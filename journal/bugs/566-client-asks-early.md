# 566. A client that asked early in an empty slot lost its vote

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** It asked once, 0.5 s before the votes were due, and got a 503 (measured).

**Cause.** The node waited only 400 ms.

**Fix.** While a beacon node is usable, a client is kept waiting until the head is due, for at most a slot. A remote signer asks again by itself, and is answered as before.

**Test.** `test_566_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None.
