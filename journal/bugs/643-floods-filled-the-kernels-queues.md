# 643. One address could fill a node's queues of datagrams and connections

**Found by** a model that read `SECURITY.md` against the promises, and then shown on a real node with one core. Each figure is measured, in one run of 10 s on a busy machine.

| flood from one address | before | after |
| --- | --- | --- |
| connections | the API's thread took 90% of the core, and the one vote on a new connection took 11.4 s | 1%, and 7 ms at worst |
| hellos | the network thread took 87%, and a slot's last vote was counted at 194 to 585 ms | 5%, and 110 to 141 ms, as with no flood |

**Cause.** Whatever came was read or accepted. Reading less is no fix, since honest packets wait in the same queue.

**Fix.** A socket that wastes more than its allowance gets a classic BPF filter, which drops the sources that flood. It never drops an address of the roster, of a member or named guest, or one that has shown the token.
Connections from `127.0.0.1`, `::1` and private addresses are not filtered either, since a proxy there may carry a signer's too.

**Tests.** `a_flood_of_datagrams_is_not_read` and `a_flood_of_connections_is_not_accepted`, which failed before, and `only_the_sources_of_a_flood_are_shut_out_and_only_until_it_has_ended`.

**Cost.** A newcomer behind a flooder's NAT is shut out with it. So is one whose address an attacker forges in 1,024 datagrams a second, within a flood of 10,000, unless it is a named guest.

**Not built.** Reading on another thread would take as much CPU, and one fast sender could still fill the queue.

**Left.** [Floods from many addresses](641-strangers-outside-their-share.md).
