# 403. A restart kept only 64 ended slots, where two epochs are promised

**Who found it.** A tester of the core, on real processes.

**How it showed.** With 64 slots to an epoch, a node served slots 1 to 99. After a restart, 1 to 35 were a 404 (measured).

**Cause.** The folder `recent` had 64 files for ended slots, whatever the epoch's length.

**Fix.** It has as many as the node keeps in memory.

**Test.** `two_long_epochs_outlast_a_restart`.

**Cost.** More files, on chains with over 32 slots to an epoch.

**Attacked,** by a tester who did not write the fix, on real processes (measured). With 64 slots to an epoch, all 99 slots were served before and after a restart. An upgrade from a folder of 64 files was only read.
