# 1150. A stuck beacon node let a false vouch pass, and an incomplete one hid a spare

**Fixed.** Found by a model that read the fix of [bug 1140](1140-a-404-passed-for-an-empty-slot.md). Both cases were then played on a made-up chain.

**Cause.** A head that was earlier than a missing block counted as proof that its slot was empty. And a read that lacked blocks counted as an answer, so no other beacon node was asked.

**Fix.** Only a later block shows that a slot was empty. A read is an answer only if it is whole, or has found a vote of a key that was asked about.

**Not taken.** Reading all beacon nodes and adding up what they hold. A spare that hangs would then keep back a vote that the first has found, and `--allow-unchecked` would let the vouch pass.

**Tests.** The two `test_1150_` in `interop/test_vouches.py`. Both fail at `aec1ac97`.

**Cost.** While the chain has had no block since the epoch after the one that is checked, a true vouch needs `--allow-unchecked`.
