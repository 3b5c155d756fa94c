# 25. A valid file with a large committee, or a reorg that shortened the registry, caused a panic

**How it showed.** A network file with one committee of 66,000 passed every check, and `network new` itself advised raising the limit that allowed it. Every node then
ended with a panic. On a growing chain all would have died in one epoch. Apart from that, the verifier panicked if a reorg dropped the newest validator between the drawing of
a slot and its first check.

**Cause.** The core numbers seats in 16 bits, and nothing before it knew that. The verifier took the feed's registry of the moment, and not the one that the slot was drawn from.

**Fix.** A committee has at most 65,534 members. The network file, a chain of one's own and a beacon node's committees are each checked for that, and the error names the fix.
The limit is on the committees and not on the setting, so a file with a high `max_validators_per_committee` and small committees still loads. The calendar checks again for the feed of
a program that embeds a node, and also that each member is in the registry. It then hands the verifier the slot's registry. For a slot that it was not told of, the verifier uses the
feed's only if that has every member, and else skips the check and blames nobody. `checker_threads` is now at most 1,024.

We also ran four nodes and a signer apart on each of about 60 network and settings files with values at their extremes, one with a committee of 65,534, and none panicked.

**Tests.** `a_committee_that_no_node_can_seat_is_refused_whatever_the_files_own_limit`, `a_deposit_that_would_make_a_committee_too_large_to_seat_is_refused`,
`committees_that_cannot_be_seated_end_no_node`, `a_view_that_is_older_than_the_feeds_registry_ends_no_thread` and `a_view_is_checked_by_the_registry_that_it_was_drawn_from`.
The first reproduction now stops at an error that names the limit.

**Cost.** One more pass over a slot's members when it is prepared.

**Attacked.** A second reader put 160 nodes, each with a signer apart, beside beacon nodes that spoiled their replies and events at random: numbers up to 2⁶⁴ − 1, roots and bitlists of
wrong lengths, and lists that were empty, doubled or reversed. Some 22,000 replies were spoiled, and nothing panicked. The only nodes that ended were told at their start that
their beacon node is on another chain, as documented. No existing test was changed.
