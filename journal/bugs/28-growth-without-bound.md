# 28. Guests' entries and `.damaged` files grew without bound

## Guests' entries

**How it showed.** Strangers proved their address with a hello under another network's fingerprint, sent one frame under the right one, and went. Fifteen seconds after the last had left,
`sealcast_guests` said 150, although there are 32 places (measured). The node and its core kept an entry for each, and gained four a second.

**Cause.** Such a hello opens a return path and gets no welcome. A frame on that path was enough for the node to take the guest in. But the transport said that a guest had left only if it had been welcomed.

**Fix.** The transport tells of every return path that closes. The node already ignored that news for a guest that it had never taken in.

**Test.** `a_guest_that_was_never_welcomed_is_said_to_have_left_since_it_may_have_been_heard`.

**Cost.** None.
