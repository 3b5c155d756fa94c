# 141. Two nodes of one machine that exchanged ports were both deaf for good

**Found by** a tester of the operator's tools, who attacked the fix of [bug 104](104-new-port.md).

**How it showed.** From that epoch both held 8 of 32 votes, with no end. A node that took the port which another left lost one or two slots (measured).

**Cause.** A move that failed kept the old port, so each waited for the other. One that succeeded kept it for a slot, and the taker tried only once a slot.

**Fix.** A port that is in use is tried every 20 ms. A node that cannot move gives up its old port if the roster has that number for another node. One that has moved
closes it at once if that other node has the same host.

**Test.** `nodes_of_one_machine_take_over_each_others_ports_within_the_slot`. The tester's script now loses no vote in either case (measured).

**Cost.** What a peer with a slower clock still sends to such a port is lost, like any datagram. The taker may log one error before it gets the port.

**Attacked.** Another tester found that a swap, a shift and three rotations of ports had no miss. Where the roster calls one machine by two names, an exchange costs one node a slot (2 of 2) (measured).

**Two names.** A node that has moved now also closes its old port once the address of a node with that port's number has resolved to one of this machine, or to the same as its own.
The test is `nodes_take_over_each_others_ports_though_the_roster_has_two_names_for_their_machine`, and the tester's script has no miss in 2 of 2 runs (measured). A move costs one `bind` for each node with that number.

**Attacked again.** Two nodes exchanged ports at slot 4 while one was paused, or restarted shortly before or after. All had 32 votes from slot 6. But a node that starts in the last third of the slot
before an exchange tries its old port, which the other has taken already, and exits with code 75 (2 of 2, measured). The systemd unit starts it again; one run by hand must be started again by hand.

**Mended.** A node whose port is in use at its start now takes that of the next slot, if the roster gives it another then: `a_node_starts_though_the_port_that_it_is_about_to_leave_has_been_taken_over`.

**Attacked again.** A tester restarted a node 0.4 s and 0.04 s before an exchange of ports, and 0.04 s after a shift. It started each time. Its signer sat out that slot, in which all nodes held the other 24 votes, and they held all 32 from the next (measured, one run each).
