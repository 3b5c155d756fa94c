# 562. A fork that was put off with no new date cost blocks and votes at the old

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** From the old date, requests for blocks got a 503 and no vote was cast, until somebody else's block came (measured).

**Cause.** A node that lacked a fork was always suspected of having missed an upgrade, even if it had listed that fork before.

**Fix.** A fork that a node has listed and withdraws is dropped at once, unless the first node still has it. If only the network file has the fork, proposers' requests are passed on.

**Test.** `test_562_` in `interop/test_faulty_beacon_nodes.py`, and the tests of `forks.rs`.

**Cost.** If the first node is rolled back to a release without the fork, the spare's schedule is taken only a slot after the fork has begun.

**A node that starts after the withdrawal,** with the fork in its network file, cannot tell that from a missed upgrade. It cast no vote from the old date until a block came.

**Tried, and undone.** The node simply voted by its beacon node's schedule. Where the upgrade was really missed, its signer then refused all votes and sync messages of a client with a good beacon node of its own.

**Second fix.** In the fork's first epoch, that beacon node's value is a last resort, which is cast at 0.6 of the slot, after a client's turn. And a signer signs under a client's fork if it has had that fork before. The record compares values and not domains, so a key still votes once.
Two `test_562_` stories fail without this, and three more guard the missed upgrade.

**Its cost.** After a missed upgrade, a client that asks later than 0.6 of the slot is refused in that epoch, as in [bug 365](365-a-last-resort-as-the-chain-justifies.md). One that ignores `node/health` is given the old head, as its beacon node would give it.

**Third fix.** A whole epoch with no block was still taken for a missed upgrade, and votes then waited for a block. But time proves nothing. The doubt now ends only by a block, under either schedule. The story that was expected to fail passes.

**Its cost.** After a missed upgrade, the last resort is cast for as long as the stuck beacon node calls itself synced, as beside any stuck one.

**Attacked** by a model that did not write the fix, on real processes. While Gloas was in doubt, a client's vote with index 1 was refused. A signer with no value of its own now believes the client in that too. The doubt also led to [bug 756](756-a-turn-within-a-slot.md).

**The third fix was attacked** too. Each restart doubted again a fork that had had blocks for epochs, until the good spare answered, which cost a slot's votes. After a fork's first epoch, the doubt now begins only four slots after the start. `blocks_tell_a_missed_upgrade_...` had demanded that, and we had wrongly changed it.
