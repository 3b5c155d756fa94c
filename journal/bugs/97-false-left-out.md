# 97. Votes that every node held were called `left_out`

**Found by** a tester of the core, with no fault.

**How it showed.** A client sent its votes to a node off the roster, and then to its own, which merged that committee. That one raised the alert on votes left out, although all five nodes held them.

**Cause.** The second copy is a repeat, which the core does not carry, and so gets no receipt for.

**Fix.** A vote that a guest had brought first, and that no peer confirms, is `counted` with the reason `from_elsewhere`, like any other that entered the network at another node.

**Test.** `a_receipt_counts_for_our_own_seats_only_whether_it_comes_before_the_vote_or_after` has a case for it.

**Cost.** If such a vote does get no further, this node raises no alert. The node that took it first still does.

**Attacked.** A tester who wrote none of it found no false `left_out` in 749 checks, but for four in one run with cuts. Those came from the node that was cut off, with the reason `no_peers` (measured).

**Traced.** We searched the testers' records for `left_out` in slots in which every node held all that this one did (measured). Besides the case above, the reasons were `no_peers`, `stalled`, `late`, and `not_merged` around a cut, a pause or a restart.
In each a peer had the vote, and no way or no time to say so: a vote that came at 3,934 ms of a 4 s slot was at every node. The node cannot know that, so it guessed.

**Mended again.** It says `left_out` only of a vote that came by half slot, in a slot that it witnessed. Otherwise the outcome is `unknown`, with the same reason and advice. The alert, the log and `doctor` count both as before.
The test is `a_vote_that_no_peer_could_have_shown_is_not_called_left_out_and_raises_the_alert_all_the_same`. It fails without its fix, and so does the one above.

**What that costs.** A script that looks for `left_out` at a cut-off node must look at `reason`, or at the counter. That counter still counts such votes when they did arrive.
