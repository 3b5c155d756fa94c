# 926. After a reorg, an aggregate had the old votes under the new seats

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The running slot's committees changed after its votes, and some voters stayed in that slot. The signer published their votes with bits by the new committees. A beacon node reads bits by the committees of the vote's own branch, so it refuses that (measured on the made-up chain). Repeated singles named the new committee too. Of 21 random runs, 8 had an invalid aggregate and 3 an invalid single (measured).

**Cause.** The fix of [366](366-votes-that-died-with-the-node.md) seated each vote by the latest duties.

**What failed.** Leaving out a vote whose seat has changed ended the tester's case, but not the same after a restart, since the record has no seats.
It also failed three stories that demand the new seats: those of bugs 30 and 366, and one in `test_beside_chain.py`. Their reorgs leave the votes' target on the chain, which a real one cannot. The third showed too late to be judged, so the change was undone.

**Fix.** The node traces a vote's target back to the block that decides its committees, and a signer sends nothing of a branch on which that is another block than the chain's. It asks again in each slot, in case the chain turns back.
Nothing is stored, so the signing record is as it was. See [left-over votes](../left-over-votes.md#whose-committees).

**Tests.** The `test_926_` stories in `interop/test_left_over.py` and `test_faulty_beacon_nodes.py`. The three stories that the first fix broke are unchanged.

**Cost.** One request to its node in each slot of a remote signer that aggregates, and after a reorg up to two epochs' headers. Where the beacon nodes give no header in time, the vote is sent, and may be refused. [Bug 1141](1141-seats-and-branch-from-two-moments.md) has more on that.
