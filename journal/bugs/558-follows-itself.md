# 558. A node followed itself, and its API stopped answering

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** Its first beacon node was its own port. It had over 2,400 files open, and requests timed out (measured).

**Cause.** Nothing kept a relayed request or a hand-over from going round in a circle.

**Fix.** Requests to beacon nodes carry `sealcast-node`, and so do a node's replies to them. A node that gets such replies refuses such requests with a 508. That breaks every circle, with no id to pass along with each vote.

**Test.** `test_558_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Three Sealcast nodes can no longer follow each other in a row; two can. A proxy that drops the header hides a circle.
