# 171. A failed question about the next epoch cost a signer apart the running slot's aggregates

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** A beacon node gave a 500 for the next epoch's duties, late in an epoch's last slot. With `--batches --no-hand-over`, 0 of that slot's 8 votes reached it, in 3 of 3 epochs (measured).

**Cause.** Any failure to read duties ended the signer's session with that node, and with it the aggregators. Each new session died at once.

**Fix.** Such a failure is logged, once a slot, and tried again. A node that is really gone still ends the session, by its heads, its events or its posts.

**Test.** The `test_171_` story in `interop/`. The tester's cases have 96 of 96 (measured).

**Cost.** None.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). The first tester's scripts for this bug and 168 were run again, and all 8 cases pass. The only new try was the failing duties on [155](155-signer-apart-waits-for-duties.md)'s page.
