# 170. A 429 or 408 from the first beacon node stopped all votes of a signer apart

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The first beacon node refused questions about duties as a rate-limiting proxy does. With a healthy spare, a signer apart had 0 of 96 votes (measured). Stock clients got the refusal too.

**Cause.** The relay went on to the next node only after a server's error.

**Fix.** It goes on after those two as well, as posts of votes always did.

**Test.** The `test_170_` story in `interop/`. The tester's cases have 96 of 96 (measured).

**Cost.** None.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). After a 429 a block went on to the spare. After a 429 on the duties of an epoch that the node did not yet hold, a client got those of a spare on another fork, under that fork's `dependent_root`. No vote was shown to be lost by that.
