# 771. A running slot was still witnessed a quarter of a slot into a cut

**Narrowed.** Found by a model that checked a record of clients' requests under faults.

**How it showed.** A node that had been cut off for a quarter of a slot served it as `witnessed`, without 2 of 192 votes.

**Cause.** The core knew that its probes went unanswered. The node believed that only after two looks, an eighth of a slot apart, since replies are late on a busy machine.

**Fix.** If no frame at all has come for an eighth of a slot, or 250 ms, the node goes by the core's word at once.

**Test.** `a_running_slot_is_not_witnessed_a_fifth_of_a_slot_into_a_cut`.

**Cost.** A node all of whose peers stall for that long says `false` until it hears one.

**What has no fix.** Until a reply is overdue, a node that is cut off has received just what a steady one has, and a steady one must say `true`. Only two rules would tell them apart, and each breaks something that binds more.
A reply could wait for a fresh word from the peers. That is up to 400 ms for a steady node, and a time-out for one that is cut off, on the read that delivery owes at two-thirds slot. Or no running slot could be witnessed, and then a healthy node would give 503 for each committee that has no vote.
So the mark of a running slot means "so far". That of an ended slot rests on answers.
`known_issue_771_a_running_slot_is_not_witnessed_just_after_a_cut` shows it.

**What is always true** is when the node last heard a roster peer, and each read now gives that, as the header `Sealcast-Last-Heard` (`each_read_of_aggregates_says_when_a_peer_was_last_heard`).

**Not a bug.** The same check saw a node that was paused again and again serve a slot without some votes, marked as unwitnessed, and expected a 503. A node that is paused is owed nothing, but still owes its readers the votes that it holds,
as one that is cut off does. The mark says that there may be more (`short_stalls_add_up_in_a_running_slot`). A 503 would keep all 64 committees from a builder whose machine stalls, though it lacks a vote of one or none.
