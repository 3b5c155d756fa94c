# 971. A post was dropped as its idle connection was closed

**No fix.** Found by a model that tested the core network on real processes.

**How it showed.** A client posted 126.2 s after its connection's last request, while the node was paused for 0.9 s. It got a reset, and the key was then called idle, four times of four.

**Cause (inferred).** On waking, the connection's idle timer fires before its socket is read.

**Why it stays.** A request can cross any closing of an idle connection, on the wire if not in the socket, and connections must be bounded. The node confirms nothing and never sees the vote.
The client is told so by the reset, and one that posts again loses nothing. One more look at the socket would only narrow that. We did not build it, and no test shows this.
