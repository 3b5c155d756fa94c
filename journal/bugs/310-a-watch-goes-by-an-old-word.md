# 310. A watch passed over a beacon node by what it had said long before

**Who found it.** A tester who attacked the fixes of [300](300-blind-beside-an-unusable-beacon-node.md), [301](301-a-refusal-is-not-ignorance.md) and [302](302-a-foreign-spare-is-believed.md), on real processes.

**How it showed.** A spare said that it was syncing. Then it was synced and alone heard the twin, but hung or refused every question for nine slots. The key passed and signed, **which risks slashing** (6 of 6, measured).
So it did beside a spare that had come from another chain to ours, and refused only its constants.

**Cause.** "Syncing" and "on another chain" were its last answers, however old, and excused any later failure.

**Fix.** It is passed over only by what it says now. After a failure it is asked whether it is syncing, and one that was on another chain is first asked for its genesis. No answer is a doubt, and the watch waits.

**Tests.** The two `test_310_` stories in `interop/` fail without the fix. In the tester's five cases the twin is now found (measured).

**Cost.** One more request in those cases. No watched key passes while a spare that was syncing, or on another chain, hangs or refuses everything. One with our genesis and other constants is believed if it calls a key live.

**Attacked.** A tester read the change, and reran three of the finder's cases (a spare that hung after syncing, a second node's only beacon node that then refused, and a spare that came from another chain). The twin was found in each.
