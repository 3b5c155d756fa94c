# 69. A builder whose merger was cut off followed a spare, and had too little time to turn elsewhere

**Who found it.** CI, by chance. `datagrams_are_delayed_cut_off_and_measured_and_their_shaping_is_priced_apart` failed there, and in about 2 of 12 runs of its scenario (measured).

**How it showed.** Of four nodes, one is cut off and one attacks. The builder got one committee's votes at two-thirds slot or just after.

**Cause.** In trouble a node follows the first in its ranking that is known to be live. A merger that was merely unprobed lost to a spare that had answered, even a hostile one, and a spare holds nothing of its own.
Since [bug 48](48-builder-is-last-holder.md) a builder's rounds begin 265 ms after one-third slot, which in a slot of 1.5 s left two.

**Fix.** A spare is the last resort: it is followed only once every merger is silent. And a builder in trouble keeps the usual timetable, so that it has asked several suppliers by the time that any may answer it.

**Tests.** `a_guest_follows_a_spare_only_once_no_merger_may_answer` and `in_trouble_a_guest_asks_more_suppliers_while_none_may_answer_it_yet`. The test that failed is unchanged, and then passed 12 runs of 12 (measured).

**Cost.** A node whose whole column is lost waits one round trip more, for its probes to fail.

**Attacked.** At 2,500 nodes, a side that was cut twice never gave up the mergers that it had last heard before the second cut, and so never reached a spare. It now calls everyone again after each change.
A tester read 4 real nodes and 2 builders 120 times under cuts and pauses, with no miss, but did not try a hostile spare. On crowded cores the test of CI failed 1 run of 19 before the fix, and none of 105 after (measured).
