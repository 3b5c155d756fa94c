# 1312. A late vote had only two holders

**Fixed in part.** Found by a model that tested the core. With round trips of 260 ms, both mergers acknowledged a late vote and died. Over 170 of 190 nodes lost it.

**Cause.** From twelve rows on, the source waited for a total to show the vote before it sent copies. By then three more hops did not fit.

**Fix.** The source sends to four gatherers at once whenever that second try would come too late. This replaces a number that went by the network's size.

**Test.** `a_late_vote_outlives_both_mergers_that_acknowledged_it`: 107 lost before, and none now (simulated).

**Cost.** Two more frames for such a vote, and none at the round trips of `larchmont`.

**What failed.** At first the rule held before the deadline too, and under lag. In slots of 2 s a quarter of all votes then went twice as often, beside the owed wave: the scorecard's `day-2s/stalled` rose from 249 misses to 1,688 on one seed. So we left those two cases with two holders. That evidence was [mostly chance](../scorecard-after-small-fixes.md): the row rose as much without the copies. Try them again, on many seeds.

**What is left.** A model that tested the fix lost such votes in just those two cases, on real processes: with a vote at 2,600 ms (2 of 2 runs, and simulated), and in the first case on a crowded machine, where nodes lagged by 60 to 120 ms (7 of 9).
For a vote that waits for the wave at the deadline, the source should ask its mergers again as that wave leaves. `recheck_late` does so, but only under the plan. `known_issue_1312_` shows it.
