# 1322. When both mergers of a lone row fail late, late votes are lost

**Open, and no fix was tried.** Found by a model that tested the fixes to the core. `a1767648` has it too.

**How it shows.** 48 nodes in one row, with round trips of 260 or 340 ms. A committee's two mergers crash or are paused just after the deadline. 13 to 34 of the other 46 end the slot without a late vote (4 of 4 real runs).

**Cause,** from one simulated trace. Four gatherers hold the vote by 2,900 ms, but followers keep asking the dead mergers. It spreads only by repair, a round trip for each step.

**Left to try.** After the deadline, a gatherer whose mergers do not answer could tell its row that it stands in.

**Test.** `known_issue_1322_a_late_vote_spreads_when_a_lone_rows_mergers_fail`.
