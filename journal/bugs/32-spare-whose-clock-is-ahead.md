# 32. A spare whose clock was ahead stopped all votes

The bar after a `Date` that was far ahead is still open, and **[no fix for it is safe](no-fix.md#a-time-that-was-ahead).**

**How it showed.** The followed beacon node's clock and ours were right, and health was 200. With a spare's `Date` a slot and a half ahead, every vote was refused from the
next epoch on: "its source is ahead of the chain's". With that `Date` an hour ahead for two seconds, the signer was barred for an hour.

**Cause.** The feed's present slot is that of the latest of all clocks, since a slow clock must never reopen a slot that was signed. The signer took the highest source
from the values of that slot, and a slot that has not come has none. And the signer kept the highest floor that the feed had ever implied.

**Fix.** The latest clock still raises the floor. The source now comes from the signer's own slot when the feed's has no values, and a signer apart takes it from the value
that it is given. The source is only a ceiling, which is also capped by the vote's own epoch, so this opens nothing that was barred.
Every report's floor counts for good, as it did.

**What failed.** Letting the floor drop when the feed comes back votes twice, in all three forms that we tried: a slow clock, an empty disk, a true report and then a stale one are enough. Letting other clocks outvote
a `Date` is no better, since a node and its beacon node often share one slow clock, and the one true clock would lose.

**Tests.** `test_32_a_spare_whose_clock_is_ahead_stops_neither_kind_of_signer` in `interop/test_faulty_beacon_nodes.py`, and `a_true_first_report_bars_for_good` in the signer.

**Cost.** None.

**Still open.** A clock that is ahead in any report bars the signer until its start plus that error, or until it is restarted. The signer cannot tell this from the case in which
that clock is the only right one, its disk is old, and it has already signed the slots in between. One of the two cases must lose, and we chose the one that costs votes and not
the stake. `test_known_issue_32_a_signer_that_starts_beside_a_spare_an_hour_ahead_votes` and `known_issue_32_one_report_from_a_clock_that_is_ahead_costs_a_few_slots` show it.
The audit's `a_spare_whose_clock_is_ahead_costs_no_vote` fails for the same reason while its spare is an hour ahead, and holds for small errors.

We also built the narrowest outvoting that we could think of: to disregard a spare's `Date` that is epochs past its own head, while that head keeps step with our clock.
It votes twice in `a_spares_date_that_is_an_hour_ahead_of_all_else_may_be_the_true_time`, which runs the real feed and signer. So it was not taken, and that test stays.

**Attacked.** (The signer's horizon.) A second reader got a **double vote** out of the fix. The floor was capped at eight slots past what the feed's latest report implied, and
a report that is only repeated implies an earlier start with every slot that passes. So with a slow clock, an empty disk, a stale first report and then a true one, a feed that
stood still wore the floor away, and a deletion's history sank with it. The old code was safe there. A feed now takes back only as many slots as it really goes back
(`a_feed_that_stands_still_has_not_gone_back_on_its_report`). Both first reproductions still hold on real processes.

Another second reader read every way by which a source reaches either signer, looking for a double or a surround vote. The source is only ever a ceiling, capped by the
vote's own epoch. Nothing was found there, and no new run was made.

A third reader got a **double vote** out of that mend too. The signer's clock is 15 slots slow, its disk is empty, the first report shares the slow clock, and the second is true.
Then the feed falls back, as it does when the one beacon node with a right clock stops answering; or it alternates between two slots; or it stands, leaps and returns. Each took the floor
away, on all three kinds of chain, where `2a7fa1c` never lowers it. So on a real chain the drop is undone, and a `Date` that was an hour ahead for two seconds again costs an hour or a restart.
The test is `a_true_report_bars_for_good_whatever_the_feed_says_next`. The development chain kept the drop for a while, for [bug 45](45-clock-a-day-ahead.md), and has lost it for the same reason.
