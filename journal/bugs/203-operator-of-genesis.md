# 203. After a roster edit, "did not vote" went by a key's operator at genesis

**Found by** a tester of the operator's tools.

**How it showed.** An edit had moved eight validators to a node whose row was then cut off, or that had missed a later edit. `liveness` said false of them, and a watch passed their keys, which then **signed in two places** (2 of 2 each, measured).
`/eth/v1/node/peers` also left out nodes that had joined, and gave old addresses.

**Cause.** The feed gives the registry and roster of genesis. These answers did not add the network file's changes, as the calendar does.

**Fix.** Nothing is denied of a validator while any node that the feed or the file names as its operator is out of reach, in whichever epoch that is. Keys are moved by hand, so they may be ahead of an edit or behind it. The list of peers goes by the present roster.

**Tests.** `the_larger_side_says_nothing_of_a_validator_that_an_edit_has_moved_to_a_row_that_it_has_lost`, and a last step in `running_nodes_that_the_file_adds_open_their_ports_and_hear_each_other`. The tester's three cases now hold (measured).

**Cost.** A moved key's watch also waits while a former operator's row is out of reach, for as long as that node is on the roster.

**Attacked.** Another developer reran the three cases, and tried the reverse. With the former operator alone down, the watch passed. With its whole row down it waited, as it is meant to, and passed if that node had been removed from the roster (measured, one run each).

**Attacked again.** A tester found that both first cases hold for edits of the file, but not for an external chain's moves ([bug 281](281-operators-that-a-chain-has-replaced.md)).
