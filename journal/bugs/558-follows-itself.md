# 558. A node followed itself, and its API stopped answering

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** Its first beacon node was its own port. It had over 2,400 files open, and requests timed out (measured).

**Cause.** Nothing kept a relayed request or a hand-over from going round in a circle.

**Fix.** Requests to beacon nodes carry a random id in `sealcast-node`. A node's reply has its own id and those upstream of it, and it refuses any of those with a 508.

**Test.** `test_558_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Two nodes could not be each other's spare, which is [bug 578](578-each-others-fallback.md). A proxy that drops the header hides a circle.

**Attacked** by a model that did not write the fix, on real processes. The first fix had no ids: a node that had any Sealcast node on its list refused all others. That shut out followers who were in no circle.
