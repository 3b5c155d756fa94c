# 1081. A stream passed over quorums in silence

**Fixed.** Found by a model that tested nodes beside a made-up beacon chain, on real processes.

**How it showed.** A reader went on with `Last-Event-ID` at a node that had had no reader, or had restarted. It was not told of quorums from before the last epoch, though the node served those slots (4 runs of 4 each, measured).

**Cause.** Slots are weighed only after a reader has come, and a restart forgot that. A slot that was never weighed looked like one with no quorum.

**Fix.** A node stores that a slot had no quorum, as it stores a withdrawn one, so the format is the same. It goes on weighing after a start if the last life was doing so.
At votes that were never weighed the stream ends, with a comment that says how to go on. So it does if a slot that it waits for is dropped.

**Not chosen.** An event for the gap: readers, our own example among them, take every `data` line for a quorum. Always weighing: that reads 31,000 balances a slot on Ethereum (calculated), at nodes that nobody asks.

**Test.** `test_1081_` in `interop/test_quorum_stream.py`.

**Cost.** A reader that only reconnects to the same node, and never reads the comment, gets nothing until those slots are dropped. `Handle::next_quorum` [fails there too](1279-a-program-was-not-told-of-a-gap.md).
