# 356. Beside a beacon chain, a restarted node denied votes that it still served

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** With `--no-hand-over`, 16 votes got a 200. After a restart the node still served them, but `liveness` said `false` of all 16 (measured). A client's doppelganger check would then start those keys a second time.

**Cause.** The fix of [bug 167](167-liveness-without-own-votes.md) added only this life's votes to the beacon node's answer, and none if the node lacked the epoch's committees, as it does after a start.

**Fix.** Saved slots count too, if their committees are the chain's. If the node has votes of that epoch and cannot tell whose they are, an answer that would hold a `false` is a 503.

**Test.** The `test_356_` story in `interop/`. The tester's case says `true` for the running epoch, and gives a 503 for the last.

**Cost.** After a restart, `liveness` of the epoch before is as a rule a 503, so a doppelganger check can take an epoch longer.

**Attacked,** by a tester who did not write the fix. The votes of the slot in which the node had stopped were still denied, since no aggregates are saved of that (measured, 3 of 3).
Now a `false` is a 503 too if the validator's duty lies in a slot that a stop may have cut short. The test is the second `test_356_` story, and the tester's case gives a 503.

**Attacked again,** by a tester who did not write that mend, on real processes (measured). The node was killed or stopped after a batch, with the signer inside and apart, with and without hand-over, and was back in that slot or the next. In 5 of 5 runs it said `true` or gave a 503 for that epoch, and said `false` again of later ones.
