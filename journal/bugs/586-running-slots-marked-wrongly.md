# 586. A node that kept stalling, or a slot that had not begun, was marked witnessed

**Found by** a model that tested the core.

**How it showed.** A node that stood still for 440 ms again and again served 0 to 288 of 300 votes after the deadline, with `witnessed: true`. Any node served the next slot as empty and witnessed once it had prepared it.

**Cause.** Each stall was judged alone, and votes that waited for their check did not count against the mark. A prepared slot was taken for a running one.

**Fix.** Stalls add up. From the deadline on, a running slot is witnessed only if all that peers had sent by then is counted. A slot that has not begun is a 404 until it has a vote.

**Tests.** `short_stalls_add_up_in_a_running_slot` and `a_slot_that_has_not_begun_is_not_called_empty`.

**Cost.** A node that is short of CPU says `false` of more running slots. The mark of an ended slot does not change.
