# 575. SIGTERM dropped votes that a beacon node had refused with a 400

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** A beacon node refused eight votes, as it does while it imports their block. The node exited at once, and all were lost.

**Cause.** A stop took the refusal for the outcome, though the node itself would have offered them again. And it did that only with the next block, which can come after a stop's five seconds.

**Fix.** A stop waits for as long as votes are being offered. While no node has them, they are offered again after a sixteenth of a slot, and then after twice as long each time.

**Test.** `test_575_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** An invalid vote is posted five more times, and a stop within two slots of it takes up to its five seconds. Older votes are [bug 750](750-stop-drops-the-backlog.md).
