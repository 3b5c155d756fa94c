# 670. A fork's first slots were lost beside a first beacon node that missed the upgrade

**Who found it.** A model that tested the clients and connectors, on real processes.

**How it showed.** The fork was not in the network file, and only the spare had it. The first slot's votes were signed under the old fork, and a client's blocks of the first two slots were refused (measured).

**Cause.** Blocks decided between two schedules only from the fork's second slot on, since one node always has a block a moment before the other. And a remote signer read its node's forks apart from its heads.

**Fix.** A node has missed the fork's first block if it still lacks it when the votes are due. A remote signer reads a node's forks with the head of an epoch's first slot.

**Test.** `test_670_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** One more request in such a slot. If a fork is called off, a spare that still has it now wins by a block on it if the first node's is a third of a slot late, and not a whole slot.

**The very first block** comes before any can decide. So a proposer's RANDAO, block and payload are signed under the client's version, if that is unknown to the signer and follows its last fork in that same epoch. The record still allows one block in a slot. A client that has missed a withdrawal can now spend it on the dead fork, as it would with its own keys.

**Not chosen.** Believing a spare's fork in advance would lose that slot wherever the spare has missed a withdrawal.

**Attacked** by a model that did not write the fix, on real processes. One late block left a node on a called-off fork for good, as a short outage always had. A fork that only a spare's block has brought now goes to the side that has lately got more blocks. And a fallback that is a Sealcast node won with no block, since it gives the present slot as its head's. It is now asked for its head's header.
