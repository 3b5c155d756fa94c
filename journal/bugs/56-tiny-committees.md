# 56. A committee of two to four ran out of answers

**How it showed.** In a committee of two, 13 of 30 nodes ended the slot without a late vote, with no fault.

**Cause.** Promise 2 allows a link fewer answers than the committee has members. The merger then pushes the originals, but promise 2 also refuses a forward whose voters have all been forwarded, and that vote had left in a cell.

**Fix.** The sum of one vote is now its single, so a cell of one can be pushed again to anyone. Where a vote has left only in a larger cell, the merger offers it, and the follower turns to the next merger, whose answers are unused.

**Tests.** `a_late_vote_reaches_everyone_in_a_committee_of_two`, and seed 800 of `seeds_that_once_failed_pass`, a committee of three.

**Cost.** None in a committee of a usual size.

**Attacked.** A second reader ran 6,000 fresh fair networks of the fuzzer, many with committees of one to three, and no vote was missed. No single that was made from a sum was false, in those or in 5,000 wild ones.
In a committee of one or two, a node that restarts in the slot may not get a vote again. It is not owed that slot.

**Builders.** A tester of the core then found, on real processes, that a builder never got the second vote of a committee of two whose heads differed. The originals were pushed only to roster nodes and named builders, and a builder held them until the deadline as strays.
Now any asker gets them in a committee of up to 48, and what was asked for is not held. The test is `a_builder_gets_each_timely_vote_of_a_tiny_committee_whose_heads_differ`.
That tester's script now passes 20 of 20 cases (measured). Another tester found that such a committee's late votes did not cross a bridge, which was mended with [bug 49](49-bridges.md).
