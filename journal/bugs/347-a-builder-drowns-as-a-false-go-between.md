# 347. A builder that was wrongly taken for a bridge missed its own totals

**Found by** the simulated `box-128-thin`, on its own seed, once the mend of [bug 346](346-a-carried-rival-keeps-out-every-sum.md) had moved that. The fix of [bug 54](54-builders-carry-nothing.md) brought it in. It was not shown on real processes.

**How it showed.** With lossy links and skewed clocks, but no split, a builder had four committees' votes 51 ms late (simulated).

**Cause.** Busy nodes took each other for lost, and complained. The builder reached both, and so said that it was a go-between. Dozens of mergers then asked it for cover, and it gathered and checked their originals on a fifth of a core, ahead of the deadline.

**Fix.** Rule 17. A node that knows of more than eight go-betweens on the roster asks a builder only from the last call on.

**Test.** `a_builder_is_asked_for_cover_only_from_the_last_call_if_many_roster_nodes_reach_both_sides`. That seed has no miss now, but the change moves it too, so that proves little.

**Cost.** If nine hostile nodes pose as go-betweens, and a builder is the only true one, votes cross it up to half a second later. Nobody has attacked this fix.
