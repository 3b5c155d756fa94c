# 754. A first beacon node that stuck before an epoch's end cost a slot's votes

**Fixed.** Found by a model that tested the signer, on real processes.

**How it showed.** It lacked the block that justified the epoch. In the next slot the signer voted from its old source, which no block takes, though a spare had that slot's block (measured).

**Cause.** [A spare's value](31-spare-on-another-fork.md) counted only with the same source.

**Fix.** A later epoch's will do too. The spare's block must still build on the first one's head, so that one would have the same source if it had the blocks.

**Test.** `test_754_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None.
