# 161. A beacon node without its execution client was followed, and `el_offline` was always false

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The first beacon node said `el_offline`. The node told its clients that all was well, and passed their requests for blocks to it, though a spare was whole.

**Cause.** The field was never read.

**Fix.** Such a node gives way to a usable one whose execution client is there. With none it is still followed, since it can give values, and `node/syncing` passes its word on.

**Test.** The `test_161_` story in `interop/`. In the tester's case the node now says `el_offline`, and a distance of 11 (measured).

**Cost.** A failover that was not made before. Stock clients make it too.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). No vote was lost when the first said `el_offline` beside a whole spare, or when that spare then hung. A stuck spare broke the fix: that is [273](273-stuck-spare-followed-for-good.md), now mended.
