# 322. A signer that was barred for a day was said to be well

**Found by** a tester of the operator's tools.

**How it showed.** A clock was a day ahead for 2 s, so the signer signed nothing ([bug 45](no-fix.md#a-time-that-was-ahead)). 30 slots later `doctor` passed, no validator was failing, and no alert was raised.

**Cause.** A signer is meant to sit out a little after each start, so every bar was excused, however long.

**Fix.** A bar that ends over 8 slots after the next epoch does has a reason of its own, `barred_for_long`, which says to correct the clock and restart. It counts as a missed duty, fails `doctor`,
and raises `SealcastSignerRefuses`, in a node and in a signer apart. What is signed is the same, and so are the signing API's refusals.

**Test.** `a_bar_that_no_start_explains_is_reported_as_a_failure`. In the tester's script `doctor` now fails, and names the fix.

**Cost.** One more value of a label.

**Attacked.** A tester read the change, and ran the finder's script again: `doctor` failed and named the fix, and the duties counted as missed. The bar of an ordinary start was still `barred`. A signer apart was not tried.
