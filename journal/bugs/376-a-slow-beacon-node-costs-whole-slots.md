# 376. Beside a slow beacon node, the aggregators skipped whole slots

**Who found it.** A tester of the connections to other programs, on real processes.

**How it showed.** The only beacon node took 0.65 of a slot to give an aggregate, and as long to take one. A node's signer then published nothing in one slot of three, and logged nothing. That slot's batched votes **reached the chain in no form** (measured).

**Cause.** The aggregators worked on one slot at a time, and then went on from the present one.

**Fix.** Each slot's work begins when it is due, beside any that is still under way. A signer apart takes up all of them after a lost connection.

**Test.** The `test_376_` story in `interop/` fails without the fix. In the tester's case all 13 slots are published (measured).

**Cost.** A slow beacon node can have the requests of two slots at once.

**Attacked,** by a tester who did not write the fix, on real processes (measured). With a beacon node that took 0.65 or 1.3 slots, with cut links and with killed nodes, every slot with votes got its full aggregate. The old program skipped up to half. Retries and fail-overs publish the same aggregate up to four times, as before.
