# 511. A remote signer kept to the forks of a first node that had missed an upgrade

**Who found it.** A model that tried [bug 561](561-first-missed-an-upgrade.md) on a remote signer with two nodes, on real processes.

**How it showed.** In the fork's first slot it took the spare's head, and signed it under the first node's fork, so the chain could count no vote. Later, one block under the old rules brought it back to the first node (both measured).

**Cause.** Heads and forks were each taken from a node, but not from the same one. And a node counted as stuck only while its last block was 8 slots older than another's.

**Fix.** The signer keeps each node's forks, and signs a head under those of the node that gave it. A batch that a node cannot verify goes again as singles, since it may have been sealed before that.
A node that has got stuck under another fork stays so until it comes to the other's, or that one gets stuck or fails.

**Tests.** `interop/test_signers_forks.py`.

**Cost.** Spare nodes are asked for their forks too, eight times a slot. While one is under another fork, batched votes are also sent as singles.

**What is left.** If the first node's last block is on a branch of its own, the signer follows it for 8 slots, as for any fork.
