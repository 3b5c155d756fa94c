# 161. A beacon node without its execution client was followed, and `el_offline` was always false

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The first beacon node said `el_offline`. The node told its clients that all was well, and passed their requests for blocks to it, though a spare was whole.

**Cause.** The field was never read.

**Fix.** Such a node gives way to a usable one whose execution client is there. With none it is still followed, since it can give values, and `node/syncing` passes its word on.

**Test.** The `test_161_` story in `interop/`. In the tester's case the node now says `el_offline`, and a distance of 11 (measured).

**Cost.** A failover that was not made before. Stock clients make it too.
