# 1104. A policer dropped bursts

**Fixed.** Found by a model that tested hosts and networks, on real processes. See [the journal](../hosts-and-lines.md).

**How it showed.** Two nodes whose lines of 10 Mbit/s passed 3 kB at once made all 8 slots late, and their `doctor` passed (measured).

**Cause.** The pacer let 20 ms of the uplink leave at once, and so did their peers'.

**Fix.** Trains of probes find the policer. The node then cuts its bursts, its peers spread out what they send it, and `doctor` warns.

**Tests.** `a_burst_passes_a_policer_in_either_direction`, `random_loss_is_taken_for_neither_fault_and_trials_cost_little`.
