# 860. A node that woke from a pause refused the running slot's votes as too early

**Found by** a model that tested counting and delivery, on real processes.

**How it showed.** A node stood still from 0.66 of one slot to 0.15 of the next. In 2 of 6 such pauses, the votes that its client had posted meanwhile got a 400, and no node ever had them.

**Cause.** The API's thread read them before the calendar's had prepared the slot. A vote waited for its value, but not for its committees. The same held just after a start, and when a chain gave an epoch late.

**Fix.** Singles, batches and memberships wait for the running slot to be prepared: for 4 s if the chain has given its epoch, and else for 750 ms. So do those of a slot that begins within 500 ms.

**Test.** `votes_that_come_just_before_their_slot_is_prepared_are_counted`. The tester's case now passes too.

**Cost.** A node that lacks the epoch says `too_early` 750 ms later.

**What it broke.** If the client gave up during the wait, its vote was never named to those who ask, and was denied. A model that attacked the fix found that.
Votes are now named before any wait, that for a reorg's committees too (`a_vote_whose_client_gives_up_before_its_slot_is_prepared_is_not_denied`).
And a node whose release lacks the wire that is due held each vote to the slot's end. It refuses at once again.
A list with votes of two slots also waited for the later, and lost the earlier (`a_vote_does_not_wait_for_another_in_its_list_whose_slot_is_yet_to_be_prepared`).
