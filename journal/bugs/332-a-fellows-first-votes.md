# 332. Builders denied those votes of a cut-off fellow that had not fitted the strangers' share

**Found by** a tester of the fixes of bugs 76 and 77, on real processes.

**How it showed.** One of eight builders was cut off from the roster, and had 1,500 singles. It reached the other seven, and they called some of those validators not live, in 28 of 28 builders and slots (measured).

**Cause.** It gives its fellows as many as [the strangers' share](240-a-strangers-many-singles.md) holds, and 300 to 500 never left it. A builder compares what it holds only with roster nodes, which lacked the same votes.

**Fix.** A builder is given votes by a guest only if that one is cut off, and nothing tells it whether they were all. So it has not witnessed a slot in which it counted one.

**Test.** `a_builder_that_is_given_votes_by_a_fellow_denies_none_of_their_operators_in_that_slot`, which fails without the fix. In the tester's case all 28 answers are now a 503, and with no cut all builders still answer (measured, one run each).

**Cost.** No traffic. Such a builder's aggregates say `"witnessed": false`, even if all votes did come. A stranger that brings a builder one valid vote first, in each slot, holds up the watches that ask only that builder. It cannot do that to a roster node.

**Not built.** Proofs to the fellows would need the same share as the votes, and a sum of them would be a forward with no new vote.

**Not covered.** The roster still denies those votes. To it their source is cut off, which is [bug 1](01-did-not-vote.md).

**Attacked,** by a tester who did not write the fix, on real processes (measured). A builder with 1,500 singles was cut off from the roster, also with all but 30 of them known already. Its three fellows gave a 503 in 27 of 27 answers, and with no cut a 200 in 9 of 9.
All the votes reached them, so this did not exceed the share. Healthy builders gave a plain "no" in all but one answer, also while another builder took votes.
