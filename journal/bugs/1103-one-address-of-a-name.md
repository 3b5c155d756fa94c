# 1103. Only the first address of a name was ever used

**Fixed.** Found by a model that tested hosts and networks, on real processes. See [the journal](../hosts-and-lines.md).

**How it showed.** A member whose router offered IPv6 and dropped it was cut off, though the roster said `dns4` and IPv4 worked (measured).

**Cause.** The resolver kept one address, and nothing tested it.

**Fix.** Up to eight are kept. One is proved by a question on the time, and packets go to all while it is in doubt.

**Tests.** `the_first_payload_arrives_whichever_of_a_names_addresses_works_and_later_ones_go_only_there`, `an_address_that_breaks_is_given_up_though_the_node_is_still_heard_from_it`.
