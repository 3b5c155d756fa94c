# 302. A spare on another chain was believed once it failed over its constants

**Who found it.** A tester who attacked the fix of [291](291-unusable-spare-not-asked.md), which brought it in, on real processes.

**How it showed.** A spare was on another chain, where the same index was live. It began to answer 429 to `config/spec`. The signer logged `RISK OF SLASHING` with no twin, and its keys stayed silent (measured).

**Cause.** A beacon node counted as another chain's only while that was its *last failure*.

**Fix.** It counts as such until its constants have been read again, and are ours.

**Test.** The `test_302_` story in `interop/` fails without the fix. The tester's scripts were lost, so that story is the only rerun of the case.

**Cost.** One that was moved to our chain was not asked until it had once given its constants. That was unsafe, and [310](310-a-watch-goes-by-an-old-word.md) mends it.

**Not covered.** One that has never given its constants may be on our chain, so its "live" is believed. That errs to the safe side.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). A spare that moved to our chain was believed again. One that then refused its constants was not asked, and the key passed beside its twin. See bug [310](310-a-watch-goes-by-an-old-word.md).
