# 1279. `Handle::next_quorum` passed over a gap in silence

**Fixed.** Found by a review of [bug 1081](1081-quorums-passed-over.md).

**How it showed.** Where the event stream ends with a gap, a program was given the next quorum.

**Cause.** Its error could only say that the node had stopped.

**Fix.** It fails with `NoQuorum::Gap`, which names the last such slot.

**Test.** `a_program_is_told_of_a_slot_that_was_never_decided` in `stake/tests.rs` of the node.

**Cost.** The type of its error has changed.

**Not chosen.** To weigh every slot with no reader would have each node read all balances from its beacon node in every epoch. Such a slot still gets a gap, and no quorum.
