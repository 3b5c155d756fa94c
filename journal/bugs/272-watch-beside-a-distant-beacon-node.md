# 272. A signer apart never passed its watch beside a distant beacon node

**Who found it.** A tester who attacked the fix of [165](165-watch-beside-a-beacon-chain.md), on real processes. That fix caused it.

**How it showed.** With 32 slots an epoch, 4 s slots, and a beacon node 70 ms away, every look timed out, so the keys never signed (2 of 2 runs, measured).

**Cause.** Each look read the whole epoch's blocks afresh, in 66 or more requests one after another. The signer gives up after a slot, and what had been read was thrown away.

**Fix.** The node keeps each block by its root as soon as it is read, so a look goes on where the last was cut short. The chain is still walked from the followed node's head, so orphans do not count.
A signer apart now also logs the node's own reason for a 503. It used to say that the node was down, unfed or without peers, whatever the reason.

**Test.** The `test_272_` story in `interop/`. In the tester's case the key now passes two slots after the epoch's end, with 34 blocks read where there were over 600 (measured).

**Cost.** The votes of about two epochs' blocks stay in memory after a watch, until the next. A later look needs fewer requests.

**Attacked** by a tester, on real processes (measured, mostly one run of each case). A reorg replaced blocks that the node had kept, and a twin in the new branch was seen. Requests that failed midway through a read did not keep a key from passing. Epochs of 32 slots were not tried again.
