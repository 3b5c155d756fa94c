# 940. A vote was denied that entered at another node than its operator, which was then cut off

**Narrowed.** Found by a model that checked a record of clients' requests under faults.

**How it showed.** A client got a 200 from a roster node that had just been cut off. All other nodes said `is_live: false`, and `not_seen` or `missed`.

**Cause.** A denial waited only for the key's operators and two thirds of the roster. To wait for every node would let one dead node of 2,500 stop all watches for good.

**Fix.** It also waits for each roster node that was heard in the 64 slots before the epoch began, or since. A watch often begins with its node, which has then heard nobody.
So each answer also names one such node that has fallen silent, under an id that earlier releases ignore. Where votes are handed over to a beacon chain, nothing changes.

**Tests.** `a_vote_at_a_roster_node_that_was_lately_cut_off_is_not_denied_nor_by_a_node_that_has_started_since`, and `a_node_that_has_been_down_for_long_keeps_only_its_own_keys_from_being_called_idle`.

**Cost.** For 64 slots after a roster node stops, no key is called idle, unless that node is back or is named with `--stopped-node`. So watches wait, and `missed` reads `unknown`.
If each of 2,500 nodes has one long outage a month, that is a quarter of the time with 4 s slots (calculated). The audit's clause for idle keys demanded the old answer, and now demands the new one.

**Not chosen.** A node could withhold its 200 until a peer has the vote. But the vote is counted and served there all the same, and its key is running, so the denial would be as wrong and as dangerous. Nor would it bind a node's own signer.

**Left, with no fix.** A node that is cut off sends what a dead one does, so any end to the wait is too soon for some cut, and with no end one dead node stops every watch.
Members and builders are not waited for at all. Anyone can make up any number of them and fall silent, and their owners' neighbours could not name them as stopped.
The tests are `known_issue_940_a_vote_at_a_roster_node_that_has_long_been_cut_off_is_not_denied` and `known_issue_940_a_vote_at_a_guest_that_is_cut_off_is_not_denied`.
