# 673. In a long outage of the beacon node, blocks were signed ever later, and then refused

**Who found it.** A model that tested the clients and connectors, on real processes.

**How it showed.** The only beacon node was down or optimistic, and the client had a fallback. With 1 s slots a block waited 0.46 s after 23 minutes, and was refused from 26 (measured). With 12 s slots that would take 3.5 hours (calculated).

**Cause.** The earliest that the time can be falls behind by 0.05% of the time since a usable beacon node's last answer, for drift. Nothing else renewed it.

**Fix.** Any other clock may take that allowance back: an unusable beacon node's `Date`, or the peers' answers, which are then renewed every 100 s. None can move the bound beyond the last usable answer plus the time since, so one that is far ahead opens nothing.

**Test.** `blocks_go_on_in_a_long_outage_...` in `crates/beacon/src/time_bounds/tests.rs`, and `old_answers_are_renewed_...` for the peers.

**Cost.** Up to 32 questions in 100 s during an outage. A slot can open early by the real drift, but only if our clock, the peers and that other clock are all ahead by as much.

**Second fix.** Beside the optimistic beacon node, blocks still waited 0.29 s from the twentieth minute on (measured). One answer that counts as usable, whose `Date` is cut to the second, made the allowance so far part of the bound that is carried forward. It is now first given back, as far as that same beacon node's other answers prove. `one_good_answer_in_a_long_outage_...` fails without this.

**What is left.** A node that hears no clock at all still falls behind, as it must: it cannot tell that its own has not drifted.
