# 85. A signer apart kept a spare beacon node's duties, and lost an epoch

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The node's spare was on a fork with other duties, and its first beacon node failed the signer's long question about duties for a tenth of a slot. No vote of the next epoch was valid (measured).

**Cause.** The signer asked which block decides the duties in one request, and for the duties in others. The node passes each on by itself, so the spare's duties were kept under the first's block, and never fetched again.

**Fix.** A reply that names another block is taken for no answer, and the signer asks again.

**Test.** `test_85_a_signer_apart_takes_no_duties_from_a_spare_beacon_node_on_another_fork`, in `interop/`. The tester's case has all its votes.

**Cost.** None.

**Attacked.** A tester had 96 of 96 votes (measured).
