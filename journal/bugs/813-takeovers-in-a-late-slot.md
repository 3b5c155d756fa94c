# 813. With a late block, nodes gave up healthy columns

**Found by** a model that followed the lead at the end of [bug 627](627-a-head-that-few-know.md).

**How it showed.** All vote at 0.45 of the slot, with no fault. In 400 slots of 40 whole cores, a node made itself a new merger 98 times (simulated). It then refused the old column's referrals, and could end the slot without the votes for a head that few knew.

**Cause.** A column is suspect if it has brought far fewer votes than the others. The node's own votes that waited for their late wave counted as brought, so a committee in which it had few seemed to have failed. Its peers had nothing yet either, and bore that out.

**Fix.** Those votes do not count. The same 400 slots have no takeover.

**Test.** `own_votes_that_wait_for_a_late_wave_make_no_column_seem_to_have_failed`, which fails without the fix.

**Cost.** See [bug 812](812-one-lost-copy-was-the-last.md). To poll the peers for late votes too changed nothing.

**The lead itself did not repeat.** Its 47 real nodes had a late block in each of nine slots, under 1% loss: once with no delay, and once with the delay line rewritten in C.
No late vote for the common head was lost, and `liveness` denied none. Two readings of about 350 in each run lacked votes for a rare head (measured, before this fix).
In the first runs, a wave took over half a second to reach anyone, and a member's 200 as long, so we take their rig to have been overloaded.

**Left.** A member sends its proof once. One that is cut off or over 250 ms behind at the slot's end can have its client's vote denied, unless it is that key's operator. That is [limit 4](../../docs/limits.md#watching-for-a-key-that-votes-elsewhere).
