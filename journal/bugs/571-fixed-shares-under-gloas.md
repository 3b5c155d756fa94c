# 571. Under Gloas, a last resort was cast after aggregation

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** It was cast at 0.61 of the slot, and aggregates are due at 0.5 (measured).

**Cause.** That wait, and others, were fixed shares of the slot.

**Fix.** The waits for the last answer and the last resort are shares of the time between the two deadlines. The relay's patience is a share of the time until votes are due. Before Gloas, all are as they were.

**Test.** `test_571_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Under Gloas a beacon node has a quarter less time before a spare is asked. It is still called slow only after a quarter of a slot.
