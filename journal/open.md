# What is still missed, weak or unmeasured

The figures are in [docs/performance.md](../docs/performance.md).

## Missed

Each of these loses votes, delays them or gives a wrong answer, and they come before any speed work. They are the [known issues](../docs/known-issues.md), which name the tests that are expected to fail.

- **[Bridges and one-way cuts](bugs/49-bridges.md)** (49), now and then, more with two bridges in a row, and most where batches overlap.
- **[Overlapping batches](bugs/52-overlaps-cut-by-the-wrong-node.md)** (52) of equivocators, beyond a one-way cut.
- **[Builders](bugs/54-builders-carry-nothing.md)** (54) that are cut off together before they have met, or with thousands of votes, or that reach only another builder. One that is the only bridge fails now and then in a small network, where [its links can run out of answers](bugs/348-a-builders-links-run-out-of-answers.md) (348), and always in a large one.
- **[Many builders that no node has named](bugs/72-builders-starve-each-other.md)** (72), with many heads or late votes. Left to trace: why the transport still drops some of what is paced.
- **[Late votes](bugs/55-late-votes.md)** (55), rarely even with no fault, and often on thin links with skewed clocks. While a large network mends a fault they wait for the deadline, and if most clocks are ahead then too, some of them are owed.
- **[Crashes, splits and a realistic day at full size](bugs/57-full-size-under-faults.md)** (57).
- **[128 nodes under faults and attacks or on thin links, and some small random networks](bugs/59-slow-repair.md)** (59).
- **[What 125 real machines showed](full-size.md#why-they-missed):** a clock that has just been set makes owed votes late, a stalled source finds a gatherer too late, a small side with no merger of a column misses, and a builder passes its ceiling in a split. None is a case of the scorecard yet.
- **[A censoring fifth](bugs/60-censoring-fifth.md)** (60). `outbid`, `wave` and `turns` won on older code, and were not run again ([attacks](attacking-the-core.md)).
- **[An attacker's validators that signed nothing in conflict](bugs/61-attackers-honest-validators.md)** (61).
- **[The slot of a reorg](bugs/30-bans-after-a-reorg.md)** (30), at a node that has counted a vote under the old committees. That is a [limit](across-a-restart.md#the-limits).
- **[A lone beacon node that is very slow with duties](bugs/155-signer-apart-waits-for-duties.md)** (155) stops all votes, and [a stuck one's value](bugs/365-a-last-resort-as-the-chain-justifies.md) keeps out a client's right vote that is asked for after 0.6 of the slot (365).
- **[`ready`](bugs/10-readiness.md) among liars or as a split heals** (10), what a watch cannot see, and what a cut-off node serves, are [limits](../docs/limits.md).
- **[A clock and a chain that are behind alike](peers-time.md#what-cannot-be-mended)** can make a signer with no record **vote twice**, if its peers or its operator bear them out, or it is the whole roster.
- **Signers that are barred** by [a wrong clock](bugs/32-spare-whose-clock-is-ahead.md) (32, 45), for which [no fix is safe](bugs/no-fix.md#a-time-that-was-ahead).
- **[A spare's slow answer](bugs/282-a-spares-slow-answer.md)** (282) can cost a signer that has just restarted the rest of its epoch. [No fix is safe](bugs/no-fix.md#a-spares-slow-answer).
- **[Votes through a stranger whose proofs do not arrive](bugs/93-votes-that-cannot-be-checked.md)** (93) are denied, so that a watch passes their keys. That has [no fix](bugs/no-fix.md#where-no-node-can-know).
- **[A signer apart whose nodes are silent](bugs/313-a-clients-vote-by-an-old-time.md)** (313) signs nothing new for a client, and one that has not been told the true time yet can **vote twice**. [A copy of a running signer's folder](bugs/311-a-moved-folder-is-not-a-removed-one.md) (311) is an old disk. None of these has a whole fix, but one is left to try for a node that answers slowly.
- **[Keys that left a signer long before its export](bugs/100-export-silences-keys-that-left.md)** (100) lose votes where that file is imported. No fix is safe.
- **[A long line of nodes, a merge behind a builder, a builder that never reached the roster, and more singles or totals than the strangers' share holds](bugs/no-fix.md)** (49, 54, 240, 72), which no protocol can mend.
- **Beside another chain,** keys in our signer lose their vote of the epoch in which it restarts, unless it had voted, or stopped in order, in the same slot. The signing promise
  [forces that](restart-or-reshuffle.md#a-restart) once another slot has begun. It forces that for [a crash before the slot's vote](bugs/39-restart-within-a-slot.md) (39) too.
- **A leap of the clock that cuts a running slot short** costs its node the rest of that slot ([bug 50](bugs/50-clock-that-was-ahead.md)).

## Weak

- **An answer to no known request was counted** once in [the last check](promise-checks.md#the-whole-check-at-fd87f4c) (P5). Probably the audit missed the request. To settle that, it must keep its old ports open, or the node must record what it asks. There is no test.
- **The ceiling** is about three times what `censor` and `overlap` cost the busiest node. No test reaches that of bytes or checks, and the checker takes its numbers from the core.
- **The quota of answers** leaves a follower 72 for each request, so `dribble` still costs five times a healthy slot's CPU.
- **A restarted node may say that it is ready only in the next slot.** `cargo bench -p sealcast-operator --bench restart` asks for 2 s. It took up to 3.5 s before the wait was made longer, and fails.
- Signers that all restart together wait for a chain that waits for them, until they are vouched for ([bug 244](bugs/244-upgrading-together.md)).
- No test of real nodes needs an orderly stop's wait for the embedded signer's late votes ([bug 94](bugs/94-orderly-stop-drops-votes.md)).
- With no block, a signer beside a beacon node votes just after one-third slot, so its votes are late ones and none is owed by two-thirds.
- A node cannot tell that its genesis was edited ([roster-edits](roster-edits.md)), nor that its chain told another node something else ([chain-feed](chain-feed.md)).
- The audit once saw six checks of repeated messages, which must cost none, and the cause was never found ([audit](audit.md), finding 13).
- A real node's syncs are on record only if a disk fault is planned for it, so `durable` judges the others only by what they reproduce after a restart.
- Trouble can be feigned by silence, and a request then splits a batch.
- The tests' seeds pass with no room to spare, and the rule for originals with a far home has no test of its own ([owed-first](owed-first.md)).
- A full-size slot under attack takes the simulator over 20 GB, most of it the cores' own ([simulator-memory](simulator-memory.md)).
- After a start on an empty disk, or before it has sealed, a signer votes with singles. Those take a core 2 s for each 10,000 keys ([seeds-traced](seeds-traced.md)).
- The overlap excuse is wide: one doubled key beyond a cut cost two nodes 107 votes for good ([audit](audit.md), finding 3).
- A vote that its signer refuses because it has signed another for that slot is left out of `settle_ms`. The signing promise forces that refusal, but the definition names only a failed disk and a barred slot ([two-more-verdicts](two-more-verdicts.md)).
- The audit hears the pushes of only two mergers, and its peers were ported by someone who had read the node ([one-core](one-core.md)).
- Key sums and signature checks use about 1,800 lines of our own AVX-512 and AVX2 arithmetic. It is tested against blst, but nobody else has reviewed it. `SEALCAST_BLST_ONLY=1` turns it off.
- Homes by index count exited validators, so on a real chain the rows would be uneven.

## Unmeasured

- **1,000 machines of one core.** Nor have `larchmont-attacks`, `million`, a fifth of a core at full size, or slots under 2 s been run with the last rules.
- A region that is cut off as its cells leave no longer causes a miss, but that rests on seven runs ([bug 58](bugs/58-cut-off-as-cells-leave.md)).
- What each of the older rules is worth: none has been taken out.
- Gloas with a real client, and its deadlines under faults. Beacon nodes other than Lodestar, and validator clients other than Lodestar, Vero and Lighthouse ([more](other-clients.md#still-open)).
- **Beside a real Lodestar,** the core has run with only four nodes. In [the last runs](other-clients.md#with-real-clients), `real_blocks.py` failed 2 of 24 tests, when the beacon node stalled for a second, and `real_chain.py` passed only with a Lodestar that drops no blocks. One test of `real_restarts.py` fails when a kill loses no vote, and `real_shares.py` was last played [at `315fa60`](promise-checks.md#stock-clients-at-315fa60). At `b8a4739` the split passed, and **`real_chain.py` failed 2 of 13 tests,** with votes missing after its two Lodestars had forked. [The cause](beside-a-chain.md#the-failed-run-traced) was a block that one of them dropped. Reshuffles, and a lone beacon node that stalls, have run only on a made-up chain.
- [promise-checks](promise-checks.md) has each check of the promises from outside, the last one first. That is [the one at `fd87f4c`](promise-checks.md#the-whole-check-at-fd87f4c), the final code: P5, P97 and P100 broke, and P31, P32 and P80 were not played again. It [does not play](promise-checks.md#what-the-audit-does-not-play) the faults behind bugs 76 to 79 and most from 300 on.
- **Nobody but its author has tested** the rule that the last mend of bug 355 changed. The last mend of 318, and the fixes of 335, 349, 357, 359 and 380 met one case each. No fix from 400 on met a hostile peer on real nodes.
- The dashboard and alert rules were never loaded into their tools. Each fuzz target ran for a minute or two.

## The three changes most likely to shorten the slot

1. **Keep only a set's own span of seats.** Passes over bitsets that begin at seat 0 are most of the core's own CPU and memory, and slow nodes miss for want of CPU.
2. **Send a first total before one-third slot,** so that most keys are summed while nodes are idle, and a split strands only the last votes. It costs a wave.
3. **Prepare less.** That is still over a third of a healthy node's CPU.
