# 562. A fork that was put off with no new date cost blocks and votes at the old

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** From the old date, requests for blocks got a 503 and no vote was cast, until somebody else's block came (measured).

**Cause.** A node that lacked a fork was always suspected of having missed an upgrade, even if it had listed that fork before.

**Fix.** A fork that a node has listed and withdraws is dropped at once, unless the first node still has it. If only the network file has the fork, proposers' requests are passed on.

**Test.** `test_562_` in `interop/test_faulty_beacon_nodes.py`, and the tests of `forks.rs`.

**Cost.** If the first node is rolled back to a release without the fork, the spare's schedule is taken only a slot after the fork has begun.

**Second fix.** A node that starts after the withdrawal, with the fork in its network file, cannot tell that from a missed upgrade, and cast no vote from the old date until a block came. It need not tell them apart. For 16 slots it votes by its beacon node's schedule, as a stock client would, while its health is 503, so that clients and signers with another node turn to that one. With no block by then, it takes the upgrade for missed.

**Its cost.** Beside beacon nodes that have all missed an upgrade, the node's own keys cast worthless votes for 16 slots, where they cast none, and peers on the fork do not hear it meanwhile.
