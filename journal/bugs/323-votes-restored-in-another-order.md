# 323. A restart dropped confirmed votes, because it counted them again in another order

**Found by** a tester of the core, on real processes.

**How it showed.** A client sent a single, and then two batches that shared only that key. All got a 200. After `kill -9` and a start within the slot, the second batch's other votes were at no node (10 of 10 slots, measured).

**Cause.** Batches were submitted again first, so that no single would keep one out. But a single is a whole piece, and keeps out nothing. Without it the two batches overlap in part.

**Fix.** Singles go first, and then the batches in the order in which they were written.

**Test.** `batches_that_share_a_key_and_were_confirmed_outlive_a_kill`. The tester's script now loses none in 10 slots (measured).

**Cost.** A restart checks singles that a batch would have covered.

**Attacked.** A tester posted drawn singles and overlapping batches to a lone node, and killed it: 4 of 768 committees lost a confirmed vote, against 21 before the fix. A batch that lies inside an earlier one was not written, though it may be the piece that lets a third fit: `abc`, `ab`, `cde` lost d and e in 5 of 5 slots ([bug 330](330-pieces-lost-in-a-restart.md)).
