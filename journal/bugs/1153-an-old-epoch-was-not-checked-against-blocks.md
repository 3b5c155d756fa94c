# 1153. A key was called idle in an epoch before the last, after its beacon nodes had restarted

**Fixed.** Found in random runs beside a made-up chain, whose beacon nodes answer `liveness` for any epoch and forget at a restart. Seven of twelve runs of 90 slots denied an outside key's vote, six of them for such an epoch (measured).

**Cause.** The beacon nodes' "no" was checked against blocks only for the running epoch and the last. A request that is made as an epoch ends is already about an older one.

**Fix.** Older epochs are read as for [a vouch](1140-a-404-passed-for-an-empty-slot.md). Unless all their blocks are read within a slot, the answer is a 503.

**Test.** `test_1153_` in `interop/test_liveness.py`, which fails at `aec1ac97`. Of four of those runs again, none denied a vote of an older epoch, and one showed the case below.

**A vote in no block yet** was denied too, if all beacon nodes had forgotten it. Now, if the node has seen each of them away since a duty's slot began, that key gets a 503 until three blocks have followed the duty, as in the node's own watch (`test_1153_after_an_outage_`).

**Not taken.** Waiting for three blocks always: a client asks as an epoch ends, and would never be answered.

**The node's own start** counts as an outage too, since a beacon node may have restarted meanwhile (`test_1153_nor_after_the_nodes_own_start_`). So for up to three blocks after a start, `liveness` is 503 for the duties just before it.

**What is left.** An outage so short that the node has not seen it. A vote whose block was orphaned before the node restarted. And a vote that every beacon node has forgotten and that three blocks have left out. No call of the Beacon API says how long a node has run.
