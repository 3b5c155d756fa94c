# A change of roster left a named node with no address

Found by models that read the transport. Shown by tests of the crate, and not on running nodes.

**How it showed.** When an entry changed from an IP address to a name, nothing was sent to its node until the name resolved.
And each change of names began all lookups again in the roster's order, so a new name could wait behind 512 silent ones.

**Cause.** `Socket::set_roster` remembered only addresses that a lookup had given, and told the new resolver nothing of the old one's results.

**Fix.** An entry that becomes a name with the same port keeps its address until the name resolves. New names are looked up first, then those with an address, and last those that never had one.

**Tests.** `a_node_whose_address_becomes_a_name_keeps_it_until_that_resolves_unless_its_port_changes` and `after_a_change_of_roster_neither_a_new_name_nor_a_good_one_waits_for_the_silent`.

**Cost.** If one change gives a node a name and moves it to another node's machine and port, under the port number that it had, that other node may free the port a slot later.

**At a start** nothing was known of any name, so 512 silent ones held up the rest, and a node that restarted while its own name server was down reached nobody.
Now the file `addresses` in the data folder keeps what names have resolved to. Those addresses are used at once, and looked up first. Among the others, domains take turns.
Tests: `a_name_has_its_address_from_before_a_restart_until_it_resolves` and `at_a_start_a_good_name_waits_neither_for_silent_domains_nor_if_it_is_recalled_for_any_names`. A peer that moved meanwhile is sent to its old address until its lookup ends.

**Left.** At a node's first start, over 512 silent domains still hold up a good name: `known_issue_640_at_a_first_start_no_number_of_silent_domains_holds_up_a_good_name`.
Nothing tells such names apart before they are tried, so any bound on lookups leaves some such number. 
**What was tried.** We [lifted the bound](../../experiments/wider-bounds/README.md), so that each name may have a thread. That passed the test, and behind 2,500 silent names a good one was found after 4.5 s.
But the process then had 2,503 threads, as many open files, and 65 MB of memory and page tables, which is half of a node's ceiling before its validators (measured). With a limit of 1,024 files it used up nearly all, which the API needs too, and took 21 s.
Any outage of the node's own name server at a start would cost as much, so the old bug is the lesser. A resolver that needs no threads would not go by the system's settings for names.
