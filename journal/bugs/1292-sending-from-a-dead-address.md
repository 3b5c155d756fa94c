# 1292. A roster node kept sending from an address that no longer worked

**Fixed.** Found by a model that tested the transport, on real processes. It came with the fix of [1101](1101-source-address.md).

**How it showed.** After a new IPv6 prefix, or a turn to a second line, the node heard nobody for good (7 of 7 runs). Its host had kept the old address.

**Cause.** The roster's address was forced as the source until the system refused it, which it never does with an address that is still configured. Peers saw the listed source, and sent no *moved*.

**Fix.** Where the system would take another source, four roster nodes are asked the time from the roster's address twice a second, and from the system's too once one is silent. The system's is used while more of them answer only there than only at the roster's.
That covers a floating address that has moved, a default route through a VPN, a public address on `lo`, and a name's first address.

**Turned down.** Forcing the source only for callers would cut off a host whose peers let in only the roster's addresses. Going by silence alone cannot tell a dead address from dead peers, and a neighbour on the same link still reaches the old address.

**Cost.** A host with a second address sends 8 small questions a second, and 16 while it has left the roster's. The change takes 1 to 1.5 s (calculated), where `622ec361` lost nothing.

**Tests.** `a_node_leaves_a_listed_address_that_its_host_keeps_and_its_peer_cannot_reach`, and those of `socket/panel.rs`.
