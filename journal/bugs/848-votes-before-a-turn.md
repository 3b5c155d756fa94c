# 848. Votes that were cast just before the schedule of forks turned were lost

**Fixed.** Found by a model that tested signers beside made-up beacon nodes, on real processes.

**How it showed.** The first beacon node had missed an upgrade, and the fork's first slot had no block. Its votes were signed under the old version, and no valid one reached the spare (measured).

**Cause.** Nothing shows the fork until the next block. But blocks take a vote for an epoch, and nothing signed it again.

**Fix.** When the fork of this epoch or the last changes, a signer repeats the votes in its record, as it does [after a restart](504-votes-died-with-their-node.md). The values are the same, so no slashing can be made of them.

**Test.** The two `test_848_` in `interop/test_faulty_beacon_nodes.py`, each for both kinds of signer, failed without the fix.

**Cost.** About 8,192 signatures for a turn. The votes are late, so a block gets them only if an aggregator or a proposer's own beacon node still takes them. Batched votes go as singles.

**Under `--no-hand-over`** nothing was repeated at first. Now a vote of a slot whose fork has lost is handed over even there, and the signer's aggregators publish their own sums again. Two more `test_848_` stories failed without that.

**What is left.** A stock client's votes cannot be signed again, and are lost as they would be beside that beacon node.
