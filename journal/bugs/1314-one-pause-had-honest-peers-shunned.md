# 1314. One pause had honest peers shunned

**Open, with a fix that is not merged.** It breaks no promise. Found by a model that tested the core. A large operator woke 150 ms before the deadline, and 12 to 14 of 16 nodes shunned honest peers for 256 slots.

**Cause.** At the deadline a node blamed its suppliers for every owed vote that it held and they had not sent, however lately it had got the vote itself.

**The fix** is [`experiments/blame/last-minute.patch`](../../experiments/blame/last-minute.patch). Our own votes, and originals that we merge, count against nobody if they came within three hops and a slack of the deadline.

**Why it waits.** With it, the saved seed 4 of `box-128-thin` has two misses. That run has no attacker, and the patch first changes it in the slot before.
We traced one miss: a follower's total was lost at about 1,830 ms, and it asked nobody until 2,632. That slow repair is the thing to mend first. It is older than the patch.

**Test.** `known_issue_1314_a_twin_is_not_blamed_for_votes_that_it_had_no_time_to_pass_on`. It passes with the patch.

**What failed.** We first left out *all* votes that came so late. But repair brings a censor's victims just then, and so do a witness's copies. The scorecard's `censor/short` rose from 21,707 misses to 26,230 on one seed, and a saved test of withholding failed.

**What the patch leaves.** A model that tested it on real processes still saw five to seven followers shun a healthy merger, in 6 of 7 runs. The likely cause is a total from the woken twin, which the patch does not leave out.
