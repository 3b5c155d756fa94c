# 1100. A small MTU lost votes, and `doctor` passed

**Fixed.** Found by a model that tested hosts and networks, on real processes. See [the journal](../hosts-and-lines.md).

**How it showed.** Behind an MTU of 1,200 with ICMP or fragments filtered, a node held as few as 719 of 2,048 votes, and shunned its honest peers (measured).

**Cause.** Datagrams have up to 1,232 bytes, Linux set "don't fragment", and nothing ever sent smaller ones.

**Fix.** That bit is left unset. Probes find a path that still loses large datagrams, both ends then send slices of 508 bytes, and `doctor` warns.

**Tests.** `routers_may_fragment_what_is_sent`, `large_payloads_pass_a_small_mtu_in_either_direction_and_only_its_owner_blames_its_line`, `votes_pass_a_small_mtu_and_the_doctor_names_it`.
