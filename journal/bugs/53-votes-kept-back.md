# 53. Hostile mergers or a hostile supplier kept votes back for good

**How it showed.** Two hostile mergers acknowledged an operator's 100 singles, and showed their sum to it alone. Only 8 reached anyone else. And a vote that a hostile supplier had shown a node before its client posted it was called counted, and never sent on.

**Cause.** Doubt sent only the first 8 of many originals to witnesses, and in each round the same 8. And only an original that adds a vote is carried, while no merger asked a node for what it held.

**Fix.** Doubt now sends each of the other originals to one more gatherer a round. The second case is mended by the rules of [bug 46](46-follower-is-last-holder.md): the node's digest differs, it asks a merger, and that asks it back.
To check and carry an original with no unseen vote would have been simpler, but promise 2 forbids both.

**Tests.** `singles_that_hostile_mergers_show_to_their_source_alone_all_reach_the_witnesses`, `an_original_is_carried_even_if_a_hostile_supplier_has_shown_it_first`, and `fuzz_fair`,
which asks that every honest vote arrives by the slot's end with a fifth of the nodes hostile. About 1 of its networks in 150 failed before.

**Cost.** A source with many singles that is in doubt sends them all again, to one more node each round.

**Attacked.** A second reader made both of a row's mergers hostile, and had them acknowledge none, some or all of a source's singles. Up to 500 singles in a committee always arrived by the deadline. With 1,000 on a 10 Mbit/s uplink and all acknowledged, 12 of 22 nodes lacked some then (simulated).
Of the fuzzer's fresh fair networks, 6,000 small ones passed. One of 150 large ones, seed 1700035, ended with a builder that lacked one late vote. That was not traced to its cause, and has the look of [bug 55](55-late-votes.md).

**Mended since.** A witness pushed each of those 1,000 singles to the column apart, which is a second of a thin uplink. Of over 64 from one source it now pushes the sum. The source sends them in one order, so the witnesses' sums nest.
`many_singles_on_a_thin_uplink_get_past_two_hostile_mergers_in_time` had 15 of 22 nodes short, and has none (simulated). Such a sum can cross a cell that holds some of those singles, and must then be cut. The fuzzer's seed passes too.
A tester then posted overlapping lots of 100 to 300 singles to real nodes, up to half of them paused, with no miss in 32 slots, and five slots with a censoring quarter passed (measured).
