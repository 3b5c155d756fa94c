# 800. No merge crossed a builder

**Mended, within the builder's share.** It is the rest of bugs [54](54-builders-carry-nothing.md) and [348](348-a-builders-links-run-out-of-answers.md). A model that reviewed the known bugs proposed the fix.

**How it showed.** Of 24 real nodes in twelve rows, 8 reached the others only through a builder. No vote crossed, in 5 slots of 5. A builder that reached only another builder had no vote in 9 slots of 9 (measured).

**Cause.** A builder carried votes as messages of its own, and the counting promise lets it send no merge. It could not check all originals of a large network, and some votes have no original left.

**Fix.** The invariant is that *a frame is its sealer's, whichever way it came.* A guest passes on [sealed packets](../../docs/datagrams.md#detours), so no rule of counting changes.
A node that has lost a side asks its guests. One that reaches both ends makes it an offer, and the node then sends copies that way. A healthy network sends nothing more, and copies end two slots after a heal.
No guest could carry all that two large sides say, so it serves only a few nodes, and rule 11 makes those go-betweens. Both real cases now have no miss, the cut's first slot included (measured).

| drawn splits that only builders bridge (simulated) | missed in the first slot | in the second |
| --- | --- | --- |
| 30 of 48 to 128 nodes, on one site | 25, now 1 | 25, now 1 |
| the same on three continents | 20, now 2 | 20, now 2 |
| 80 of 4 to 40 nodes, on three continents | 0, now 0 | 1, now 0 |

**Tests.** Four expected failures are now plain tests, such as `a_merge_crosses_a_builder`. New are `votes_cross_a_builder_between_the_sides_of_sixteen_rows`, `detours_end_after_a_heal`, and the files `detours.rs` among the tests of `net` and `operator`.

**Cost.** A packet and an item that older nodes pass over. Up to a quarter of a guest's uplink during a partition, a member's too. A node that has lost a side sends up to 64 more small frames a slot.

**What failed.** At first the requests left ahead of repair, and after a plain crash of half the nodes, random seed 156 was then 7 ms late. They now leave last. That seed had only 38 ms to spare before.
And a cell that left just before a detour opened was never sent again, so mergers now offer each other their votes then. The old test `go_betweens_of_another_cut_do_not_make_votes_cross_a_builder_late` showed that.

**Attacked** by a model that tested the fix. A guest held its payloads for a cookie by the new way, so one that was heard but could not hear lost its own votes. The test is `a_detour_that_brings_no_cookie_holds_back_no_payload`.
The simulator still holds them for that round trip, where a real guest now loses the replies to them.

**Not chosen.** Sending copies through any guest for every silent node needs no offer, but after a plain crash it floods the guests. Builders still carry originals too, since nodes of `a812170d` take no detour.

**What is left.**
- A node can ask only guests that are calling it. On a large roster, a very small side may have none: `known_issue_800_a_lone_node_finds_a_builder_that_has_not_called_it`.
- A packet passes one guest, not two in turn.
- Hostile roster nodes can take a guest's few places, and strangers can empty the pool that an unnamed builder's detours are paid from.
