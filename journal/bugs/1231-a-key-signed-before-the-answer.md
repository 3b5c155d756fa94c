# 1231. A key signed before the answer about the epoch that it had sat out

**Who found it.** It was a known issue, left by [bug 501](501-the-watch-went-by-the-clock-alone.md).

**How it showed.** A second signer began in the epoch between a key's passing and its first duty. That duty could come before the node's answer, and then both signed.

**Cause.** Only the watch knew which keys had passed, and it could only take them away afterwards. A node that could not see the epoch counted as one that had seen nothing.

**Fix.** The signer keeps those keys, and refuses their votes and blocks as `watching` until the epoch before has a quiet answer. It tries the vote again within its slot, and a client's request waits as for a slot that has not come.
A key that was refused waits only for that answer, and not for the next. Otherwise answers that always take over a slot would keep it silent for good where an epoch has one slot.

**Tests.** `a_key_that_has_passed_waits_for_the_answer_...` and the two after it, in `crates/signer/tests/shared/watch.rs`.

**Cost.** A first vote in an epoch's first slot leaves up to a third of a slot late, plus the node's answer (measured: 0.32 and 0.39 slot). If the answer takes longer than the duty's slot, that vote is lost.
Beside a beacon chain the answer needs up to three blocks, so keys whose first duty comes before those lose one more vote (measured: those of an epoch's first two slots).

**What no watch can see.** A second signer that begins in the very epoch of the first duty.
