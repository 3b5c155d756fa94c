# A change of roster left a named node with no address

Found by models that read the transport. Shown by tests of the crate, and not on running nodes.

**How it showed.** When an entry changed from an IP address to a name, nothing was sent to its node until the name resolved.
And each change of names began all lookups again in the roster's order, so a new name could wait behind 512 silent ones.

**Cause.** `Socket::set_roster` remembered only addresses that a lookup had given, and told the new resolver nothing of the old one's results.

**Fix.** An entry that becomes a name with the same port keeps its address until the name resolves. New names are looked up first, then those with an address, and last those that never had one.

**Tests.** `a_node_whose_address_becomes_a_name_keeps_it_until_that_resolves_unless_its_port_changes` and `after_a_change_of_roster_neither_a_new_name_nor_a_good_one_waits_for_the_silent`.

**Cost.** If one change gives a node a name and moves it to another node's machine and port, under the port number that it had, that other node may free the port a slot later.

**Left.** At a start nothing is known of any name, and no address outlives a restart: `known_issue_640_at_a_start_no_number_of_silent_names_holds_up_a_good_one`.
