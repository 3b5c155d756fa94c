# 80. A clock that was put back could stop the beacon feed for as long as the step

**Who found it.** A second reader of the feed, by reading. The second cause showed while its test was written.

**How it showed.** The clock is ten epochs ahead, and is put right while the feed waits for an answer. It then read no committees until that time came, and no value until the next event.

**Cause.** Each reader chose its next turn by the time before its question, and `sleep_until` noticed only a step that came after the call. And the feed kept the highest three epochs and 64 slots, so those
that it had read for the wrong time pushed out the present ones as soon as they came. That needs a beacon node which answers for that time, as one on the same machine may.

**Fix.** A reader sleeps only while the clock is between the reading that it planned by and its next turn. When the feed is full, it first drops what is still to come.

**Tests.** The two in `beacon_lives/steps.rs`, and `the_values_of_a_time_that_has_not_come_do_not_push_out_the_present`. None depends on real time. Each of the fix's three parts was taken out in turn, and its tests then failed.

**Cost.** One more look after a step back.

**Attacked.** In a tester's 5 runs with the clock off for 2 s, none of 480 votes was lost (measured).
