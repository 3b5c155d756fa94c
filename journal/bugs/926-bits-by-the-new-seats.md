# 926. After a reorg, an aggregate had the old votes under the new seats

**Open.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The running slot's committees changed after its votes, and some voters stayed in that slot. The signer published their votes with bits by the new committees. A beacon node reads bits by the committees of the vote's own branch, so it refuses that (measured on the made-up chain).

**Cause.** The fix of [366](366-votes-that-died-with-the-node.md) seated each vote by the latest duties.

**What failed.** Leaving out a vote whose seat has changed ended the tester's case, but not the same after a restart, since the record has no seats.
It also failed three stories that demand the new seats: those of bugs 30 and 366, and one in `test_beside_chain.py`. Their reorgs leave the votes' target on the chain, which a real one cannot. The third showed too late to be judged, so the change was undone.

**What it costs.** The aggregate is refused, and displaces nothing. Its votes are for an orphaned branch, and would fit no block under their old seats either.

**Test.** `test_known_issue_926_` in `interop/test_faulty_beacon_nodes.py` is expected to fail.
