# 925. The last epoch was not in doubt until the running one had been read

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** A reorg changed both epochs' committees. While the running one's were being listed, the last one's aggregates were offered for blocks, and its blocks were read by the old committees. So a key that had voted was called idle, and **passed a watch** (measured).

**Cause.** Earlier epochs were put in doubt only once the running one had been read.

**Fix.** They are in doubt for as long as the running one is.

**Test.** `test_925_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** Questions about the last epoch get a 503 for that time, even if the reorg has not reached it.
