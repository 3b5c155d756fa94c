# 349. No vote of a committee crossed a builder that had its whole column behind it

**Mended.** Found among whole cores while tracing [bug 348](348-a-builders-links-run-out-of-answers.md). It was not shown on real processes.

**How it showed.** In one row of 14 nodes, a committee's two mergers reached the others only through a builder. Neither side got the other's votes of that committee, in 16 of 16 slots (simulated).

**Cause.** A node that is no merger asked for cover only in trouble, and two silent nodes of 14 are no trouble. So none of the twelve asked, and a builder gathers only from those who do.

**Fix.** In a small network, a node that has lost every merger of a committee, and a node that a go-between has named, asks for cover too. None of those slots misses now.

**Test.** `votes_cross_a_builder_that_has_a_whole_column_behind_it`.

**Cost.** Such nodes also ask the roster's go-betweens. Of 350 drawn splits that a roster node or nothing bridges, none fails, where one did (simulated).

**Hardly attacked.** A tester who did not write the fix put a committee's two mergers behind a builder, in one row of real nodes. None of 10 slots had a miss (measured). That was one run, and the old program was not run beside it.
