# 550. An epoch's first slot was weighed by the last epoch's stake

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** One validator went from 32 to 2,048 ETH and did not vote. The node announced a quorum with 224 of 256, where 224 of 2,272 had voted (measured).

**Cause.** Balances were read from `states/{first slot}` before that slot's block. By its source, Lighthouse then gives its head's state.

**Fix.** Before and after the read, the state must be shown to have reached the epoch: the head is in it or later, or the state lists a committee of the next epoch, which an earlier state cannot.

**Test.** `test_550_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Two small requests a slot. Beside Lighthouse, an epoch has no quorum or certificate until it has a block.

**Not chosen.** Going by the head alone would also have delayed empty slots' quorums beside beacon nodes that do bring states forward. The second proof would be fooled by one that gives its head's balances and yet lists committees two epochs on. None is known, but no real one was run.

**Attacked** by a model that did not write the fix, on real processes. Beside such a beacon node, the first of two epochs with no block got no quorum at all: its committees were dropped before its stakes could be read.

**Second fix.** The epochs that a node reads went by the clock alone. They now reach back to the first that the followed node had not reached in this epoch or the last, within the 64 kept slots.
Two more places assumed that stakes come in time. Epochs shared two readers, so one that could not be read yet held up one that could. And with its subscriber away, the node looked only at the last three slots. The four later `test_550_` stories fail without this.

**Its cost.** While there are no blocks, mainnet keeps one more epoch's committees. A slot that is 64 slots old when the next block comes still gets no quorum there, since such a beacon node has not computed its stakes.
