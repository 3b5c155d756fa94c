# 70. The singles of a timely batch were held as late votes

**Who found it.** The promise check, on real processes with keys in two signers.

**How it showed.** A batch reached a node by one-third slot and was refused for an overlap. If its client sent the singles after 0.40 of the slot, no other node had them at two-thirds. It took no fault.

**Cause.** A client's vote was dated by its own arrival, so the singles waited for the late wave at the deadline. The promise dates them by the batch.

**Fix.** The seats of a timely batch that is refused for an overlap are owed from then on, and an owed vote waits for no wave.

**Test.** `the_singles_of_a_timely_batch_that_overlapped_are_owed_however_late_they_come`.

**Cost.** None that shows. The refused batch is not checked, so a client with a false one can have late votes of those seats sent at once.

**Attacked.** The first script now passes 6 of 6, and so do a tester's 18 variants with smaller batches, mixed lots and builders (measured). Singles that go late to *another* node still count as late votes there.
