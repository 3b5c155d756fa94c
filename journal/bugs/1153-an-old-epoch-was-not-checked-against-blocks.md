# 1153. A key was called idle in an epoch before the last, after its beacon nodes had restarted

**Fixed.** Found in random runs beside a made-up chain, whose beacon nodes answer `liveness` for any epoch and forget at a restart. Seven of twelve runs of 90 slots denied an outside key's vote, six of them for such an epoch (measured).

**Cause.** The beacon nodes' "no" was checked against blocks only for the running epoch and the last. A request that is made as an epoch ends is already about an older one.

**Fix.** Older epochs are read as for [a vouch](1140-a-404-passed-for-an-empty-slot.md). Unless all their blocks are read within a slot, the answer is a 503.

**Test.** `test_1153_` in `interop/test_liveness.py`, which fails at `aec1ac97`. Of four of those runs again, none denied a vote of an older epoch, and one showed the case below.

**What is left.** A vote that is in no block yet, and that all beacon nodes have forgotten in a restart, is denied, as they would deny it themselves. The node's own watch waits for three blocks, and is not misled.
