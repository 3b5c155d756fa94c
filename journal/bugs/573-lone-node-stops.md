# 573. On SIGTERM the only roster node passed nothing on to its builders

**Who found it.** A model that tested the core, on real processes.

**How it showed.** 32 votes got a 200, and the node exited 10 ms after the signal. Both builders held none, for good (measured).

**Cause.** A stop waited only for roster peers, and guests are answered only after one-third slot.

**Fix.** If it has guests and holds votes of the running slot, it stays until they have had time to be answered.

**Test.** `the_only_roster_node_leaves_its_votes_...` in `crates/operator/tests/it/node.rs`.

**Cost.** Such a stop lasts until 0.65 s after one-third slot. Guests give no receipts, so one that is slow or far away may still miss them.
