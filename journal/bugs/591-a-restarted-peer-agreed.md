# 591. A slot was witnessed though a restarted peer served more of it

**Found by** a model that checked a record of clients' requests under faults, on real processes.

**How it showed.** A merger restarted within a slot, and served 43 votes. The others served 38 with `witnessed: true`, and its own log and `slots` said 38.

**Cause.** The comparison and the summary went by this life's core alone. The new test showed a second gap: a peer that had been silent for a part of the slot was not asked at all, though it was back.

**Fix.** Both go by all that the node serves. Up to 16 peers that are back are asked too, but do not count as in reach.

**Test.** `what_an_earlier_life_has_served_counts_in_the_slots_summary_and_in_its_peers_comparisons`.

**Cost.** Up to 16 more questions, in a slot in which peers came back.
