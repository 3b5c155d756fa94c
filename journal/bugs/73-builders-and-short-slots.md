# 73. In a short slot a builder gets the votes too late

**Found by** a tester of the core, on real processes. It came with the fix of [bug 48](48-builder-is-last-holder.md).

**How it showed.** With slots under 800 ms, or of 1 s with round trips of 150 ms, a builder had no vote at the deadline, in every slot (measured).

**Cause.** No guest was answered until 265 ms after one-third slot, which is the most that a clock may be off. In such a slot that is the deadline, or nearly.

**Fix.** The wait ends 260 ms before the deadline at the latest, which is half the longest round trip and a slack. It is never under 15 ms.

**Test.** `a_builder_has_the_votes_by_the_deadline_of_a_short_slot`.

**Cost.** In slots under 1.6 s, a merger whose clock is further ahead than the wait can again make a builder the last holder of a sum, if all who hold it on the roster then die. Such a slot has no room for both.

**Attacked.** A new tester reran the first script, which passed with slots of 750 ms and 350 ms, and of 1 s at 150 ms (measured). It tried nothing else.
