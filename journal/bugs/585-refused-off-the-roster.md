# 585. A vote that a node off the roster refused was denied everywhere else

**Found by** a model that tested the core.

**How it showed.** A client posted a valid vote to a member 60 ms after its slot. Every roster node then called the key not live, which lets a second signer start.

**Cause.** The member noted the name, but nobody asks a member, and it proved only votes that it had counted.

**Fix.** It also [proves](../../docs/inquiries.md#proofs) those that its API or its core refuses, at once. And what three roster nodes have no room for now goes to the next three, up to about 2,600 singles in place of 330.

**Tests.** `a_vote_that_a_node_off_the_roster_refuses_as_late_is_not_denied` and `singles_that_one_node_has_no_room_for_are_proved_to_others`.

**Cost.** Such a key is in doubt until a vote of it is counted, or for 64 slots at least.

**Later votes.** At first a vote that came over a slot late was not proved, since anyone can repeat an old one. But a repeat does no harm if it raises only the doubt that it would have raised in time.
So a node now takes proofs for all the epochs that it keeps, leaves out the votes that were counted, and dates the doubt from the vote's slot (`a_vote_that_comes_to_a_node_off_the_roster_several_slots_late_is_not_denied`).
For a while a stranger's late proof counted only for its own epoch, since it looks just like a repeat. A watch that had judged that epoch then passed a key that was running.
No rule can tell the two apart, and a refusal goes before a risk of slashing, so now a stranger's counts like a member's. It gains nothing by that: it could have sent the same proof in time.
`a_stranger_that_proves_counted_votes_or_false_ones_holds_up_no_watch` used to repeat a valid vote that nobody had counted, and now repeats a counted one.
All this can cost a shuffle of an old epoch, within the proofs' 2% of a core. A key that has stopped after a later, counted vote can be put back in doubt until that time has run out.

**Votes of any age.** A node now remembers which slots it has witnessed, and each validator's last vote. A proved vote of such a slot that is later than that was never counted, so it is no repeat.
It raises a doubt from its arrival, once (`a_vote_that_comes_to_a_stranger_over_64_slots_late_holds_up_a_watch_unless_it_was_counted`). That costs 8 bytes for each validator, and one pass over the voters at each slot's end.

**Across a restart.** A roster node saves both in `recent`, as runs of validators with the same last slot (`a_vote_over_64_slots_late_holds_up_a_watch_though_the_roster_has_crashed_since_its_slot`).
An old copy is still true of the slots that it has witnessed, and at worst lets one uncounted vote of a key raise a doubt once more. It is written at a stop and after each slot (`a_small_record_is_saved_after_each_slot`), and a crash loses the slots since.
For 400,000 validators that all vote in each slot it takes under 64 bytes, and 800 kB if their last slots all differ (measured). So each 8 KiB puts the next one off by a slot, and so do each 131,072 validators. It was first every 8 slots, which spared a healthy slot one sync.
To rebuild the rest from the saved aggregates would take a shuffle for each epoch at a start. Neither was built.

**No fix** for a vote that is over 64 slots old, if its recipients did not witness its slot, or run beside a beacon chain, whose blocks are full of votes that Sealcast never counted.
Take a key that has stopped for good. In one run a stranger repeats its old votes from blocks, one after another. In the other a client that is far behind casts them. The roster is sent the same bytes in both, and in the first a watch must pass.
A client that keeps running reaches the slots that the roster has witnessed. `known_issue_585_a_strangers_vote_from_before_the_roster_started_holds_up_a_watch` shows the rest.
