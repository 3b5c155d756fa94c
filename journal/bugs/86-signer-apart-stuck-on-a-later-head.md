# 86. After its clock was ahead, a signer apart stopped asking for heads

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The clock of node and signer was ahead for two seconds. The signer then cast no vote for as long as the error, and logged nothing.

**Cause.** It kept only the latest head, and took that to answer for every earlier slot. It also kept the highest three epochs' duties, so those of the wrong time pushed out the present ones.

**Fix.** Heads are kept by slot, and of heads and duties it drops what is furthest from the one just learnt. The reports of the time are joined into their highest, so that none is lost before the signer reads it.

**Tests.** `what_was_heard_under_a_clock_that_was_ahead_does_not_hide_the_present` and `a_report_that_the_signer_has_not_read_is_not_lost_to_the_next`. One of them fails if the old rule for heads, for duties or for reports is put back.

**Cost.** None.

**What is left.** The tester's leap was an hour, ten seconds after the start. That still bars both kinds of signer, as [bug 45](45-clock-a-day-ahead.md), and now each logs why.
With a leap of 45 s after a minute, the signer apart votes again at once, where it lost every slot to the run's end (measured).

**Attacked.** In a tester's 5 runs with the clock off for 2 s, none of 480 votes was lost (measured).
