# 292. A stuck beacon node was followed for good, if the other was slow

**Who found it.** A tester who attacked the fix of 273, on real processes. It is older than that fix.

**How it showed.** The first beacon node had no block after slot 4. From slot 8 the spare took 0.85 s of a 3 s slot over `node/syncing`. The node went back to the stuck one, and 0 of 88 votes were for the chain's head (3 of 3 runs, measured).

**Cause.** A node was left for lacking blocks only while another was prompt. The spare counted as slow only while another was usable. Each kept the other where it was.

**Fix.** A slow node is a stand-in too, as long as it has given a value for this slot or the last. One that hangs is none, so the node still goes back from that.

**Test.** The `test_292_` story in `interop/`. In the tester's cases 120 of 120 votes are for the chain's head (measured).

**Cost.** Votes may then be as late as the slow node's values, where they were prompt and for an old head.

**Attacked** by a tester, on real processes. A slot for which the spare gave no value had no votes, though the stuck one had given one ([304](304-a-stuck-beacon-node-is-no-last-resort.md)). The tester's notes were lost, so what held is not on record.
