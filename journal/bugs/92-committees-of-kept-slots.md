# 92. Most kept aggregates could not be read, for want of their committees

**Found by** a tester of clients and beacon nodes, with no fault.

**How it showed.** On an external feed, `committees?slot=` gave "ask again later" for ever for 56 of the 64 kept slots. Beside a beacon chain it did so for all before the previous epoch.

**Cause.** The feeds kept fewer epochs than the node keeps slots.

**Fix.** The external feed keeps the epochs of 64 slots, across a restart too. Beside a beacon chain, a slot is listed with the committees that it was run with, whether or not the feed still has its epoch.
There a restarted node lists none for epochs before its start, and says so.

**Tests.** `the_epochs_of_all_kept_slots_are_held_across_a_restart_and_not_many_more`, and `test_92_the_committees_of_every_kept_slot_are_listed`.

**Cost.** Up to 62 more seeds, in memory and in the feed's file, and a registry for each of those epochs that had changes.

**Attacked.** A tester who wrote none of it got the right committees in 236 of 236 answers, and in 224 of 224 after restarts (measured).
