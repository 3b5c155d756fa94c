# 861. Beside a builder, a one-way cut kept half of the votes from half of the roster

**Found by** a model that tested counting and delivery, on real processes.

**How it showed.** Of 24 nodes, 12 could not hear the others, and a builder reached all. In 3 of 6 such cuts they never got the others' votes.

**Cause.** A builder has few places for [detours](800-no-merge-crossed-a-builder.md). A node that cannot hear gains nothing by one: its frames also arrive directly, and so are answered directly, into the cut. If that side asked first, it took all places.

**Fix.** A node that still hears one which it has lost says so in its request, and such nodes have places of their own.

| 60 drawn cuts of 20 to 96 nodes that only builders bridge (simulated) | runs with a miss | misses |
| --- | --- | --- |
| one way | 13, now 0 | 3,056, now 0 |
| both ways | 1, as before | 40, now 26 |

Two more ways to waste a detour were read from the code, and shown only by tests:
- A node that had died kept its place until the next slot's end. A guest with no place left now probes those that it serves.
- A builder that reached the roster only through another made offers too, though no packet passes two guests. The one between would count those as `malformed`, which may be what an earlier tester saw. Two tries on real processes counted none.

**Tests.** `votes_cross_a_builder_against_a_one_way_cut`, `nodes_that_have_died_give_up_their_places_at_a_guest` and `a_guest_offers_no_detour_to_a_node_that_it_reaches_only_through_another`. The tester's case now passes.

**Cost.** In a one-way cut, or as a split heals, a guest can serve twice as many nodes from the same share. While it has no place left, it sends each client up to 16 probes a slot.

**Not chosen.** To answer by the way of a frame's second copy would mean opening replays. And a guest cannot tell that a node is of the previous release, which drops its detours as `malformed`. That wastes only the share: no sender is blamed, and builders still carry originals.

**What it broke.** At first a node kept its kind of place for as long as it renewed it. A model that attacked the fix turned the cut round, and the newly unheard side then found none.
Each request now counts as what it says (`when_a_one_way_cut_turns_round_the_other_side_gets_the_places_of_the_unheard`).

**A few deaf nodes.** If under a quarter were deaf, the others had lost too few to ask for a detour. So a node also asked once it had heard a lost node for two rounds.
`votes_cross_a_builder_to_a_few_nodes_that_hear_no_others` was an expected failure. Its scenario missed on 12 seeds of 12, and now on none (simulated).

**What that broke.** One lost probe made a healthy node seem deaf, so healthy networks took detours, and two saved tests flipped: a tenth of 2,500 nodes cut off (7 and then 63 misses), and a split in a network that lags.
To probe the other again first flipped two other tests. Now a node is deaf only once it has left three probes in a row unanswered, which changes nothing in a healthy slot. On a roster of over 512 the rule is off, so the bug stays there, with no test.

The traced miss at 2,500 nodes was [bug 57](57-full-size-under-faults.md)'s. The source with the fullest uplink was on the small side, and reached a live gatherer only after the last call. Sending its roll call ahead of its copies left 5 to 66 of the 63. So that test passes with little to spare.

**Still open for a few deaf nodes.** The rule of three probes passes the simulator's test, but not on real processes. A model that repeated the check of the promises made one or three of 24 nodes deaf.
The cut's first slot missed in 11 of 24 runs, and four slots in 11 of 12. With the rule of two rounds, at `73dac337`, none did (measured, in turn). We infer that nothing sends a lost node three probes soon enough.
The next thing to try is to probe such a node in each round. That came too late for a full CI, and each form of this rule has flipped saved tests. No test in the project shows it.
