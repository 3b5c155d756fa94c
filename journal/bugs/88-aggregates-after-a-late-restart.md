# 88. A planned restart could lose that slot's aggregates

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** A node or a signer apart was stopped at half a slot, as the guide says, and was back after two thirds. With `--batches --no-hand-over`, none of that slot's votes reached the beacon node (measured).

**Cause.** The aggregators ran at once, before the signer had the slot's duties or the node had its votes again, and did not try again.

**Fix.** In their first slot after a start or a new connection, they wait until the signer knows its duties and the node holds all the votes that it has cast, or until 0.95 of the slot.

**Tests.** The two `test_88_` stories in `interop/`. The tester's six cases have 8 of 8.

**Cost.** If the node does not serve that slot, or lacks one of those votes, its aggregates leave at 0.95, and may miss the next block.

**Attacked.** 17 of a tester's 17 restarts published the full aggregate (measured).
