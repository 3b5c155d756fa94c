# 167. Beside a beacon chain, `liveness` denied votes that the node itself had counted

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** With `--no-hand-over`, a vote got a 200 and `voted` listed it, while `liveness` at the same node said `false` (measured). A client's doppelganger check would then start that key a second time.

**Cause.** The request was relayed, and the beacon node had not been given the vote. Nor is it ever given a batch.

**Fix.** In the beacon node's answer, the node sets those live that it has counted itself.

**Test.** The `test_167_` story in `interop/`. The tester's case says `true`.

**Cost.** None worth measuring.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). `liveness` called live exactly those whose votes the node had counted. A past, a coming and a huge epoch each got a 200, as did a huge index.
