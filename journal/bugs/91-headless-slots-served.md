# 91. A slot in which the chain told a node nothing was served as final and empty

**Found by** a tester of clients and beacon nodes.

**How it showed.** A builder's beacon node was down for two slots. Its peers held 8 votes in each. It gave a 200 with none, for good, so its user did not ask another node.

**Cause.** A node counts votes only for values that its chain knows. Whether a slot was final did not depend on that.

**Fix.** If the chain has given no value by two thirds, the running slot gets a 503 until it does. An ended slot gets one if it never did, or if the first value came in the last eighth.
Values that were only expected do not count, since a few late votes for the old head would pass for the whole slot. An aggregator beside a beacon chain is still given what the node holds.

**Tests.** `test_91_a_slot_in_which_its_chain_told_it_nothing_is_not_served_as_empty`, and a case in the tests of `attendance`.

**Cost.** A slot that the chain skips for everybody is a 503 at every node, where it was an empty list.

**Attacked.** A tester who wrote none of it made a node's head late or missing. It served all 500 votes or gave a 503, in 40 of 40 cases (measured).
