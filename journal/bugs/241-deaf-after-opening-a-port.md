# 241. A node that had been calling was deaf for up to 8 s after it opened a port

**Found by** a tester of the operator's tools.

**How it showed.** A node with `--no-inbound-port` was moved, and started at its new address with an open port. It held 0 of 48 votes in the first slot that it was owed (measured).

**Cause.** Peers sent only to its old return path until the lease ended, and a node that can be reached says no hello that would move that. The same would follow a port that is opened with no roster edit.

**Fix.** A path is in doubt once it has had no hello for 1.5 s, or none since the roster address changed. Each datagram then goes to the roster address too. To close the path would deafen a node that still calls, for up to a second.

**Tests.** `a_caller_that_restarts_with_an_open_port_is_reached_there_within_two_seconds` and `a_caller_whose_roster_address_changes_is_reached_at_once_whether_it_has_moved_or_not`.

**Cost.** What is sent to such a node leaves twice, for 8 s at most, and the second copy is not paced. A caller that keeps its path costs nothing more.

**Attacked.** A tester restarted one caller with an open port at its old address, and killed another and started it at a new one. From the next slot on, every node held all 48 votes (measured, one run each).
