# 930. Votes that a beacon node had taken were called `not_signed`

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** A slot had counted one vote, and so kept its committees through a reorg. The node's own keys voted by the new ones, and were counted as missed duties (measured).

**Cause.** A vote with no seat in the slot was dropped without a note. The same had been mended for a turn of the schedule of forks only.

**Fix.** It gets the same note, and so the outcome `unknown` until a block holds it.

Its test showed a second wrong answer: a key whose new seat had a bit set, by the validator that sat there before, was called `counted`. In such a slot no bit speaks for an own vote now.

**Test.** `test_930_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** None known.
