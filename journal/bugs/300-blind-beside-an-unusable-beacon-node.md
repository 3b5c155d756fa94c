# 300. A node called itself blind, though its unusable beacon node had heard the twin

**Who found it.** A tester who attacked the fix of [290](290-one-nodes-none.md), on real processes.

**How it showed.** A signer watched through two nodes. Only the second one's beacon node had heard the twin, and it was optimistic. The key passed on the first node's "none" and signed, **which risks slashing** (measured).

**Cause.** With no usable beacon node, the second node had no keys or committees, and so could not ask about the key. It asked about validator 0, and took "no synced node has answered" for "none could know". It marked its 503 as blind.

**Fix.** A node that cannot read the epoch or its blocks is blind only if none of its beacon nodes is up and past syncing. Otherwise it is in doubt, and the watch waits.

**Test.** The `test_300_` story in `interop/` fails without the fix. The tester's scripts were lost, so that story is the only rerun of the case.

**Cost.** No watched key passes while one of the signer's nodes has only beacon nodes that are optimistic or lack the chain's fork. Mend that one, or restart the signer without its node. Keys that already sign are not affected.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). A watch waited, and then found the twin, while a second node's only beacon node was optimistic, hung or gave 404 to everything for nine slots. It passed the key if that one's last word had been "syncing". See bug [310](310-a-watch-goes-by-an-old-word.md).
