# 271. One failed request for a block made a watch take a signer's own vote for another's

**Who found it.** A tester who attacked the fix of [165](165-watch-beside-a-beacon-chain.md), on real processes.

**How it showed.** A signer restarted late in an epoch, and its last vote was in the next epoch's first block, so `liveness` called it live there, as Lodestar's does. One request for a block got a 500 or a 429.
The key was withheld for good, under a false `RISK OF SLASHING` (4 of 4 cases, measured).

**Cause.** Blocks that could not be read were taken for blocks that carried no vote over.

**Fix.** Without the blocks, `liveness` is not believed either way: the answer is a 503, and the watch asks again.

**Test.** The `test_271_` story in `interop/`. The tester's four cases sign again (measured).

**Cost.** Beside a beacon node that never serves blocks, a key that votes in another client is no longer named. It does not pass either.

**Attacked** by a tester, on real processes (measured, mostly one run of each case). While 15% of the requests for blocks failed, a key with a carried-over vote of its own passed, as did one with no vote. Through one node a real twin was still seen after a failed request. Through two, that failure let the key pass, which this fix had caused: [290](290-one-nodes-none.md).
