# 273. A stuck spare was followed for good, if the first beacon node said `el_offline`

**Who found it.** A tester who attacked the fix of [161](161-execution-client-offline.md), on real processes. That fix caused it.

**How it showed.** The first beacon node had every block, and said `el_offline`. The spare called itself synced, and had no block after slot 4. From slot 12 on, 0 of 56 votes were for the chain's head (3 of 3 runs, measured).

**Cause.** The first gave way because the spare was usable. The spare stayed usable because a node is left for lacking blocks only while another is usable. Each kept the other where it was.

**Fix.** A node that has given way only for its execution client has a standing of its own, above a slow one. It counts as a stand-in for one that lacks blocks, so that one is left by the usual rule.

**Test.** The `test_273_` story in `interop/`. In the tester's case 120 of 120 votes are for the chain's head, inside the node and apart (measured).

**Cost.** Clients' requests for blocks then go to a node that cannot build one, where the spare would have built on an old head.

**Attacked** by a tester, on real processes (measured, mostly one run of each case). With one beacon node stuck and the other saying `el_offline`, in either order, 120 of 120 votes were for the chain's head. That held too when the spare caught up or died, or the one without its execution client was the stuck one, and no key voted twice. Beside a slow node a stuck one was still followed: [292](292-stuck-beside-a-slow-one.md).
