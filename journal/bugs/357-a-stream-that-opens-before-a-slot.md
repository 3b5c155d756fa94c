# 357. A stream that opened just before a slot left that slot out

**Who found it.** A tester of clients, on real processes.

**How it showed.** The voters' clocks were 240 ms ahead, which the promises allow, so a slot's votes were counted just before it began at the node. A stream that opened in between had no event for that slot, in 5 of 5 cases (measured).

**Cause.** A new stream was told the current slot as it stood, and from then on only what grew.

**Fix.** It is told the next slot as it stands too.

**Test.** `a_stream_that_opens_just_before_a_slot_is_told_what_that_has_already`. The tester's five streams have all the votes.

**Cost.** One more look at the aggregates for each new stream.

**Hardly attacked.** A tester who did not write the fix read it, and ran the first case, whose five streams have all the votes (measured). No other case was tried.
