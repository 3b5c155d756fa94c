# 1101. Answers left from an address that was not called

**Fixed.** Found by a model that tested hosts and networks, on real processes. See [the journal](../hosts-and-lines.md).

**How it showed.** With all servers listed by a second address, a member's NAT dropped every answer, and its votes reached nobody (measured). IPv6 privacy addresses do the same.

**Cause.** A socket on every interface sends from the address that the system prefers.

**Fix.** A caller is answered from the address that it called, and all else leaves from the roster's if the host has it.

**Tests.** `a_caller_is_answered_from_the_address_that_it_called_and_others_from_the_rosters`, `a_node_on_every_interface_sends_from_its_roster_address`.
