# 512. A signer took its own aggregates for another signer's votes

**Who found it.** A model that tested signers beside a beacon chain, on real processes. The fixes of bugs [501](501-the-watch-went-by-the-clock-alone.md) and [506](506-a-vouch-was-not-checked.md) had brought it.

**How it showed.** On a healthy chain, `--watch-epochs` withheld 28 of 32 keys for good. On one that was not justifying, every true vouch was refused (both measured).

**Cause.** Keys that sat out an epoch, or waited for a vouch, still aggregated others' votes. Beacon nodes call an aggregator live, and the record had no vote to explain that.

**Fix.** A key aggregates only in a slot for which the record has its vote, as the operator's guide already said.

**Test.** `test_512_` in `interop/test_restarted_signers.py`.

**Cost.** A key that could not vote no longer aggregates for others.

A validator client's aggregates for a key that waits are [bug 730](730-a-client-hid-a-lost-vote.md).
