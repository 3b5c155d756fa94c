# 676. A first beacon node that missed a fork's postponement costs 16 slots

**Open.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it shows.** It has the old date, and gets no block from then on. 15 slots' votes and 16 blocks were lost beside a good spare (measured).

**Cause.** Blocks decide at once only between a schedule that has a fork and one that lacks it. Between two dates, [the first node is left](561-first-missed-an-upgrade.md) only when it is 16 slots behind.

**Left to try.** Let [bug 670](670-forks-first-slot.md)'s contest cover any two schedules, from the slot at which they part. No fix was tried, for want of time.

**Test,** which is expected to fail: `test_known_issue_676_`.
