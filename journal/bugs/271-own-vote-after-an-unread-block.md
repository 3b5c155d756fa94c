# 271. One failed request for a block made a watch take a signer's own vote for another's

**Who found it.** A tester who attacked the fix of [165](165-watch-beside-a-beacon-chain.md), on real processes.

**How it showed.** A signer restarted late in an epoch, and its last vote was in the next epoch's first block, so `liveness` called it live there, as Lodestar's does. One request for a block got a 500 or a 429.
The key was withheld for good, under a false `RISK OF SLASHING` (4 of 4 cases, measured).

**Cause.** Blocks that could not be read were taken for blocks that carried no vote over.

**Fix.** Without the blocks, `liveness` is not believed either way: the answer is a 503, and the watch asks again.

**Test.** The `test_271_` story in `interop/`. The tester's four cases sign again (measured).

**Cost.** Beside a beacon node that never serves blocks, a key that votes in another client is no longer named. It does not pass either. Nobody has attacked this fix yet.
