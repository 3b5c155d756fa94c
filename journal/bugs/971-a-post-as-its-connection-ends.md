# 971. A post was dropped as its idle connection was closed

**Fixed in part.** Found by a model that tested the core network on real processes.

**How it showed.** A client posted 126.2 s after its connection's last request, while the node was paused for 0.9 s. It got a reset, and the key was then called idle, four times of four.

**Cause (inferred).** On waking, the connection's idle timer fires before its socket is read.

**Fix.** Once a connection's time is up, it gets 50 ms more, in which its socket is read. `what_has_come_during_a_pause_is_seen_before_the_time_is_up` tests that timer. The case itself was not played again.

**What stays.** A request that is on the wire can cross any closing of an idle connection, and connections must be bounded. The node confirms nothing and never sees the vote.
The client is told so by the reset, and one that posts again loses nothing.
