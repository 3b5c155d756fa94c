# 45. On the development chain, a clock that was a day ahead stopped the signer for the day

A restart now ends the bar. **Without one it lasts, and no safe fix is possible.**

**How it showed.** The machine's clock was a day ahead for 3 s. From then on every vote was refused as older than the record keeps, and a restart did not help.

**Cause.** On that chain the feed is the clock, so the signer believed the leap twice over. It pruned its record up to the far slot, and nothing can be signed for a pruned slot.
And the feed's highest reading barred slots for good (bug 32).

**Fix.** Pruning stops at a gap in time until signatures in 256 slots have followed it. The rule reads only the record, so it holds across restarts, and for a signer apart.
We did not make the feed distrust a leap, since a clock that was behind and is put right leaps too.

**Tests.** `a_day_that_clock_and_feed_leap_over_is_not_lost_to_the_next_life` and `the_record_is_pruned_again_once_a_gap_has_lasted`.

**Cost.** After a first start or a pause, the record holds up to 256 slots in full for a while, where it held 32.

**What failed.** For a while the feed's floor also sank again on this chain, when clock and feed came back together, so that no restart was needed. That **votes twice** where `2a7fa1c` does not: clock and feed are a day slow,
the disk is lost, and what looks like a leap is their one true moment. `a_leap_of_clock_and_feed_may_have_been_their_one_true_moment` showed it, so that part is undone. On every chain a report's floor now counts for good.

**What is left.** A signer that has seen clock and feed ahead, at its start or later, is barred until it has run for as long as the error, or is restarted. [It cannot tell](no-fix.md#a-time-that-was-ahead) that from the story above.
The tests are `known_issue_45_a_leap_of_clock_and_feed_needs_no_restart` and `known_issue_45_a_start_while_clock_and_feed_are_ahead_needs_no_restart`. The audit's
`a_chain_that_was_ahead_costs_a_restart` demands votes only after the restart. And votes of a leap that lasts over 256 slots become high-water marks, as in any client.

**Attacked.** A second reader read the rule. It only keeps rows longer, and a row refuses all that conflicts with it, so it opens no conflict. A signer with few keys, whose
votes are over 16 slots apart, sees gaps all the time, and so always holds about 256 slots' rows. The changed test in `tests/blocks.rs` is stricter than before, since it now
checks that the block was pruned.

Another reader found, by reading, the risk that is told under "What failed".

**Attacked again.** After a tester's leap of a day and a restart, both kinds of signer had all their votes within 7 slots (measured).
