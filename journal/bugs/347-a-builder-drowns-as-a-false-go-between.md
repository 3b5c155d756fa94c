# 347. A builder that was wrongly taken for a bridge missed its own totals

**Open.** The one fix that was built caused worse misses, and was undone. The two below were not tried.

**Found by** the simulated `box-128-thin`, on its own seed, once the mend of [bug 346](346-a-carried-rival-keeps-out-every-sum.md) had moved that. The fix of [bug 54](54-builders-carry-nothing.md) brought it in. It was not shown on real processes.

**How it showed.** With lossy links and skewed clocks, but no split, a builder had four committees' votes 51 ms late (simulated).

**Cause.** Busy nodes took each other for lost, and complained. The builder reached both, and so said that it was a go-between. Dozens of mergers then asked it for cover, and it gathered and checked their originals on a fifth of a core, ahead of the deadline.

**What failed.** A node that knew of more than eight go-betweens on the roster asked a builder only from the last call on. That seed then had no miss. But a tester let two of 14 real nodes reach the rest only through a builder, and cut one link among those twelve, which makes ten of them go-betweens.
With round trips of 180 to 200 ms, 9 of 24 slots had misses, for 1 of 16 without that rule (measured).

**Left to try.** Wait only if the roster's go-betweens name every node that we have lost. Or have a builder that is behind with its own totals gather nothing.

**Test,** which is expected to fail: `known_issue_347_a_builder_that_is_wrongly_taken_for_a_bridge_gets_its_totals_in_time`. Four other seeds, of ten slots each, have no miss, but they end as the skew begins, and this miss came under it. So how often it happens is not known.
