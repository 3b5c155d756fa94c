# 675. A fallback under `--no-hand-over` counts as a beacon node that has taken the votes

**Fixed.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it showed.** The node's beacon node refused eight votes for a moment. Its fallback, a Sealcast node, gave a 200, so a stop did not wait, and no beacon node got them (measured).

**Cause.** That 200 says only that the votes are counted.

**Fix.** A node hands over the votes that another node hands over to it, whatever its own setting. Its 200 then means that a beacon node has them.

**Test.** `test_675_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None: the first node had meant those votes for the chain's gossip.
