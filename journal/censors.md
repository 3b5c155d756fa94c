# The guard against censors

**Problem.** With 2,500 nodes, of which a fifth censor, the first slot of the attack had 75,513 misses in 234,937 checks. A hostile merger pushes a cell or a total that leaves out honest votes, and pads it with votes that only it holds.
A node that has counted such a sum can never give it back, and every honest total then cuts across it. [Shunning](owed-first.md) acts only at the deadline, so it cannot help in that slot.

**Result.** With the guard, one such slot on a fresh seed had no miss, and [two later ones](full-size-simulated.md#attacks) had thousands, nearly all of attackers' own validators. **It still lost 6,026 late votes, and it does nothing under 28 rows,** which is over twice what the scorecard's `censor` case has.

All figures are **simulated,** one run each, after one slot of warm-up. Costs are for a node and slot, and misses include those of attackers' own validators.
This page was written afterwards from the code and the log of the runs, by a model that did not write the guard. The log names builds and not commits, so it does not say what changed between two drafts.

## The design

An unchecked sum costs nothing, so the guard decides whose to count *before* it counts any.

| step | rule | why |
| --- | --- | --- |
| Evidence | A merger is a suspect if it pushes a thin cell long before one-third slot and then adds to it, or speaks for a row that has spoken. Many suspects put a node on guard, and it warns its row | To be counted before an honest twin, a censor must push before the votes are in. Only sizes are read, so this costs no check |
| Sources | They copy their originals to eight witnesses at once | Both mergers of a row may be hostile |
| Mergers | They take only the fuller of a row's two cells, and what that lacks from the witnesses, as one sum from each | A censor can pad differently for each receiver. This way all honest mergers come to hold the same votes |
| Followers | Each sender's sums wait. Digests name them, and replies from other rows decide | Honest totals are now alike, and a padded one is unlike all others |

A fault lowers the guard, since it explains any cell. [`guard.rs`](../crates/protocol/src/column/policy/guard.rs) and [`vetting.rs`](../crates/protocol/src/column/spread/vetting.rs) have the numbers.

## The prototype

An earlier prototype kept thin totals waiting, and counted only the first supplier's sums while a third of the committees were in doubt. It changed nothing at the mergers.
On its tuning seed, with 800 nodes, the first rule took the honest validators' misses from 485 to 308, and both took them to 158. **Most of that did not hold on a fresh seed:** 227 fell to 162, and the attackers' own rose from 3,027 to 3,101.
Calling a total thin under 88% of the expected votes gave 9,804 misses.

## Full size

`larchmont-censor`, with the attack in its one scored slot.

| code | seed | misses | of honest validators | late votes lost | settle p50; p99, ms | quorum p50, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no guard, `d01aac6f` | 7101 | 75,513 | 22,087 | 102,739 | 884; never | 1,668 | 3,571 | 1,301 | 1,276 |
| draft 7 | 7101 | 4,804 | 669 | 57,021 | 822; 1,264 | 2,181 | 3,613 | 1,107 | 1,144 |
| draft 10 | 7102, fresh | **0** | 0 | 6,026 | 605; 955 | 1,860 | 2,066 | 531 | 782 |

- The last row has no run without the guard on its seed. Its core also has [the plan](plan-for-faults.md), which the first row's lacks.
- Draft 10 is near the guard as it landed. Its sources were not kept, and the rule for early cells was still changed at about that time.
- Only 21 of its 6,026 lost late votes were honest operators'.
- **Nodes on guard end the slot with fewer votes:** 81% of all validators', against 97% without it. That fits the attackers' own votes, which only they hold, no longer coming in as padding. It was not traced.
- The guard delays everything: the median vote was counted 1,078 ms after its signer was asked, against 851.

## The drafts

These have 625 nodes in rows of 16, 50,000 validators in eight committees, and 0.3 core. So a column is as long as at full size. Seeds 1 and 3 were used for tuning.

| draft | seed 1: misses | late votes lost | frames | seed 3: misses | late votes lost | frames |
| --- | --- | --- | --- | --- | --- | --- |
| no guard | 1,917 | 3,748 | 1,814 | | | |
| 2, followers do not wait | 787 | 4,064 | 1,621 | | | |
| 2 | 700 | 4,063 | 1,551 | | | |
| 3 | 8 | 4,061 | 1,517 | | | |
| 4 | 3 | 2,027 | 1,079 | 7 | 3,028 | 1,369 |
| 5 | 4 | 2,030 | 1,049 | **14** | 3,501 | 1,315 |
| 6 | 0 | 2,028 | 1,056 | 4 | 3,531 | 1,303 |
| 9 | **43** | **3,506** | 1,150 | 0 | 3,472 | 1,152 |
| 10 | 7 | 3,498 | 1,149 | | | |

Draft 3 had no miss on seed 2. Draft 12, which has the rules that landed, had none on the fresh seed 11, and lost 2,539 late votes.
The only rule that was run by itself is the followers' wait, in draft 2. It spared a tenth of the misses there, and put the quorum off from 1,748 to 1,982 ms.

**This size flatters.** Draft 6 had 0 and 4 misses here, and the next had 4,804 at full size. Drafts 9 and 10, which came after that, are worse here on seed 1.

## Where it made things worse

The guard was also tried on the 128 nodes of `box-128-attacks`, in three slots under the censor, with draft 4. It had two settings for such a size, of which no description is left.

| guard | seed 11: misses | late votes lost | quorum p50, ms | frames | seed 12: misses | late votes lost | quorum p50, ms | frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| off | 0 | 0 | 1,637 | 1,828 | 0 | 0 | 1,537 | 1,555 |
| first setting | **1** | **3,234** | 2,745 | 1,185 | 0 | **2,296** | 1,911 | 1,080 |
| second setting | **2** | **4,619** | 2,672 | 1,189 | **1** | **1,600** | 1,911 | 1,065 |

It saved a third of the frames, and broke promises that had held. So it first acted from twelve rows on, and then a saved test of sixteen failed. These are `lab/sim/cases/60-censor.toml` on fresh seeds, summed over the runs, with the guard and without:

| rows | runs | misses | late votes lost |
| --- | --- | --- | --- |
| 16 | 12 | 1,514; 113 | 21,506; 0 |
| 24 | 5 | 400; 484 | 7,615; 2,913 |
| 31 | 5 | 0; 2,601 | 12,153; 11,892 |
| 39 | 5 | 601; 2,278 | 11,971; 16,217 |

It now acts from 28 rows on. From there a hostile fifth holds both mergers of some row in two committees of three (calculated). That case has no late votes, so those that are lost were owed or were attackers' own.

## The laboratory's censor has become weaker

Attackers learn of their followers from requests in frames. Since requests to follow [stand](three-hops.md), most followers send none in a given slot.
A patch, which has since become [the key `knows_followers`](bugs/1381-censors-who-know-their-followers.md), lets the attackers see those too. The drafts up to 11 had it, and so the run with no miss at full size met the stronger censor. **It did not land.**

| the scorecard's `censor`, seed 840200, two slots | misses | of honest validators | late votes lost |
| --- | --- | --- | --- |
| neither guard nor patch | 4,082 | 598 | 232 |
| draft 11, with the patch | **8,357** | **3,787** | **5,763** |

That case has 800 nodes in eleven rows, so the guard cannot go up in it, and the difference is presumably the patch's. Draft 12 did not have the patch. Whether the two runs with no guard in the tables above had it cannot be told.

### A second try to land it

With the patch and the core of `b0f96032`, the 32 tests of `lab/adversary` pass, and 24 of the 25 saved simulator tests that we ran. Those are all that have attackers, but for the ones that only withhold.
**`a_tidy_day_of_128_nodes_is_delivered_under_attack` fails,** in its run on one machine of 32 cores. So the patch is still out, and no real-process test or planted bug was run with it.

In the second slot, node 59 has four misses, and gets the votes 61 ms late. Both mergers of its row censor. In the committee that we traced:

| ms | |
| --- | --- |
| 1,861 | It is alarmed by the slot before, and so takes one step unprompted. That goes to its supplier's twin, whose answer brings 13 votes and leaves out 15 |
| 2,085 and 2,268 | In each round one reply to its digests shows the same votes, so it has no doubt |
| 2,349 | One reply shows one more vote. That is only a tie |
| 2,511 | It is outvoted, and asks another row. The round trip takes 177 ms, and 156 are left |

We tried having an alarmed follower take a second step unprompted, if its first brought any vote (`second-step.patch`). These are that run on the ten fresh seeds 94001 to 94010:

| | seeds on which an honest vote misses | such misses | of attackers' validators | frames |
| --- | --- | --- | --- | --- |
| as it is | 6 | 71 | 497 | 1,343 |
| attackers see standing requests | 7 | 176 | 632 | 1,351 |
| and the second step | 6 | 182 | 655 | 1,385 |

**It gains nothing,** and was not kept. Nearly all these misses are in the attack's first slot, before any node is alarmed. And **the saved test passes by its seed:** without the patch too, its shape misses on six seeds of ten.

Requests stand only in a network with 16 columns or more. With fewer, the patch changes nothing.

## The 46 misses of seed 80301

They are of honest votes, at full size with the guard, and all in the attack's first slot. We traced 19, and those are alike.
A follower has no total and asks other mergers. Between 1,843 and 2,087 ms it counts an answer of 32 to 563 votes, scattered over the whole committee. Whole totals are then never counted, and **it ends the slot without most of the committee.**
Sixteen were sent such totals, up to 87 each, and three were sent none.

We infer that the scattered sum is a censor's padding, which cuts across every honest total. Vetting counts no thin sum so early, so these nodes' guard must have been down. Whether it never rose, or a sign of trouble lowered it, the trace does not show.
The mend to try is that a follower with no total counts no thin sum of several homes before the last call, on guard or not.

## What is not known

- The guard as it landed was not run at full size by its author, nor on real processes.
- The attackers `call`, `count`, `stand`, `volunteer`, `takeover` and `patron` have been [played only one at a time, and at 512 nodes](attacking-the-core.md#attacks-on-the-new-rules).
- The evidence fits how our censor pushes. One that pushes a nearly full cell, once and on time, raises no guard. A sixteenth of a row can raise it falsely, at the cost in time shown above.
