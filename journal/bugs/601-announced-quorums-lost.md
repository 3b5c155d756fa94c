# 601. A restart lost quorums that the node had announced

**Found by** a model that tested a chain of one's own, on real processes.

**How it showed.** The quorum of a slot in which the node had started or stopped was not replayed after a later restart, and its certificate was a 503.

**Cause.** Only final results went into the 64 files of aggregates. The votes of any other slot were in the four files of running slots, which later slots reuse.

**Fix.** Files `partial-N` keep the votes of a slot that ends with no final result. A start moves those of a slot that was cut short there too. They are not served as the slot's aggregates, but prove its quorum.

**Tests.** `the_quorums_of_slots_in_which_a_node_started_or_stopped_outlast_later_restarts` and `a_slot_that_a_stop_cut_short_outlasts_the_slots_of_later_lives`.
`a_node_that_is_upgraded_certifies_its_last_slots_in_this_life_and_the_next` opens folders of both earlier releases.

**Cost.** Up to 66 more files of aggregates, and 66 small ones of quorums. A mark in the old files was rejected, since an earlier release would have taken such a slot for final.
