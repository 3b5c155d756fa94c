# 505. A remote signer signed by an answer from before the request, and took a slow node for a silent one

**Who found it.** Both were left open by bug 313, each with an expected failure.

**How it showed.** A client got a second vote just after the node had learnt the true time. A node that took over a quarter of a slot to answer cost a client every block. A longer wait had widened the first gap, and was undone.

**Cause.** An answer counted as fresh for 100 ms from its arrival, whenever its question had left.

**Fix.** A request shares only a question that left after it arrived. So the wait can be long, and is two thirds of a slot. Requests that have waited in vain together are refused together, and votes that the record has wait in a lane of their own.

**Tests.** `what_a_node_has_only_just_learnt_of_the_time_counts` and `a_node_that_takes_over_a_quarter_of_a_slot_is_not_taken_for_silent`, which were the expected failures. In the second the node answers after 0.56 of a slot, as it did then.

**Cost.** A client that asks for one new signature after another pays a round trip for each. If all nodes hang, a refusal takes two thirds of a slot.

**Still open.** What a node learns while its answer is under way, or keeps to itself while another answers. A lone node that hangs is still waited for by each later request.
