# 513. Votes that only aggregators publish were lost in a crash

**Who found it.** A model that tested signers beside a beacon chain, on real processes.

**How it showed.** With `--batches --no-hand-over`, a node was killed after its vote, and was back in the next slot. Those votes reached no beacon node (measured).

**Cause.** Aggregators went by the slot's plan, which is only in memory. [Bug 504](504-votes-died-with-their-node.md) repeats only singles, and only with hand-over.

**Fix.** After a start, the signer sums the votes of the record's last slot, seats them by the chain's present duties, and has its aggregators publish them.

**Test.** `test_513_` in `interop/test_restarted_signers.py`.

**Cost.** After most restarts, beacon nodes get one slot's aggregates from aggregators that they have heard already.
