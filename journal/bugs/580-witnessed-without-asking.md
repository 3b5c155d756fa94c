# 580. A slot was called witnessed though it lacked votes that others held

**Found by** models that tested the core and a chain of one's own.

**How it showed.** Two of 20 nodes, cut off at 0.755 of a slot, served it with `witnessed: true` without 40 of its 332 votes, and `votes/{slot}` called those `not_seen` or `missed`.
With no fault, a node did the same without a vote of the last quarter, or one for a head that few knew. A running slot was `true` and empty at a node with another head, or just after a late one. A cut-off node served an empty list.

**Cause.** The mark came from what was heard during the slot, which says nothing of its last part. Four places each put it together in their own way.

**Fix.** After the end a node [compares the slot](../../docs/inquiries.md#comparing-a-slot) with a sample of peers. `Handle::coverage` then says complete, partial or unknown, and all outlets go by that.
Only a complete slot is witnessed. In a partial one the node still asks who voted, and takes none of the votes that peers listed for missed. An empty list that is not witnessed is a 503 from the deadline on.

**Why three values.** With two, a large network's last votes would leave no slot in which a watch could count, or else the mark would be wrong in all of them.

**What failed.** A model that tested the first version found two new wrong answers. The mark was saved in a line with no votes, which damage could leave alone. And a peer that had just restarted answered as if it agreed.

**Tests.** `splits/witnessed.rs` in the operator's tests, and `inquiry/closing/tests.rs`.

**Cost** (calculated). 16 to 48 questions a slot and as many answers, of 300 bytes and 50 to 1,200 with 64 committees. The simulator does not count them. A witnessed slot is written to the disk twice.
A reading just after the end waits a round trip, or up to a second if a peer has just gone. Where votes come in the last quarter, most nodes of a large network now say `false`.

**Peers of `a812170d`** answer the same whatever they hold. They count as in reach, and as silent about votes: a slot is not witnessed if they are a third of the sample (`peers_that_do_not_compare_may_hold_a_last_vote`).
So during an upgrade from that release nodes say `false`, and still tell who did not vote.

**Left.** A vote that no sampled peer has heard of does not spoil the mark. To ask the operators of absent seats too would have all 2,500 nodes ask the same few in each slot, so that was not built.
