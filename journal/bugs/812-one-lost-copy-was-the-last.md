# 812. After a stall, one lost frame kept a source's votes from its whole side of a partition

**Found by** a model that looked for [the votes which a real partition's small side never got](../full-size-again.md#why-they-missed). That run's records are gone, so that this was its cause is inferred.

**How it showed.** Whole cores in twelve rows: six nodes lose all frames for up to 400 ms, and then their tenth of the network is cut off. In 250 such slots, 29 times a node lacked a source's votes at the deadline, and 24 times for good (simulated).

**Causes.**
- A gatherer after the first four is sent an original once. It got it again only if it was already silent then. So a source could count on its side's only merger, which had acknowledged nothing. Digests leave out own votes that no sum has shown, so nobody asked, and a source that had a total asked for nothing either.
- A node samples its peers at the slot's first trouble. A stall used that up, and after the true cut it found its lost mergers one at a time.

**Fix.** A chosen gatherer that has acknowledged no copy, and has since answered a probe, gets three more, once. Trouble that has passed renews the sample, once in a slot.

| on those 250 slots | at the deadline | for good |
| --- | --- | --- |
| before | 29 | 24 |
| more copies | 5 | 0 |
| another sample | 24 | 24 |
| both | 0 | 0 |

**Tests.** `a_vote_whose_one_copy_to_its_sides_only_merger_is_lost_is_sent_there_again` and `a_node_that_a_stall_has_troubled_finds_its_side_soon_after_a_true_cut`.

**Cost,** together with [bug 813](813-takeovers-in-a-late-slot.md) (scorecard, 400 nodes, one seed).

| row | misses | frames |
| --- | --- | --- |
| `half-split/stalled` | 2 → 0 | 1,595 → 1,640 |
| `small-side/stalled` | 0 → 0 | 1,002 → 1,005 |
| `small-side/short` | 0 → 0 | 838 → 833 |
| `heal/short` | 0 → 0 | 1,119 → 1,121 |

Of 298 random small networks 7 failed before, and 6 of those after.

**What failed.** On 73 real nodes in twelve rows, a sixth shared a core that stood still for 60% of the time. In 54 slots, 18 of them with a partition, no owed vote was lost for good.
Calm nodes missed or lacked late votes in six. In the three cases that we traced, the source had stood still or been starved for about a second. That is not mended.
