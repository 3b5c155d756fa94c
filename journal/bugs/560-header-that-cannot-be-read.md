# 560. A header that no beacon node could give stopped the reading of blocks

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** No later vote was found in a block for 64 slots.

**Cause.** The walk back from the head was all or nothing.

**Fix.** The walk keeps what it has found, notes a gap, and tries that again in each slot. No vote from before a gap is called missing.

**Test.** `test_560_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** When a gap closes, the later blocks are read again.
