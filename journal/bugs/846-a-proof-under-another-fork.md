# 846. A key that voted through a member which had missed a fork was called not live

**Fixed.** Found by a model that tested clients beside made-up beacon nodes, on real processes.

**How it showed.** A member's beacon node was not upgraded, and its keys voted on under the old version. Roster nodes answered `is_live: false` for them (measured).

**Cause.** The member sent proofs, but those were checked only under the roster node's own fork.

**Fix.** A proof is tried under the fork that its sender has named among its constants, under ours, under the one before, and under later ones that the node has known, four in all at most. The wire is unchanged.

**Test.** Both `test_846_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** A false proof takes a pairing for each fork, within the same share of CPU.

**A wrong guess.** We had just argued that one fork is enough, since a vote under another is in no block and no slashing. But its signer is running, and votes under ours as soon as its beacon node is upgraded.

**Why a sender's word is safe.** Whatever the version, only the key can sign that slot's value for this chain's genesis.
