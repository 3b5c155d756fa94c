# 369. A client's aggregates took the places of the signer's, and its batch was never published

**Who found it.** A tester of the API and beacon nodes, on real processes, with a script that takes a stock client's steps.

**How it showed.** A batching signer apart and its client were 10 ms from their node, and others handed their votes over. The client had the beacon node's sum signed, and published it first. The batched votes were in no aggregator's first aggregate (10 of 10 slots, measured).

**Cause.** Client and signer aggregate with the same keys, and the chain takes one aggregate from each. The client's was signed at once, whatever it held.

**Fix.** A client's aggregate that lacks the signer's batched votes of that committee is signed once the signer's own aggregates have left, or a fifth of a slot after they are due. It is never refused for that, since the signer's may fail to leave.

**Test.** The `test_369_` story in `interop/` fails without the fix. In the tester's case the batch is published in 10 of 10 slots (measured).

**Cost.** Such a client's aggregates are later by as long as the signer's take, and so can be those that queue behind them. Nothing changes without `--batches`. If the signer's take longer than that wait, the client's still come first.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The batch was published first, with the signer inside and apart. Fifty waiting aggregates were all signed by 0.69 of the slot, and held up no block. Absurd slots and short bitlists caused no panic.
