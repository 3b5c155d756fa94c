# 1290. Six unread replies ended a node

**Fixed.** Found by a model that tested the limits, on real processes. [callers-memory](../callers-memory.md) has the design.

**How it showed.** A reader with no token asked a node on loopback for the duties of 400,000 validators, and did not read the reply. Each such connection held 104 MB, and under a cap of 1 GiB the sixth ended the node.
One post of 6,000 batches that span homes took 823 MB. A client that opened 900 connections before it wrote lost up to 388 of its posts.

**Cause.** Only strangers off loopback had a room for replies, and every reply was made whole. The same mistake was in other places:

- A failure listed all of its batch's members, and so did the note to the watches.
- Decoded queries, lists of ids and answers on liveness, each up to a hundred times the size of its request, were held while the request waited.
- A relayed reply was read ahead for 32 MB, however many there were.
- The Keymanager API read 256 MiB on each of 512 connections, and the signing API decoded 24 MiB of any JSON. Both kept any number of unread lists of keys.
- A connection that had sent nothing yet counted as a stranger's.

**Fix.** Long lists are made as they are read. Every kind of caller has a room for replies, on any address and in the signer's APIs. The others each got a bound, and silent connections from where writers come wait apart.

**Cost.** A list of over 128 KiB is encoded twice, the first time for its length: 1 s for all 400,000 duties (measured, on a crowded machine). A long list of failures has no `Content-Length`.
While a room is full, a client that has read nothing for 2 s is cut off. A request with over 16 KiB of address and headers ends its connection, and beyond 64 at once gets a 503.

**Tests.** `memory.rs` in the operator's tests, and those of `room.rs` and `listing.rs`. The bounds of the relay and of the signer's APIs have none of their own.
