# 557. One unanswered request for balances stopped quorums for a minute

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** No quorum came for the nine slots watched, though all voted (measured).

**Cause.** Only committees were asked for a second time (bug 82).

**Fix.** Every question through `Pool::ask` is: balances, headers and blocks too. A spare may give balances if the same block decides them there. The two epochs have a reader each.

**Test.** `test_557_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A read that takes over a quarter of a slot also goes to the spare.

**Attacked** by a model that did not write the fix, on real processes. Repeats after a quarter of a slot swamped a lone beacon node that took 0.7 slot over balances, until no vote was cast. Balances are now asked for again only after a slot, or twice the last read's time.
