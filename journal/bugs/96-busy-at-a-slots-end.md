# 96. A node that was checking a signature as a slot ended disowned the slot

**Found by** the promise check. It is the cause of the two refusals that [bug 1](01-did-not-vote.md) left unexplained.

**How it showed.** A healthy node gave a 503 for `liveness`, and counted no missed duties, in about 1 slot in 300. With votes posted in the last milliseconds it was 13 of 20 (measured), which could keep a watch waiting for good.

**Cause.** If the driver asked for no check first, the core began the next slot before it told of the last one's end. That wiped its list of the peers that had answered.

**Fix.** The core gives out a slot's end before it tends the next.

**Test.** `at_a_slots_end_it_names_the_peers_that_answered_in_it_though_its_checker_is_busy`.

**Cost.** None.

**Attacked.** A tester who wrote none of it posted votes in a slot's last 2 to 12 ms, and `liveness` answered in 120 of 120 cases (measured).
