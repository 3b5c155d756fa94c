# 940. A vote was denied that entered at another node than its operator, which was then cut off

**Narrowed.** Found by a model that checked a record of clients' requests under faults.

**How it showed.** A client got a 200 from a roster node that had just been cut off. All other nodes said `is_live: false`, and `not_seen` or `missed`.

**Cause.** A denial waited only for the key's operators and two thirds of the roster. To wait for every node would let one dead node of 2,500 stop all watches for good.

**Fix.** On a roster of up to 100 it waits for every node, until that is named with `--stopped-node`. On a larger one it waits for each that was heard in the 3 slots before the epoch began, or since. For about as long, a node that is cut off may still look well to its clients.
Each answer lists the nodes that its sender has so heard ([bug 1060](1060-a-fresh-cut-was-denied.md)). Where votes are handed over to a beacon chain, nothing changes.

**Tests.** `a_vote_at_a_roster_node_that_was_lately_cut_off_is_not_denied_nor_by_a_node_that_has_started_since`, `a_vote_at_a_roster_node_that_has_long_been_cut_off_is_not_denied`, and those of bug 1060.

**Cost.** On a small roster no key is called idle while any node is down and not named. On a large one that holds for the epoch in which a node stops, and those that begin within 3 slots. So a watch begins again, and `missed` reads `unknown`. Under faults a small roster [clears few idle keys](1383-checks-that-were-loosened.md).
A member or builder cannot ask a node that has since left the roster, and so cannot tell for that node's epochs. The audit's clause for idle keys demanded the old answer, and now demands the new one.

**What was tried.** The wait was first 64 slots, which covers most cuts, and passed its tests. But if each of 2,500 nodes has one long outage a month, that stops every watch for a quarter of the time with 4 s slots (calculated). With 3 slots it is under 2%.
At first any frame counted as being heard. A model that attacked the fix made one node deaf, and that stopped every watch without end. Now only a prompt question or answer of a comparison counts
(`a_large_roster_waits_for_each_node_that_has_just_fallen_silent_and_for_none_that_is_long_down_or_slow`).

**Not chosen.** A node could withhold its 200 until a peer has the vote. But the vote is counted and served there all the same, and its key is running, so the denial would be as wrong and as dangerous. Nor would it bind a node's own signer.

**Narrowed again.** On a large roster a node remembers whom each other named in its answers about the last two epochs, and such a key waits for that node however long it is silent
(`on_a_large_roster_a_key_waits_for_a_node_that_it_last_voted_through_however_long_that_is_silent`). It knows this only from its own inquiries, and forgets it at a restart.
A node also waits for the guests that it names, as for a large roster's nodes (`a_node_waits_for_a_guest_that_it_names_and_has_just_heard_but_not_for_ever`). So a restart of such a builder can cost a watch there an epoch or two.

**Left, with no fix.** A node that is cut off sends what a dead one does, so any end to the wait is too soon for some cut, and with no end one dead node of a large roster stops every watch.
A node that has witnessed no slot for as long, as one whose chain is down, compares none, and so may count as down as soon as it is cut off.
Other members and builders are not waited for. Anyone can make up a builder, and any staker a member, and have it fall silent in each epoch.

**Why no rule of the asker can mend it.** Take two networks that differ only in a guest which was cut off before its first packet, and at which a key votes. Every other node gets the same bytes in both, so it gives the same answer.
To be right in the first, it must say "cannot tell" in the second too, and so for every key of every network, for ever. No watch would then end. A long cut on the roster is the same, with a dead node in the second network.
There the owner can tell the two apart, with `--stopped-node`, and up to 100 nodes must. With 2,500 nodes that are each down for an hour a month, some node is down for 97% of the time (calculated), and a hostile one could be for good.
So "not live" means that no vote has reached the connected network, which is all that it means at a beacon node. Only the cut-off side could act, by signing nothing without a lease from the roster, and the promise of delivery forbids that.

The tests are `known_issue_940_a_node_of_a_large_roster_that_has_long_been_cut_off_is_waited_for` and `known_issue_940_a_vote_at_a_guest_that_is_cut_off_is_not_denied`.
