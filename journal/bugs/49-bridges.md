# 49. Votes do not cross a bridge, or a one-way cut

**Open.** Figures are of `2a7fa1c`. The fix of [bug 46](46-follower-is-last-holder.md) has since mended the smallest case, of 17 nodes with no delay. With 49 nodes and round trips of 200 ms, most still miss.

**How it shows.** Two sides of a split reach each other only through a few nodes. The promise calls them connected, but each side gets the other's votes late or never.
Of 400 small networks with one to three such nodes, 259 missed, and so did all six cases of `sealcast sim --sweeps third` (simulated). On 14 real nodes, up to 309 timely votes came late (measured).

**Cause.** No rule makes a bridge act. It reaches everyone, so it is not troubled and serves nobody. If it is no merger of the committee, it does not pass on what an answer taught it.
A merger in doubt asks only other mergers. And the two sides' totals overlap in part, so one cannot simply be added to the other.

**Left to try.**
1. The simpler rule: a merger in doubt always asks the roster peer whose digest differed, and a follower that two mergers disagree with follows both.
2. Go-betweens. A troubled node says whom it cannot reach, and one that reaches both sides gathers each side's first-hand votes and offers its totals. A prototype took 259 failures to 6 (simulated), but is not fit to keep.
   It lets any roster node have a batch split, three hostile nodes can crowd out the honest bridge, it sends nothing again after a loss, and it makes a siege four times as dear.

**Tests,** which are expected to fail: `known_issue_49_votes_cross_a_bridge` and `known_issue_49_late_votes_cross_a_bridge`, in `lab/sim/src/known_issues.rs`. A long line of bridges has [no fix](no-fix.md).
