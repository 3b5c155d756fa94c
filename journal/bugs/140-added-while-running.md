# 140. A running node that was added to the roster never opened its port

**Found by** a tester of the operator's tools, who attacked the fix of [bug 104](104-new-port.md).

**How it showed.** Two nodes joined so, and the two old ones stopped. Each newcomer then held 8 of 16 votes in every slot (measured). That was so before the fix of
bug 104 too, but that fix removed the warning.

**Cause.** Only a node that was on the roster at its start followed its port, or took itself to be reachable. Two that only call never link.

**Fix.** Every node with no `listen` follows the roster, and is reachable once it has bound that port. It reads the port from which it called for 8 s more, until its
peers' return paths have lapsed. If the roster's port is in use it goes on calling, logs an error in each slot, and keeps trying. One whose `listen` has another port
warns.

**Test.** `running_nodes_that_the_file_adds_open_their_ports_and_hear_each_other`. The tester's script now has 16 of 16 votes (measured).

**Cost.** For those 8 s the network thread wakes every 4 ms. A newcomer behind a closed firewall needs `inbound_port = false` from the epoch in which it joins, and
not only from its next start.

**Attacked.** Another tester found that a busy port, IPv6, `inbound_port = false` and a node that was removed and added again all held (measured).

**Attacked again.** A running newcomer had all 32 votes when it took a port that another node had left, and also when it was paused while it joined (counted from two slots after the change).
One was given the port of a removed node that was still running. It logged its error, and had every vote both before and after that node stopped (measured).
