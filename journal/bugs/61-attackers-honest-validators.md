# 61. Votes of an attacker's validators miss, although those signed nothing in conflict

**Open, and it has beaten an attempt.** Figures are simulated, with the core of `2a7fa1c`.

**Found by** narrowing the checker's excuse for dishonest validators to what the promise says.

**How it shows.** The promise excuses a dishonest validator's votes. The checker excused every key of a node that had ever attacked, which hid this. It now excuses a key only in a duty in which honest nodes
have had its votes for two values, its seals for two batchers, or two memberships that it signed. Then about 1 small random network in 100 misses, and `box-128-attacks` has about 10,000 misses, nearly all under `overlap`.
It costs validators whose operator is hostile, or has been broken into, their votes. It also leaves honest nodes with different aggregates.

**Causes.** Two were traced, and there may be more.
- An attacker gives a valid batch to one honest node that is no merger of it. In seed 417 that is a builder, which never checks it or sends it on. Repair counts on a source that sends its votes again, and this source does not.
- A batcher signs two memberships, and an honest node gets both (seed 1860). It keeps the second as evidence, and the members that are only in that one are never counted. The checker finds that what the connected nodes had would have been enough to cut it free.

**What failed.** We built the general remedy. A merger checked up to 48 sums a duty that cut across its pieces, solved for the pieces' parts by elimination, and cut them along those. The quotas for such sums were raised to 32 a sender.
Of 13 random networks that break this clause, 11 still did, and so did all 8 seeds of the test's case, which took a tenth more CPU. We did not keep it. We infer that the batches which would free a vote lie at several nodes, each of which sees too few.
Joining two sums that fit together ([bug 52](52-overlaps-cut-by-the-wrong-node.md)) is kept, and does not help here, since all of an attacker's batches hold their batcher.

Under a censor, the audit of [bug 60](60-censoring-fifth.md) has since cut such misses from 880 to 46, at 250 nodes. It does not help against overlapping batches.

**The plain part is mended** by bugs [628](628-an-original-given-to-one-node.md), [723](723-a-sum-that-one-follower-had.md) and [725](725-a-batch-with-a-counted-vote.md). Of the 6,812 such misses that are left on one seed of `box-128-day-attacks`, 6,458 are in its two slots of hostile overlaps, 318 under `harvest` and 36 under `forge`.

**They did not triple after `1eafe69`** (K76). A miss is filed here only if the node lacks no honest operator's vote, and on real processes that release lacked some in 54% to 71% of all samples. That hid as many of these.
In one simulated slot of overlaps, where next to no other vote misses, `1eafe69` has 4,384 to 4,958, and `a812170d` 4,375 to 4,934 (two seeds, each with a quarter of a core and with two cores).

**No fix is complete.** The checker owes a vote if any combination of all the sums that connected nodes were sent holds it once, and holds no counted vote. An attacker can make that an exact cover problem, which is NP-hard: the counted piece is the set to be covered,
and each batch is a subset with one vote of its own. Bringing the batches together would also have honest mergers check an attacker's seals at length, while owed votes wait.

**In the checker,** such a miss breaks `delivered_from_attackers` and fails the run. The tests of other things let that clause pass while this bug is open (`Clause::KNOWN_ISSUES`), and still demand every vote that they did before.
A vote that an attacker casts earlier than its ballot plans, or for another value, is still not judged at the deadline.

**Tests,** which are expected to fail: `known_issue_61_an_attackers_honest_validators_are_delivered` and `known_issue_61_they_are_delivered_to_128_nodes_under_siege`, in `lab/sim/src/known_issues.rs`.
