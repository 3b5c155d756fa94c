# 581. A silent node's keys were said not to have voted

**Found by** a model that reviewed the design.

**How it showed.** `liveness` said `false` of a key whose operator had not answered, in a running epoch or where votes are handed over. `votes/{slot}` said `not_seen` whoever was silent.
A node's first answer was kept for good, though a late vote or a clock that came back could outdate it. A beacon node that had restarted was believed against its own blocks.

**Cause.** The first two were [choices](../asking-who-voted.md), made so that clients start and dead operators show.

**Fix.** Once a key's duty has ended, every "no" needs its operators and over two thirds of the roster. Answers go stale, and are asked for again. Beside a beacon chain `liveness` also reads the blocks.
In the two new cases the answer of a node that has restarted counts, or each healthy restart would refuse clients for two epochs.

**Tests.** `interop/test_liveness.py`, `a_silent_operators_keys_are_not_called_idle_...`, `a_node_that_is_cut_off_is_not_taken_for_one_that_is_down` and `a_vote_that_a_node_learns_of_after_it_has_answered_...`.

**Cost.** A client with doppelganger protection waits while its key's operator or a third of the roster is silent, and Vero exits on that 503. Such a client can ask its beacon node instead.
A dead operator's keys are `unknown` in `votes/{slot}` until it is named as stopped. An epoch that clients keep asking about costs 250 questions a second at most.

**Left.** An answer is believed for 250 ms, or ten seconds on a roster of 2,500. A node that lies, or is silent and is not the key's operator, still hides a vote.
