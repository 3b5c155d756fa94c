# 16. After a clock was ahead, missed duties went uncounted

**How it showed.** A node with no signer should count 640 missed duties in ten slots. If its clock had been an hour ahead at its start, or for 70 slots, it
counted none until that hour had passed, and listed a slot of the future as its latest.

**Cause.** It kept the moment of its start by the time of day, so every slot seemed to be one in which it had just started. And the ledger dropped its lowest slot
when it was full, which after such a leap is the running one.

**Fix.** The start is kept by the steady clock. The ledger drops and lists slots in the order of their opening. A note that a peer has another network file, which
was kept until the clock's slot came round again, now lapses too.

**Tests.** `slots_of_a_clock_that_was_ahead_do_not_push_out_the_true_ones` and
`a_leap_ahead_is_an_absence_and_a_wrong_clock_at_the_start_leaves_no_trace`.

**Cost.** None that we know of.

**Attacked.** A second reader ran the promise check with 40 wrong clocks, twice, and no clause broke. None of those counts missed duties. What wrong clocks did
uncover is told with bugs [1](01-did-not-vote.md) and [17](17-ended-slots-forgotten.md).
