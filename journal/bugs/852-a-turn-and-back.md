# 852. When Gloas was put off, the schedule turned and turned back within a slot

**Fixed.** Found by a model that tested signers beside made-up beacon nodes, on real processes.

**How it showed.** The first beacon node had the old date. The schedule was right at 0.27 of the slot and wrong again at 0.34, and the slot's aggregates were published under the dead fork (measured).

**Cause.** A slot is decided when its votes are due. The turn moved that from a quarter to a third, which opened the slot again.

**Fix.** A node that has lacked the slot's block when it was due stays so for that slot.

**Test.** `a_slot_that_has_been_decided_stays_so_though_votes_are_due_later_under_the_winner`.

**Cost.** None known.
