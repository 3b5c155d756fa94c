# 735. Requests that waited for a hung node held up those that need no node

**Who found it.** A model that read what is left of [bug 313](313-a-clients-vote-by-an-old-time.md), and showed it on real processes.

**How it showed.** While a remote signer's only node hung, four requests for a block kept a RANDAO reveal waiting until they were refused. New votes would do the same to payload attestations.

**Cause.** They shared lanes, and a request keeps its place while it waits for a word on the time.

**Fix.** What is urgent and cannot be slashed has a lane of its own.

**Test.** `test_313_blocks_that_wait_...` in `interop/test_restarted_signers.py`.

**Cost.** None.

**What is left.** New votes and blocks still wait, which loses nothing: the only safe answer before a node has spoken is a refusal.
