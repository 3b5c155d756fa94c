# 607. The signer voted for the second head, if both came just before the slot

**Found by** a model that tested a chain of one's own, on real processes.

**How it showed.** The chain posted two heads 200 and 80 ms before the slot, and the signer voted for the later in 6 of 6 slots.

**Cause.** It first looks as the slot begins, and the feed kept only which head was the latest.

**Fix.** The feed keeps the first too, across a restart, and gives it to Sealcast's signers, in a node or remote. Stock clients still get the latest.

**Tests.** `signers_in_a_node_and_apart_vote_for_the_first_of_two_heads_that_came_before_the_slot` and `a_signer_gets_the_first_head_whatever_has_come_since`.

**Cost.** None.
