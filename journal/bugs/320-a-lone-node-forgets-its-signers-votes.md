# 320. A node that is the whole roster denied its own signer's votes after a restart

**Found by** a tester of clients, on real processes.

**How it showed.** The node voted and served the slot, was killed, and came back at once on its own disk. Until its keystores were open it served no votes with `"witnessed": true`, and called its validators not live.
With slow keystores the slot ended so (3 of 3 restarts in each of 4 runs, measured).

**Cause.** Whether the running slot is witnessed did not ask if the node had begun in it, or had been away. With peers, another condition hid that. And only the signer could give its votes again.

**Fix.** The running slot goes by the same two conditions as an ended one. A node with no roster peer writes its signer's votes to `recent`, as it does its clients', and counts them again before it is ready.

**Tests.** `a_lone_node_that_restarts_serves_its_signers_votes_without_that_signer_and_denies_none` and `a_lone_node_does_not_witness_the_running_slot_if_it_began_in_it`. The tester's script now holds.

**Cost.** One more write and sync in each slot on a roster of one, for which nothing waits. After a stall, `liveness` is 503 for the rest of that slot.

**Not covered.** If all nodes of a larger roster restart within a slot, their signers' votes come back only once the keystores are open. That slot says `"witnessed": false`.

**Attacked.** A tester killed a lone node 40 times in mid-slot, and brought it back with its keys or without: none of its signer's served votes was lost. With `--watch-epochs`, restored votes were not taken for a twin's (4 restarts). Only development keys were used.
