# 721. Beside a chain, all votes of an empty slot travelled as late ones

**Fixed.** Found by a model that read the design (K58).

**How it showed.** With no block, a signer that hands over votes just after one-third slot. Those votes were marked late, and so were checked and repaired last, although the chain's aggregators need them at the deadline.
Among 96 whole cores, of which two fifths stopped, nodes lacked votes at the deadline on two of four seeds.

**Cause.** The mark keeps late votes out of the way of owed ones. In such a slot there are no others.

**Fix.** Rule 2. Where aggregators wait, a vote that is asked for by the last call is sent as an owed one. The signer votes no sooner than before, since a block at the last moment would then leave its value without aggregators.

**Test.** `beside_a_chain_the_votes_of_an_empty_slot_reach_the_aggregators`, which fails without the rule.

**Cost.** Such votes may set off repair before the deadline. A network on its own chain is not touched.
