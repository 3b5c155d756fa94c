# 1105. The log and `doctor` blamed the firewall or the clock

**Fixed.** Found by a model that tested hosts and networks, on real processes. See [the journal](../hosts-and-lines.md).

**How it showed.** With no name resolving, no route or the wrong family in `listen`, the node said to check the firewall. On a full line, `doctor` called a right clock 1.4 to 1.9 s ahead (measured).

**Cause.** Failed lookups and the errors of sending were discarded. A packet's age was all put down to the clock.

**Fix.** Each is named once a slot, and in `doctor`. An age of over 250 ms counts against the clock only as far as the peers' answers on the time bear it out.

**Tests.** `a_name_that_does_not_resolve_is_named`, `a_family_that_listen_leaves_out_is_named`, `a_queue_in_either_direction_is_taken_neither_for_a_wrong_clock_nor_for_a_firewall`.
