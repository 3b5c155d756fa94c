# 928. A stuck beacon node's "not live" was still passed on in two cases

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The beacon node came back on an empty disk with no peers, and called itself synced. Or a stuck Sealcast node was the fallback. A client was told `is_live: false` (measured).

**Cause.** [854](854-a-stuck-beacon-nodes-denial.md) exempted any head at genesis, and took a Sealcast node's head slot, which is always the present, for a block.

**Fix.** Only a chain of which this life has never heard a block is exempt, and each node's last real block counts.

**Test.** `test_928_`, which has the first case, in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** None known.

**What stays a limit.** To a node that starts beside such a beacon node, it looks like a new chain, whose first proposer waits for that very answer.
