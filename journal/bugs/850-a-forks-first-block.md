# 850. A proposer lost a fork's first block beside a first beacon node that had missed the upgrade

**Fixed.** Found by a model that tested clients beside made-up beacon nodes, on real processes.

**How it showed.** The first refused to make the block, and to publish it. The upgraded spare was never asked (measured).

**Cause.** A node with another schedule got no request. But only that block could show that its schedule is the chain's.

**Fix.** While the schedule that holds has had no block since they parted, a proposer's request that fails goes to such a node too.

**Test.** `test_850_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** If it is the spare that is wrong, and the first fails just then, the client gets a block of a dead fork in place of an error.

**What cannot be mended.** A first node that does make a block under the old rules is believed. That is the same run as one in which the fork was called off.

**Attacked** by a model that did not write the fix, on real processes. A first node that hung still cost the block, and so did `consensus_and_equivocation`. The other node is now asked beside one that is slow, and for a guarded block too, since the first can have seen no block of that fork. The second `test_850_` failed without this.
So a right first node that takes four fifths of the time until votes are due over a fork's first block loses it to a wrong spare.
