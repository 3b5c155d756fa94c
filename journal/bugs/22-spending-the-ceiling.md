# 22. Peers could spend the ceiling, so that owed work stopped

**How it showed.** Twenty of 100 nodes probed every 4 ms, and honest nodes held as few as 10 of 800 votes at the deadline. And after 7,000 valid singles from one
peer, a builder counted no late vote (both simulated).

**Cause.** Near the ceiling, work stopped by its kind and not by who had caused it. Acks filled it to three quarters, where totals stop. Singles filled it to
where the lanes of late votes and of guests' originals close.

**Fix.** Rule 15 now goes by the peer.
- Each peer has a share of frames, over the same sliding time as the ceiling. Within that it is served until the node stops altogether. Beyond it, it is served only while three eighths of the ceiling are free, and beyond eight shares only while half is.
  A frame counts as its most urgent content, so a cell that shares one with an ack is not dropped with that.
- Checks for which the ceiling keeps no room, *favours*, have an account of their own. After 4,096, only peers that have had few get more.
- Late votes that we merge or asked for are checked as long as owed ones are.

**Tests.** `probes_from_a_few_roster_nodes_do_not_stop_the_totals`, `a_fifth_of_the_roster_cannot_make_a_node_stop_sending` and `valid_singles_from_one_peer_do_not_stop_a_builder_from_counting_late_votes`.
`a_flooded_node_stays_under_its_ceiling` asked that its flood takes over half the ceiling, to show that it is strong enough. A flood now stops just there, so it asks for 49% to 62.5%.

**Cost.** An untroubled node drops a peer's originals for committees that it does not merge, beyond 4,096 in a slot, unless their mergers are silent. Their source then turns to others.

**In a slot with a fault** any node may have to gather, so nothing was a favour, and valid singles could still close the spare lanes. After 7,000 from one peer, a guest's timely batch reached no node (simulated).
Now, from five eighths of the ceiling of checks on, a node that does not merge them checks such originals only for senders who have had under their share of favours. The lanes close at six eighths.
The test is `valid_singles_from_one_peer_do_not_stop_a_node_from_checking_a_guests_vote_in_a_slot_with_a_fault`. The cost is that one honest source with dead mergers gets about 5,300 singles checked by a spare, where it got 6,350, and must turn to others sooner.

**Attacked.** A second reader reran the probes on real nodes, which served every vote. On whole cores a fifth of 2,000 nodes could still stop a node, which then held 1 vote of 2,000. Replies to digests had the rank of its own requests,
and shares began anew at a slot's end while spending did not. Both are mended: `a_fifth_of_the_roster_cannot_make_a_node_stop_sending`. After that, 28 mixes of probes, digests and strangers on 30 to 1,200 nodes cost no vote.
Nor did valid singles or nested batches from a fifth of the nodes, and honest networks of up to 32,000 singles with dead mergers lost none to the shares or the favours.
Probes could also keep a source's singles from the twin of a dead merger, so that 1,451 of 3,000 missed the deadline. The first copy to each twin now counts as a wave: `probes_do_not_keep_a_large_sources_singles_from_the_twin_of_a_dead_merger`.
The flood test's old bound only showed that its flood was strong. The new one is sound, since the planted bug `no-ceiling` is still caught on that scenario.
Another reader read that last rule. It raises only a frame that carries the first copy of an original given to this node, so no peer can trigger it. What else is in that frame leaves with it.

A tester of the later fix sent 7,000 valid singles of a dead row to one of 8 real nodes, beside a builder's votes, and all were delivered (measured). That was an honest flood, and no hostile peer's was tried.
