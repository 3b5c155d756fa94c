# 8. A slot that a node had missed was served as final, and a partial one before it had caught up

**How it showed.** In 21 of 25 restarts, a node gave a 200 for the running slot while its health said that it was catching up, at first with none of some 2,700
votes. After a pause or a late start it served whatever it had as the slot's final result, once with 0 of the 2,756 votes that it had served before.

**Cause.** The endpoints served whatever the core held, and the history whatever the core had held at the slot's end.

**Fix.** Aggregates now come with their standing. The running slot gets a 503, and no `aggregate` event, while the node catches up from a start in it, or from
standing still past one-third slot. A slot is *owed* if the process began 2 s before its two thirds and ran at that moment. An owed slot is served from two thirds
on, and as final, with peers or none, since a node that waited for peers would silence its own aggregators. An ended slot that was not owed gets a 503, and so does
a recent one that the node never ran. One exception keeps a busy machine from losing slots: a node that stood still across two thirds, and then caught up for at
least an eighth of a slot, has a final result. Beside a beacon chain, aggregators are still given whatever the node holds, since a block is better off with a part
than with none. An embedding program's `Handle::aggregates` gives `None` where the API gives a 503.

**Tests.** `a_node_that_has_not_caught_up_takes_votes_and_serves_no_part_of_the_slot`, the paused node of [bug 1](01-did-not-vote.md), and the tests of
`attendance`. The test `clock_leap` used to require an empty 200 for a slot that the clock had leapt over, which is this bug, and now requires an error. For the same reason the laboratory's
checker no longer demands a reading at two-thirds slot from a node whose clock was over 250 ms out in that slot, to which nothing is owed.

**What failed first.** A node that started with its clock a slot ahead kept that late start against the slot, and refused it after running all of it. A slot's
attendance is now worked out again when the clock is set back (`a_slot_that_was_begun_under_a_clock_that_was_ahead_counts_in_full_when_it_truly_comes`).

**Cost.** A builder with one node has no answer for a slot in which that node started late or stood still, where it used to get a part. A recent slot that the
node did not run is a 503, where it was a 404.

**Attacked.** A second reader judged the exception for a node that catches up after two thirds. Real nodes and builders were paused from before a slot until 0.68 to
0.87 of it, 56 times, with slots of 1, 2 and 4 s. Each either refused the slot (28 times) or served all that its peer did (28 times). The exception stays, since it
needs the core's word as well as the wait. By the rule itself, a node that is cut off still serves what it has as final (one with no head [no longer does](91-headless-slots-served.md));
`witnessed` in `/sealcast/v1/slots` tells those slots apart. The changes to `clock_leap` are sound.
