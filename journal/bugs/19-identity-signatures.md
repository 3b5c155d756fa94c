# 19. One roster node could stop any node's checks with identity signatures

**How it showed.** A roster node sent 8,400 singles, 860 kB, whose signature was the identity point. Its victims checked nothing for over a slot, mergers served
200 of 1,000 votes, and nobody was banned. A stranger's copies of one such single took a third of the network thread's core.

**Cause.** The identity was refused without blame, after its check had been charged to the ceiling. At seven eighths of the ceiling a node stops checking.

**Fix.** The kind is a check that counts no vote and convicts nobody, so that it can be asked for without end. There were three.
- No honest node sends the identity, so from a peer it is now a false signature. It is found by its bytes, before any check. From the API or our own signer it is refused without blame.
- Keys that sum to zero passed with any signature in the same way. That is now false too.
- A valid vote that would cancel the total is never counted, so it stays new. Once a duty has met one, such votes are told by their bytes, and cost no check.

A job also passes over no more than 640 entries of a lane, so copies of one message cost each job little.

**Tests.** `identity_signatures_from_one_roster_node_do_not_stop_a_node_from_checking`, `a_strangers_copies_of_one_single_cost_no_more_than_as_many_different_ones`,
`copies_of_a_valid_vote_that_would_cancel_the_total_cost_one_check` and `a_false_signature_convicts_even_if_its_keys_sum_to_zero`.

**Cost.** A change of protocol: a node that sends the identity is now banned for 16 slots.

**Attacked.** A second reader reran the floods of a roster node and of 32 strangers on real nodes. Every node served all 1,000 votes, and the senders were banned. In 5,000 fresh wild networks of the fuzzer no honest node was banned,
and reading the checker showed no other check that counts nothing and convicts nobody. The two new guards hid the planted bug `identity-signature`, which would have failed CI; it now switches them off too, and is caught.
The test of a stranger's copies now ends at the ban, so no test reaches the limit of 640. The simulator's `alarm` and `wave` attackers also send the identity, and are now banned by those who get it.
