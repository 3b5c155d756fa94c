# 61. Votes of an attacker's validators miss, although those signed nothing in conflict

**Open.** Figures are simulated, with the core of `2a7fa1c`.

**Found by** narrowing the checker's excuse for dishonest validators to what the promise says.

**How it shows.** The promise excuses a dishonest validator's votes. The checker excused every key of a node that had ever attacked, which hid this. It now excuses a key only in a duty in which honest nodes
have had its votes for two values, its seals for two batchers, or two memberships that it signed. Then about 1 small random network in 100 misses, and `box-128-attacks` has about 10,000 misses, nearly all under `overlap`.
It costs validators whose operator is hostile, or has been broken into, their votes. It also leaves honest nodes with different aggregates.

**Causes.** Two were traced, and there may be more.
- An attacker gives a valid batch to one honest node that is no merger of it. In seed 417 that is a builder, which never checks it or sends it on. Repair counts on a source that sends its votes again, and this source does not.
- A batcher signs two memberships, and an honest node gets both (seed 1860). It keeps the second as evidence, and the members that are only in that one are never counted. The checker finds that what the connected nodes had would have been enough to cut it free.

**Left to try.** Check and carry any valid single or batch that holds an unseen vote, whoever sent it, within the sender's quota. Cut a shelved batch with pieces from other nodes, and subtract one shelved sum from another, as [bug 52](52-overlaps-cut-by-the-wrong-node.md) needs too.

**In the checker,** such a miss breaks `delivered_from_attackers` and fails the run. The tests of other things let that clause pass while this bug is open (`Clause::KNOWN_ISSUES`), and still demand every vote that they did before.
A vote that an attacker casts earlier than its ballot plans, or for another value, is still not judged at the deadline.

**Tests,** which are expected to fail: `known_issue_61_an_attackers_honest_validators_are_delivered` and `known_issue_61_they_are_delivered_to_128_nodes_under_siege`, in `lab/sim/src/known_issues.rs`.
