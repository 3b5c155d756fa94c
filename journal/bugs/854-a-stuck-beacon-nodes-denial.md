# 854. A stuck beacon node's "not live" was passed on

**Fixed.** Found by a model that attacked the third fix of [562](562-fork-withdrawn.md), on real processes. That fix had made it last longer.

**How it showed.** The only beacon node had missed an upgrade, or was merely stuck, and called itself synced. A key voted elsewhere on the chain, and a client was told `is_live: false` (measured).

**Cause.** The signer's own watch waits for blocks. A client's question went by the beacon nodes' word alone.

**Fix.** No validator is denied while a fork is in doubt, or until some beacon node's head has reached the epoch. For the running epoch, the one before will do.

**Tests.** The two `test_854_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** If a chain has halted and all its clients then restart with doppelganger protection, one must go without it. A chain that has had no block at all is exempt.

**What stays a limit.** A beacon node that has got stuck within that epoch looks like one on a chain with some empty slots, and does not hear a vote outside Sealcast.
