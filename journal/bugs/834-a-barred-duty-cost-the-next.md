# 834. A duty that had been barred made a crash cost the next one too

**Who found it.** A model that ran nodes under faults saw it once, on real processes. The model that mended it found the cause from that log.

**How it showed.** A signer sat out an epoch after its start, and voted in the next. It was killed after a slot's vote and was back at once, which should cost nothing. Three of the next slot's 19 keys lost their vote.

**Cause.** The [note](39-restart-within-a-slot.md) that a vote leaves for the next life omits keys with an open duty in the last few slots, since a client may still ask for that. A duty in the epoch that was sat out counted as open, though nobody can have it signed.

**Fix.** Duties that a horizon bars do not count. A key that the note names still casts nothing new up to the note's slot, so the note is as true as before.

**Test.** `a_duty_that_was_barred_in_the_last_epoch_does_not_make_a_crash_cost_this_ones`.

**Cost.** None.
