# 550. An epoch's first slot was weighed by the last epoch's stake

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** One validator went from 32 to 2,048 ETH and did not vote. The node announced a quorum with 224 of 256, where 224 of 2,272 had voted (measured).

**Cause.** Balances were read from `states/{first slot}` before that slot's block. By its source, Lighthouse then gives its head's state.

**Fix.** Before and after the read, the state must be shown to have reached the epoch: the head is in it or later, or the state lists a committee of the next epoch, which an earlier state cannot.

**Test.** `test_550_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Two small requests a slot. Beside Lighthouse, an epoch has no quorum or certificate until it has a block.

**Not chosen.** Going by the head alone would also have delayed empty slots' quorums beside beacon nodes that do bring states forward. The second proof would be fooled by one that gives its head's balances and yet lists committees two epochs on. None is known, but no real one was run.

**Attacked** by a model that did not write the fix, on real processes. Beside such a beacon node, the first of two epochs with no block gets no quorum at all: its committees are dropped before its stakes can be read. That is not mended, and `test_known_issue_550_` shows it.
