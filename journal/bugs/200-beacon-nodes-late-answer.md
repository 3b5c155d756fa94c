# 200. A beacon node's true answer that came late bore out a slow clock

**Found by** a tester who attacked the fix of [bug 150](150-first-report-read-late.md).

**How it showed.** With 12 s slots, a node voted, was killed, and started on an empty disk with its clock 3.5 s slow. Its beacon node's first answer took 2.7 s. All 8 keys then voted again in that slot, in 6 of 6 runs, and in 2 of 2
with a signer apart (measured). That is slashable.

**Cause.** An answer within a quarter slot counts as prompt. Its range was widened by the delay, and our clock was believed anywhere in it. So the feed named a slot that was over, with no doubt.

**Fix.** While every prompt reading is over 250 ms wider than its own grain, the feed passes on its later end too. That counts for the signer's floor, and not for its ceiling.

**Test.** `a_prompt_answer_that_took_a_while_does_not_bear_out_a_slow_clock`. In the tester's two scripts nobody votes twice, in 15 of 15 cases (measured).

**Cost.** None if any beacon node answers within 250 ms. Until readings have narrowed each other, the feed is unsure near a slot's end, and a signer that starts then may sit out one more slot, which can cross an epoch's start.

**Attacked.** A second reader found three more of the kind, bugs [230](230-a-slow-clock-inside-a-reading.md) to 232. [chain-time](../chain-time.md) has the rule that covers them all.

**Attacked again.** A tester restarted a node on an empty disk, with its clock and one beacon node's 5 s slow, beside a synced spare that was right. It signed nothing twice, and nor did a signer apart whose quicker node was the right one (2 of 2 each, measured). The first scripts, and a slow clock with no `Date`, were not run again.
