# 104. A node that was given a new port was deaf from that epoch on

**Found by** a tester of the operator's tools.

**How it showed.** Its operator restarted it on getting the file, as the guide said. From the epoch of the change it held 8 of 32 votes (measured). Only a restart at
that very moment worked.

**Cause.** The port was bound once, from the entry of the epoch of the start.

**Fix.** Unless `listen` is set, the socket moves when the slot with the new address is prepared, which is when peers begin to send there. Their clocks differ, so
the old port is read for one more slot. If the new one is taken, the node logs an error and tries in each slot. With `listen` set it stays, since that port may be
forwarded, and warns in every life to unset it.

**Test.** `a_node_moves_to_its_new_port_whether_it_started_before_the_edit_or_after`. The tester's script now loses no vote (measured).

**Cost.** For that one slot the network thread wakes every 4 ms. What a peer with a faster clock sends before the move is lost, like any datagram.

**Attacked.** A tester saw no miss in four runs: two nodes to free ports, three moves in three slots, a node removed and added on a new port, and a late file
(measured). It broke for a running node that is added, [bug 140](140-added-while-running.md), and for two that exchange ports, [bug 141](141-ports-exchanged.md).
