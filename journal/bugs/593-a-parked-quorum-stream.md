# 593. A slow reader of two topics skipped quorums in silence

**Found by** a model that checked a record of clients' requests under faults, on real processes.

**How it showed.** A reader of `quorum` and `head` that fell over 64 slots behind got later quorums, and its stream went on.

**Cause.** [The check](600-quorums-passed-over.md) came only before the wait. Another topic's event could fill the socket and park that wait past it.

**Fix.** Each look gives the first slot that is undecided. The stream ends if it was parked and that slot is gone.

**Test.** `a_reader_that_is_parked_until_its_slot_is_gone_is_given_no_later_quorum`.

**Cost.** A pause or a leap of the clock of over 64 slots ends the stream too.
