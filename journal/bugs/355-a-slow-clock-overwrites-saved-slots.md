# 355. A start under a slow clock overwrote saved slots

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** A node restarted with its clock 9 s behind, which was put right 5 s later. It then served 8 votes for four slots of which it had served 24, and so did its next life.
On a roster of one it served none, and said that a validator had not voted which it had called live before (measured).

**Cause.** It ran those slots again from nothing. What an earlier life had saved was used only if this life had no result, and the new result replaced the file.

**Fix.** When a slot ends that an earlier life has saved with a vote that this life lacks, this life has not witnessed it, and the fuller result stands, in memory and on the disk.
A saved result also stands for a slot that this life has missed. And `liveness` gives a 503, never `false`, for a validator whose place is set in a saved slot, whatever the clock says.

**Test.** `a_life_under_a_slow_clock_neither_overwrites_nor_denies_what_an_earlier_one_has_saved`. The tester's three cases now keep every vote.

**Cost.** For the rest of that life such a slot says `"witnessed": false`. While the wrong clock shows it as running, it is served as it stands, like any running slot.

**Attacked,** by a tester who did not write the fix, on real processes. It broke the first form three times (measured).
- A watch took the node's own votes of the earlier life for another signer's, and its keys stopped signing. A saved vote is now a doubt that the watch waits out, and no sighting. The first test asks for that too.
- One life's whole result won, so the votes that only the other had confirmed were dropped. Now each committee and value is joined by itself: two aggregates are added if they are disjoint, and else the fuller stays. That test is `two_lives_of_one_slot_keep_all_votes_that_can_be_joined`.
- With a clock over 64 slots behind, each saved slot gave way just before the node ran it again. Now none gives way until it has been passed, and each is written again then. That test is `a_life_that_begins_before_all_saved_slots_drops_none_before_it_has_run_it`.

The tester's scripts now keep every vote, and its watch passes. Two aggregates that overlap in part cannot be joined, and a lone node cannot know of slots that it no longer keeps. The expected failure `known_issue_355_two_lives_whose_aggregates_overlap_in_part_keep_all_votes` shows the first.

**Attacked again,** by another tester (measured). Two lives' votes under a slow and under a fast clock were joined, and outlasted a third life, unwitnessed. A watch after such a restart passed in both cases. A clock over 64 slots behind was not run again.

After that, one more rule was changed: a slot that this life has missed stays so, unless the earlier life has saved all that came of it. The test is `a_missed_slot_stays_so_unless_an_earlier_life_has_saved_all_that_came_of_it`.

**Attacked** after the last mend, by a tester who did not write it (measured). Two lives' votes under a fast and under a slow clock were still joined, and outlasted a third life, unwitnessed (3 of 3). A missed slot, which is what the mend changes, was not brought about.

**Outcome.** Fixed. The earlier aggregate stays, and one that overlaps it is listed beside it. The tests are `two_lives_whose_aggregates_overlap_in_part_keep_all_votes` and `what_was_served_stays_on_every_outlet_whatever_later_lives_count`. See [across-a-restart](../across-a-restart.md).
