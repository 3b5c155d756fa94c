# 97. Votes that every node held were called `left_out`

**Found by** a tester of the core, with no fault.

**How it showed.** A client sent its votes to a node off the roster, and then to its own, which merged that committee. That one raised the alert on votes left out, although all five nodes held them.

**Cause.** The second copy is a repeat, which the core does not carry, and so gets no receipt for.

**Fix.** A vote that a guest had brought first, and that no peer confirms, is `counted` with the reason `from_elsewhere`, like any other that entered the network at another node.

**Test.** `a_receipt_counts_for_our_own_seats_only_whether_it_comes_before_the_vote_or_after` has a case for it.

**Cost.** If such a vote does get no further, this node raises no alert. The node that took it first still does.

**Attacked.** A tester who wrote none of it found no false `left_out` in 749 checks, but for four in one run with cuts. Those came from the node that was cut off, with the reason `no_peers` (measured).
