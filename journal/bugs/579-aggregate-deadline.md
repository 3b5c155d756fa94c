# 579. The wait for a beacon node's aggregate went by a setting, and not by the votes

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** With `--batches` and hand-over on, beside a beacon node that hung over its aggregate, the batch was published at 0.4 of the next slot. By then that slot's block was made, and a client's aggregate could have taken the aggregator's one turn. Under `--no-hand-over`, a node that held no vote gave a 404 at 85%, though the beacon node's answer was on its way.

**Cause.** [Bug 667](667-slow-aggregate.md) gave the deadline to exactly the nodes that hand no votes over. But batches are never handed over.

**Fix.** The node gives up at 85% if it holds votes that it does not hand over, and otherwise waits as a client would.

**Test.** `test_579_` in `interop/test_aggregators.py`.

**Cost.** With `--batches`, the votes of a beacon node that answers after 85% of the slot are left to other aggregators.

**Not chosen.** A deadline for all would drop a slow beacon node's votes, which a client alone would have published, for votes that have been handed over already.
