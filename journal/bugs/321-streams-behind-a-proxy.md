# 321. Behind a plain nginx, a signer apart never voted, and head events came slots late

**Found by** a tester of clients, who put nginx in front of a node as the guides suggest.

**Cause.** nginx holds a reply back until its buffer is full, unless that says `X-Accel-Buffering: no`. A signer apart opens a stream before it votes.

**Fix.** Every event stream has that header, the node's own and those that it relays. The guide says what a proxy must do.

**Test.** `every_stream_tells_a_proxy_not_to_hold_it_back`, which does not try a relayed one. Behind nginx 1.22 the signer now votes in 9 of 9 slots, and each head comes in its slot (measured).

**Cost.** None. A proxy that ignores the header must still be told not to buffer.

**Attacked.** A tester read the change, and ran the finder's script again behind nginx: the signer voted in 9 of 9 slots, and each head came in its slot. The relayed stream was only read.
