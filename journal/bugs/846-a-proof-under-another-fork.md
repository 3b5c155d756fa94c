# 846. A key that voted through a member which had missed a fork was called not live

**Fixed.** Found by a model that tested clients beside made-up beacon nodes, on real processes.

**How it showed.** A member's beacon node was not upgraded, and its keys voted on under the old version. Roster nodes answered `is_live: false` for them (measured).

**Cause.** The member sent proofs, but those were checked only under the roster node's own fork.

**Fix.** A proof that fails is also tried under the fork before, and under later ones that the node knows or has known, four in all at most.

**Test.** `test_846_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** A false proof takes a pairing for each fork, within the same share of CPU.

**A wrong guess.** We had just argued that one fork is enough, since a vote under another is in no block and no slashing. But its signer is running, and votes under ours as soon as its beacon node is upgraded.

**What is left.** A proof does not name its fork. So one under a fork that the node has never had, or left before the last, still proves nothing.
