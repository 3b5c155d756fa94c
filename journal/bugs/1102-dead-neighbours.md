# 1102. Dead neighbours filled the send buffer

**Fixed.** Found by a model that tested hosts and networks, on real processes. See [the journal](../hosts-and-lines.md).

**How it showed.** With 20 roster nodes of the same subnet switched off, 4 to 6 of 8 slots were late (measured).

**Cause.** Datagrams that wait for ARP count against their socket's send buffer, which is small unless `net.core.wmem_max` has been raised.

**Fix.** When it is full, spare sockets on the same port make up for what was not granted.

**Tests.** `neighbours_that_are_switched_off_hold_up_nothing_and_the_port_stays_ours_alone`.
