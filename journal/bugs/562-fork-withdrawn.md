# 562. A fork that was put off with no new date cost blocks and votes at the old

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** From the old date, requests for blocks got a 503 and no vote was cast, until somebody else's block came (measured).

**Cause.** A node that lacked a fork was always suspected of having missed an upgrade, even if it had listed that fork before.

**Fix.** A fork that a node has listed and withdraws is dropped at once, unless the first node still has it. If only the network file has the fork, proposers' requests are passed on.

**Test.** `test_562_` in `interop/test_faulty_beacon_nodes.py`, and the tests of `forks.rs`.

**Cost.** If the first node is rolled back to a release without the fork, the spare's schedule is taken only a slot after the fork has begun.

**What is left.** A node that starts after the withdrawal, with the fork in its network file, cannot tell that from a missed upgrade. It casts no vote from the old date until a block comes, and its health is 503 so that clients try another node. `test_known_issue_562_` shows it. Remove the fork from the network file.

**Tried, and undone.** For 16 slots the node voted by its beacon node's schedule, while its health stayed 503. That passed the test. But where the upgrade was really missed, its signer then refused all votes and sync messages of a client with a good beacon node of its own, as a model that attacked the fix showed. That case is the likelier. A fix needs a signer that can vote under two forks at once.
