# 760. A vote that was signed and handed over was called `not_signed`

**Fixed.** Found by a model that attacked the fix of bug 756, on real processes.

**How it showed.** The schedule of forks turned after the next slot had been prepared. A beacon node got that slot's valid votes, but `votes` said `not_signed` and `no_head` (measured).

**Cause.** Such votes skip the core, and only the core told the ledger that a vote had been signed.

**Fix.** The signer's host enters them. They are `unknown` and `not_witnessed` once a beacon node has taken them, and else `not_handed_over`, until a block shows them.

**Test.** `test_760_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None known.

**Also.** `own_votes_not_in_blocks` left such votes out, as a model saw by reading. It now counts them (`a_vote_that_only_the_beacon_nodes_got_counts_as_missing_if_no_block_takes_it`).
