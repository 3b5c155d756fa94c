# 162. A block that the first beacon node refused never reached a spare

**Who found it.** A tester of clients and beacon nodes suspected it, and the test below showed it.

**How it showed.** The first beacon node answered a client's block with a 400, as one does that lacks the parent. The client got that 400, and the spare, which would have taken it, was not asked. Nor was it while the first hung over the block.

**Cause.** The relay went on to the next node only after a server's error, and copied a block only once one had taken it.

**Fix.** A block goes to the next node after any refusal, and after an eighth of a slot with no answer. The client gets the first success, or else the first refusal.
A block that is posted with `broadcast_validation=consensus_and_equivocation` is left as it was: its client wants it held back if the proposer has signed another, which a spare may not have seen.

**Test.** The `test_162_` story in `interop/`.

**Cost.** A spare checks a bad block too, and may get a slow one just before gossip brings it.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). When the first refused a block with 400, 429 or 503, or hung, the spare got it once, within 0.43 s. A 202 was passed on, and two refusals gave a 400. If the first refuses and the spare hangs, the client waits for the spare, which took 9 s.
