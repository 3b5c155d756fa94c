# 17. Ended slots were not kept across a restart

**How it showed.** Aggregates are "kept for 64 slots", but after each of 13 restarts on its own disk a node gave a 404 for the slots that it had just served.

**Cause.** The history was only in memory.

**Fix.** Each final slot is written to a file of its own in `data_dir/recent`, after it is served and with no sync, so a failing disk holds up nothing. A slot that
the node missed is not written. There are 64 files, used in turn and read at a start. (At first old ones were deleted, which broke a script that copied a running node's folder.) The checksum covers the slot, the network's constants and keys, and the node's
identity, so a file that is damaged or somebody else's is passed over, and its slot gets an error. Edits of the roster and new forks do not count as
another network. A slot that has not ended by the clock is never served from a file, in case the last life's clock was ahead.

Such slots are only served. The node no longer knows which committees their bits are of, so `liveness`, `voted` and `votes/{slot}` still say that they do not know.
Beside a beacon chain `attestations/{slot}` refuses them too, since a reorg may have made them unfit for a block.

**Tests.** `ended_slots_are_served_after_a_restart_and_one_that_was_cut_short_is_not`, `only_the_last_files_are_kept` and
`nothing_damaged_or_of_another_network_comes_back`.

**Cost.** With 400,000 validators and one value, about 90 kB are written in each slot, and 6 MB kept (calculated).

**Attacked.** A second reader found that a node whose clock was ahead wrote empty results for slots that were still to come. If it was then down for those, its next
life served them as final. An empty result is no longer written if the node had no head, or its peers show that its clock is out
(`a_slot_that_was_ended_by_a_clock_that_was_ahead_is_not_served_by_the_next_life`). Such a slot is a 503 after a restart. A node with no peers on the development chain
cannot tell, and nor can one in the first seconds of a wrong clock. The files' decoder now has the fuzz target `recent_files`, which has run for only 29,000 inputs,
without guidance by coverage.

A third reader read that mend. It only leaves out writes of empty slots, so it can turn an answer into a 503 and cannot lose a vote.
