# 282. A spare's slow answer silences a signer that is already voting

**Open** for a spare beacon node, with [no safe fix](no-fix.md#a-spares-slow-answer). Mended for a signer apart's spare node that goes on answering.

**Found by** a tester of the fixes of [bugs 230 to 233](../chain-time.md), which brought it in.

**How it showed.** All clocks were right. A signer was restarted within its slot, and had voted in the next two. Then a spare beacon node came up, and took 4 to 7.5 s over its first answers. The signer cast no vote for the rest of the epoch (2 of 2, measured, 12 s slots).
So it was for a signer apart whose spare node was paused for 3 to 7 s, went on, and was later shut down (4 of 4).

**Cause.** A slow answer leaves room for the signer having started a slot later than it thought. The note of its stop is then of no use, and it waits for the next epoch. A beacon node's bound counts for good. A node's last word stands, and a spare was not asked again while another gave the heads.

**Fix.** A signer apart now asks every node eight times a slot, and at once after a slow answer ([bug 280](280-a-right-spare-is-not-counted.md)), so the loose word is replaced. `a_spares_loose_word_is_replaced_though_no_head_is_wanted` shows that, and the tester's four cases of a signer apart hold (measured). It still stands if it was that node's very last.

**What failed.** We built a signer in which no bound counts for good. It passes this bug's test, and signs for the slot of an earlier life in `a_quick_answer_from_a_slow_clock_does_not_hide_a_late_one_from_a_right_clock`: a bound also falls when the one right beacon node goes silent.
Nor may a loose word be ignored because it fits the start that the signer has gone by. The late answer of the only right clock, in [bug 231](231-a-quick-answer-hides-a-late-one.md), can fit it too. The old bug was a double vote, so its fix stays.

We then built what was left to try, in the feed and the horizon: the signer is given each beacon node's bound apart, and only the last of a run of readings that narrow each other counts for good. One that is forgotten or contradicted stays.
That passes this bug's test, 231's and the 3,000 random lives. But it **votes twice** in `a_spares_slow_first_answer_may_have_been_its_only_true_one`, where the prompt answer comes from a clock that has been put back, or from another beacon node behind the same proxy.
The signer reads exactly the same in both tests, so no rule passes both. It was not landed, and the hop to a signer apart was not built. Nothing is left to try.

**Test.** `known_issue_282_a_spares_slow_first_answer_bars_nothing_once_it_has_answered_promptly`, expected to fail.
