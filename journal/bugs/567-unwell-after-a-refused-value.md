# 567. Health stayed 503 after the beacon node was well again

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** One slot's value was refused. Health was 503 until a third into the next, when a proposer needs the node (measured).

**Cause.** Only a value cleared the fault, and none is asked for before the block.

**Fix.** With no better beacon node, the fault ends with its slot. The first refusal in the new slot brings it back.

**Test.** `test_567_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Beside one that refuses all values, health is 200 from each slot's start until the value is asked for.
