# 45. On the development chain, a clock that was a day ahead stopped the signer for the day

**How it showed.** The machine's clock was a day ahead for 3 s. From then on every vote was refused as older than the record keeps, and a restart did not help.

**Cause.** On that chain the feed is the clock, so the signer believed the leap twice over. It pruned its record up to the far slot, and nothing can be signed for a pruned slot.
And the feed's highest reading barred slots for good (bug 32).

**Fix.** Pruning stops at a gap in time until signatures in 256 slots have followed it. The rule reads only the record, so it holds across restarts, and for a signer apart.
We did not make the feed distrust a leap, since a clock that was behind and is put right leaps too.

**Tests.** `a_day_that_clock_and_feed_leap_over_is_not_lost_when_they_come_back` and `the_record_is_pruned_again_once_a_gap_has_lasted`.

**Cost.** After a first start or a pause, the record holds up to 256 slots in full for a while, where it held 32.

**What is left.** A signer that *starts* while clock and feed are both ahead stays barred until it is restarted. It cannot tell that from a true start followed by a clock and a feed that
fall back, where signing could be slashable (`known_issue_45_a_start_while_clock_and_feed_are_ahead_needs_no_restart`). And votes of a leap that lasts over 256 slots become high-water marks, as in any client.

**Attacked.** A second reader read the rule. It only keeps rows longer, and a row refuses all that conflicts with it, so it opens no conflict. A signer with few keys, whose
votes are over 16 slots apart, sees gaps all the time, and so always holds about 256 slots' rows. The changed test in `tests/blocks.rs` is stricter than before, since it now
checks that the block was pruned.

Another reader narrowed the floor's drop (see bug 32). It now needs the development chain, and that the signer's own clock said the same and has itself gone back. By reading, one risk is left there that
`2a7fa1c` did not have: a signer with a lost disk starts with clock and feed both slow, both are put right, and both then fall back by more than eight slots. That is this bug's own story, seen from inside.
We keep the drop there. In that story every source of time is wrong both at the start and at the moment of signing, and `2a7fa1c` signs in the same wrong time
from its start until the clock is put right. No real chain is affected.
