# 180. A node said "did not vote" of votes that it knew it had not been sent

**Mended** by [asking the other nodes](../asking-who-voted.md), which replaced the latecomers. The test is `a_keys_first_vote_in_a_slots_last_moments_is_not_denied_and_leaves_no_doubt_of_later_slots`. What follows is from before that.

**Found by** a tester of the core, with no fault.

**How it showed.** Six builders used up one roster node's fund for strangers, and some ended each slot with a quarter of the votes. They called the other validators not live, which lets a doppelganger check pass a running key.
So did a builder that had run out of answers with 16 heads in a slot, and one in slots of 350 ms, which end before a guest is answered.

**Cause.** The kind of [bug 1](01-did-not-vote.md). A slot was witnessed if peers answered probes. Whether they had sent their votes was never asked, although their digests said that they held more.

**Fix.** A slot is witnessed only if a digest had a reply from one third on, and none by nine tenths showed more votes in a committee than the node ends with, or was sent for a value that it does not know ([bug 331](331-doubts-hide-missing-votes.md)). Nor is a validator denied whose vote a roster peer
sent in a sum that could not be counted, as when batches overlap. Why these builders were not sent the votes is a matter of delivery: bugs [72](72-builders-starve-each-other.md), [73](73-builders-and-short-slots.md) and [74](74-builders-and-many-heads.md).

**Tests.** `a_node_that_is_not_sent_the_votes_which_its_peers_show_knows_that_it_is_behind` and `a_builder_that_has_no_time_to_be_sent_a_short_slots_votes_knows_that_it_is_behind`. Both fail without the fix. In the tester's script nobody is now called not live, in 6 of 6 slots (measured).

**Cost.** No traffic. A slot in which a node misses a vote that it was shown does not count towards a watch, and raises no missed duty. A hostile roster peer can cause that at the nodes that send it a digest. In slots too short for a round of repair, nothing is ever denied.

**Not covered.** `health` stays 200 at such a node, since a liar could else keep its peers out of every load balancer. Its aggregates say `"witnessed": false` from that slot's end on.

**Attacked**, by a tester who did not write the fix, on real processes (measured, as a rule one run of each case). A roster node, and then a builder, was cut off until the slot's end, from seven moments between 0.2 and 0.8 of it, just before a vote came. In all 14 cases it said `witnessed: false` and did not deny the vote.
With no fault, idle rosters of 1, 2 and 6 with a builder gave every answer. So did the 6 with two heads, and with votes as late as 0.88 of the slot. At 0.97, 2 of 77 answers were a 503, and none was wrong.

A tester of bug 72 once saw a starved builder call seven confirmed validators not live, in 1 of 10 slots at `379bd58`, which has this fix. None did in 37 slots at `0f11343` (measured).

**Traced, most likely.** Twelve builders followed a roster of one on 10 Mbit/s, with three heads and late votes until 0.95 of the slot. In 24 of 144 builders and slots, confirmed votes were denied, from as early as 0.79 (measured).
The rule ignored replies after nine tenths, and took one reply as enough, however old. Pauses of up to 480 ms caused no denial.

**Fix.** A builder has not witnessed a slot if any reply showed more than it ends with, or if none came in the last eighth, or the last 500 ms. The node judges that, in `driver/shown.rs`, so the core and its seeds are the same.
The same run now has no denial, and eight builders that are not starved still give 96 of 96 answers (measured, one run each). The test is `a_builder_denies_no_vote_if_it_is_shown_more_at_the_end_of_a_slot_or_is_shown_nothing`.

**Cost.** A builder decodes each roster node's frame twice. Where votes keep coming to the very end, fewer of its slots count for a watch. A vote that comes after the last reply, or at a roster node after nine tenths, can still be denied where it did not arrive.

**Attacked.** (By a tester of the node, on real processes; measured, one run each unless said.) The new rule cost healthy builders nothing: two answered in all 119 slots, of 1, 4 and 12 s, with links of up to 150 ms or 2% loss. A builder that lost all datagrams over 150 bytes from mid-slot said that it did not know in 16 of 16 slots, but a roster node under that fault denied a vote while other keys of the committee were in doubt ([bug 331](331-doubts-hide-missing-votes.md)). The run with twelve starved builders was not repeated.

**Mended again, for a key that keeps voting so late,** which passed every watch. No word of such a vote can be in time, so the word goes ahead of it. The node at which a vote enters the network after three quarters of a slot remembers its validator for two epochs.
If that one's next vote has not come by three quarters, rule 18 of that time tells all nodes, and none denies it in that slot. Six keys voted from 0.88 to 0.99 of each slot, on eight nodes and two builders with round trips of 80 ms.
From their second vote on, none of 540 answers denied one, for 154 before, and an idle key got a plain "no" in all 140 (measured, one run each).
The tests are `a_key_that_voted_late_is_not_denied_in_its_next_slot_and_is_soon_after`, which fails without it, and `every_node_counts_a_latecomers_vote_or_awaits_it_and_none_is_told_of_one_that_is_in_time`.

We did not use a proof, as was planned. It is no sooner, and would leave a doubt of 64 slots after any one late vote.

**What that costs.** A key whose last vote was that late is watched for two epochs more. Nothing is sent while votes are in time, and else as much as for unchecked votes. The word is an offer under a value of its own.
The release before takes it for votes on a fork: it doubts those keys for longer, may ask for the votes, and may call them delivered.

The promise check then found that votes which are counted again after a restart late in a slot made their keys latecomers, so that every node refused to say that they had not voted in the next (measured, once). Those are now left out, which has no test but that check, and was not attacked. [The check at `849333f`](../promise-checks.md#the-whole-check-at-849333f) had two such restarts and no refusal. In it a steady builder disowned one slot, in which another node took a vote at 3,987 ms.

A tester of the mend found that the word was lost if the key's node stood still for the whole slot before its duty: it was given only to the slot after one that had just ended (measured, 8 of 8). A slot that is prepared after its start now gets it too, and the proofs of [bug 93](93-votes-that-cannot-be-checked.md) with it.
The test is `a_key_that_voted_late_is_not_denied_after_its_node_has_stood_still_for_a_slot`.

**Attacked** before it, by the same tester (measured, as a rule one run each). Keys voted at 0.87 to 0.99 of each slot through their own node, another or a builder, on 8 to 16 nodes with up to 190 ms one way, a slow clock or 2% loss.
In 4 s slots none was denied from its second vote on, idle keys got their "no", and watches held a late key and passed it five slots after it stopped. In slots of 1 or 2 s with 100 to 190 ms one way, **1 to 4% of such answers were still denials,** nearly all in a network's first slots with votes.
A key that votes so late through a builder is proven and not awaited, so a watch waits 64 slots for it. Its own operator called an awaited key `missed`, which is [bug 338](338-missed-while-awaited.md).

**What is left** is the first such vote of a key, or the first after its node has restarted. A watch of one epoch can pass on it, and one of two cannot, unless the key was silent in the other.
That has [no fix](no-fix.md#where-no-node-can-know) in a node that answers as the slot ends. `known_issue_180_a_vote_in_a_slots_last_moments_is_not_denied` shows it.

**Attacked** after the last mend, by a tester who did not write it (measured). With the key's node paused for the slot before its duty, no node denied its vote in 8 of 8 duties. Two healthy networks still said a plain `false` of an idle key, in 120 of 120 answers.
