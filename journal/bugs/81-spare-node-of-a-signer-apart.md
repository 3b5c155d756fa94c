# 81. A signer apart voted for whichever of its nodes answered first

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The signer listed two nodes, and the first was well. With the second's beacon node on another fork, or stuck on an old block, 32 of 64 votes were for the first's chain (measured).
The spare also replaced the signer's duties and forks. This is [bug 31](31-spare-on-another-fork.md), which had been mended only inside one node.

**Cause.** A later node was asked a fortieth of a slot later, counted from the slot's start. That is over long before any block.

**Fix.** A later node is asked for a slot's head and duties only if no earlier one is connected and has a chain, or if those have given none in time. Beside a beacon chain that is an eighth of a slot after the votes are due,
since a node may wait that long itself. On an external chain it is just before they are due. Every node's time still raises the floor. The development chain has no forks, and is as before.

**Tests.** `test_81_a_signers_spare_node_on_another_fork_gets_no_vote`, and `..._takes_over_when_the_first_has_no_chain`, which guards what worked before. The tester's four cases now have 64 of 64.

**Cost.** If the first node hangs, the signer notices within a quarter slot, and that slot's votes can be that much later. While the first is connected and healthy but gives no head, they are cast at the times above.
A block that only the spare has is no longer voted for. On an external chain, each node is now asked for its health eight times a slot, as beside a beacon chain.

**Attacked.** In a tester's runs, 111 faults over 240 slots lost no vote or aggregate, and 52 switches between forks gave no double or surrounding vote (measured). But this fix had a signer follow a first node that was stuck: [bug 151](151-first-node-stuck.md).
