# 622. A node held or wanted a port that the roster no longer gave it

**Fixed.** Found by a model that tested the open network.

**How it showed.** A node that its chain had moved, or that had left the roster, bound its former port at each start. If another node of the machine had that port by then, it exited with 75, and its validators did not vote.
A running node that left kept the port, so its heir could not be reached. While writing the test we found a third form: an heir that was started before its turn exited too.

**Cause.** Three places worked out a node's port, and that of the start read only the network file, where it also took entries that were past or to come.

**Fix.** One function, `roster_port`, serves the start and the boot service. A node holds a roster's port only while the roster gives it that one, and else has one that the system chose.
A busy port stops a start only if the node is sure that it is its own in this slot and the next. A leaver whose address has gone to another node gives it up at the end of its last slot, and calls its peers from then on.

**Tests.** Both in `crates/operator/tests/it/ports.rs` failed with "Address already in use" without the fix.

**Attacked.** Another model found two faults in the first fix. The leaver gave up its port at 0.68 of its last slot, which lost members' later votes. And with no heir in sight it read the old port for 8 s more, which kept out one that came two slots later.
Both are mended, and `a_node_that_leaves_keeps_its_port_to_its_last_slots_end_and_then_frees_it` covers them.
It was also said that if a roster's only node moves and a joiner takes its port, members' votes after 0.68 of that slot can be lost. That did not repeat on real nodes that all had the change.
Eight votes from 0.62 to 0.79 of the slot reached all three nodes, through a stranger on a roster of names, and through a member and the joiner on one of addresses (measured, one run each).

**Cost.** An heir logs one error while it waits for the port. A node that has yet to join learns that its port is busy only when it joins, from an error in each slot. It votes as a member until then.
