# 24. Idle connections locked out a signer, used up its files, and denied builders

**How it showed.** In three ways, each measured on real processes.
- 200 idle connections a second from 1,000 addresses kept a signer with the token, 60 ms away, from its node: 17 slots of 17 had no vote.
- 1,100 idle connections to a signer's metrics port took all its 1,024 files, and it never reached its node again.
- One reply of nearly 16 MiB that was never read gave every builder without a token a 503, for good. 64 idle streams likewise kept `aggregate` events even from a builder with the token.

**Cause.** A connection is a stranger's until its first request. The node turned out the address that had the most such connections, and that was the signer, which opens several at once.
The signer's three listeners had no limit and no timeout, and it did not raise its limit on files. Room for replies and streams went first come, first served, and was never taken back.

**Fix.** All four listeners now share [one accept loop](../../crates/https/src/server.rs), with separate places for strangers and for trusted connections. Its [order of turning out](../../crates/https/src/connections.rs)
overlooks an address's first 16 connections, spares addresses that have shown the token, and counts IPv6 by /64. A trusted connection is never turned out. Beyond their places they are told
`Connection: close` with their reply, so a client with a connection for each key loses no request. The signer raises its limit on files.

Streams and room for replies are [taken back](../../crates/https/src/room.rs) only when a newcomer needs them, from a reader that has stalled or holds more. We chose that over a timeout on writes, which a reader
evades by taking a byte now and then, and which would cut off an honest builder that pauses. Token holders have their own streams for every topic.

**Tests.** `idle_connections_to_a_signers_three_ports_leave_it_files_to_vote_and_answer_with`, `a_large_reply_that_is_never_read_denies_other_readers_nothing`,
`strangers_who_take_every_stream_and_all_room_for_bodies_take_none_of_a_token_holders`, `one_address_keeps_only_the_streams_that_nobody_else_wants`, and
`a_flood_from_many_addresses_spares_newcomers_streams_and_an_address_that_had_the_token` with its neighbours.

**Cost.** A node may hold 1,536 connections in place of 512, and fewer than before if it may open under 4,096 files. A signer's ports close a connection that has been idle for two minutes.
When the room is full, an honest stranger's large download can be cut off for a smaller one. What a flood can still do is in [SECURITY.md](../../SECURITY.md#known-weak-spots).

## The pools

We went once through all that a stranger, one peer or a spare can use up, outside the protocol's core.

| pool | who can fill it | why owed work does not wait for it |
| --- | --- | --- |
| a listener's connections | anyone | trusted ones have their own places |
| the process's files | anyone | each listener's strangers get an eighth at most |
| the turn for slow answers, room for bodies, event streams | any reader | writers have their own of each ([18](18-one-dear-request.md)) |
| room for unread replies, and the share of time and uplink | readers off loopback | only strangers use them |
| the runtime's blocking threads | readers | strangers hold one of ten, and name lookups none ([21](21-silent-name-servers.md)) |
| the thread that serves HTTP | anyone | strangers' requests begin one by one, and so are connections accepted. **TLS handshakes are not paced, and the kernel's queue of new connections is shared** |
| the queue of 4,096 requests to the core | readers | strangers have one at a time for each connection, and off loopback one in all beside their streams |
| connections to beacon nodes | writers only | strangers' requests are never relayed |
| a beacon node's replies | a spare | each has its own client and 64 MiB at most for a reply |
| name lookups | a spare, or a roster node's name server | each name holds one thread of its own |
| guests' places and entries | strangers | the roster and named guests need no place, and every entry goes with its path ([28](28-growth-without-bound.md)) |
| datagrams taken and sent, challenges, key agreements | strangers, or one peer | each peer has its own quota, and strangers' datagrams leave last |
| parts of split payloads | strangers, or one peer | each holds 128 at most, and all strangers 4,096 of 16,384 |
| the socket's receive buffer | anyone | **it is shared:** a flood that fills the downlink is not defended against |

**Attacked.** Four stalled uploads from one address still gave every other stranger's POST a 503. Room for bodies is now taken back from an address that holds more, as
that for replies is, but never from a writer (`one_address_that_takes_all_room_for_bodies_denies_another_none`). The close after two idle minutes was only read: a request must cross it within
one round trip to be lost. Of the two changed tests, `a_flood_turns_out_only_its_own_oldest` loses one connection fewer because the signer's no longer takes a stranger's place, and is as exact as before.
The replacement of `when_all_are_trusted_a_newcomer_waits` checks the same wait at the new limit, and also that no trusted connection is closed.
