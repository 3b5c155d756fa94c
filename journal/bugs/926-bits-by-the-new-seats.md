# 926. After a reorg, an aggregate had the old votes under the new seats

**Fixed, but for a restart.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The running slot's committees changed after its votes, and some voters stayed in that slot. The signer published their votes with bits by the new committees. A beacon node reads bits by the committees of the vote's own branch, so it refuses that (measured on the made-up chain).

**Cause.** The fix of [366](366-votes-that-died-with-the-node.md) seated each vote by the latest duties.

**Fix.** A vote whose seat has changed is left out. Under its old seat it would fit no block of the new branch.

**Test.** `test_926_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** Two stories of bugs 30 and 366 demanded the new seats, and were replaced. Their reorg changed the committees and left the votes' target on the chain, which cannot happen: the deciding block is an ancestor of the target.

**What is left.** A signer that restarts after such a reorg no longer knows the old seats, since its record has only values and keys. It can publish such aggregates for the last epoch's slots, and so can one whose aggregates have waited over three slots for a beacon node. They are refused, and displace nothing. `test_known_issue_926_` is expected to fail. No fix was built.
