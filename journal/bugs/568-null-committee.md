# 568. An empty committee written as `null` stopped all votes

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** With fewer validators than slots in an epoch, and Prysm's way of writing that, nobody voted (measured).

**Cause.** That one list could not be `null`.

**Fix.** It can.

**Test.** `test_568_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None.
