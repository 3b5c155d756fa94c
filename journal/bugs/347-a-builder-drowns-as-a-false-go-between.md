# 347. A builder that was wrongly taken for a bridge missed its own totals

**Found by** the simulated `box-128-thin`, on its own seed, once the mend of [bug 346](346-a-carried-rival-keeps-out-every-sum.md) had moved that. The fix of [bug 54](54-builders-carry-nothing.md) brought it in. It was not shown on real processes.

**How it showed.** With lossy links and skewed clocks, but no split, a builder had four committees' votes 51 ms late (simulated).

**Cause.** Busy nodes took each other for lost, and complained. The builder reached both, and so said that it was a go-between. Dozens of mergers then asked it for cover, and it gathered and checked their originals on a fifth of a core, ahead of the deadline.

**Fix.** Rule 17. A node that knows of more than eight go-betweens on the roster asks a builder only from the last call on.

**Test.** `a_builder_is_asked_for_cover_only_from_the_last_call_if_many_roster_nodes_reach_both_sides`. That seed has no miss now, but the change moves it too, so that proves little.

**Cost.** If nine hostile nodes pose as go-betweens, and a builder is the only true one, votes cross it up to half a second later.

**Attacked.** At `0b66e304` that cost needs no hostile node. A tester let two of 14 real nodes reach the rest only through a builder, and cut one link among those twelve, which makes ten of them go-betweens.
With round trips of 180 to 200 ms, 9 of 24 slots had misses, for 1 of 16 before the fix, and 1 of 8 with that link whole (measured). The overloaded builder that the fix is for was not run.
