# 347. A builder that was wrongly taken for a bridge missed its own totals

**Fixed,** at the third try, but for one late seed that the end of this page names. The first two fixes caused misses elsewhere, and were undone.

**Found by** the simulated `box-128-thin`, on its own seed, once the mend of [bug 346](346-a-carried-rival-keeps-out-every-sum.md) had moved that. The fix of [bug 54](54-builders-carry-nothing.md) brought it in. It was not shown on real processes.

**How it showed.** With lossy links and skewed clocks, but no split, a builder had four committees' votes 51 ms late (simulated).

**Cause.** Busy nodes took each other for lost, and complained. The builder reached both, and so said that it was a go-between. Dozens of mergers then asked it for cover, and it gathered and checked their originals on a fifth of a core, ahead of the deadline.

**What failed.** A node that knew of more than eight go-betweens on the roster asked a builder only from the last call on. That seed then had no miss. But a tester let two of 14 real nodes reach the rest only through a builder, and cut one link among those twelve, which makes ten of them go-betweens.
With round trips of 180 to 200 ms, 9 of 24 slots had misses, for 1 of 16 without that rule (measured).
`go_betweens_of_another_cut_do_not_make_votes_cross_a_builder_late` fails with that rule.

The second rule waited only if over eight of the roster's go-betweens were as likely to help: they had named a node that we have lost, or the builder had not. In a split of 48 nodes that 20 of them bridge, four seeds had 4 misses for 22, most of them a builder's.
But of 350 drawn splits that only builders bridge, with a second cut elsewhere, 33 broke delivery for 28, and 7 lost votes for good for 5 (all simulated).

**Fix.** The second rule, but only where all committees together have over 128 mergers, and for any go-between of the roster that has named a node which we have lost. A builder that is the only bridge of so many is late anyway (6 of 6 runs with 64 committees).
With [one scheduler](../scheduler.md) alone, 6 of 11 seeds of the split below missed, and with this rule none (simulated).

**Test:** `a_builder_among_go_betweens_gets_its_totals_in_time`. It has that split of 48 nodes, in which builders missed on three seeds of four, and on none if nobody asks them for cover.
The seed of `box-128-thin` has no miss since the fix of [bug 348](348-a-builders-links-run-out-of-answers.md), which only moved it. Eight other seeds, of six skewed slots each, had none before that fix either. With that fix, a builder is 40 ms late on one of 14 seeds of ten slots, 24, on which it was not before. That was not traced, and no test has it.
The file's own seed must now pass, in `networks_of_128_nodes_keep_the_promises`.
