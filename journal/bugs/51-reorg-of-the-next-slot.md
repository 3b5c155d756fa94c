# 51. A reorg of the next slot dropped the running slot's frames

**How it showed.** Of 1,000 late votes that were waiting for the uplink, 780 never reached their mergers. And a vote that was being checked at a reorg was told that its slot had ended, while it ran.

**Cause.** Replacing a slot used the step that ends one, which drops the frames of all slots up to it.

**Fix.** Only the replaced slot's frames are dropped. The vote that was being checked is told `too_early`, as those that waited are, so that its client sends it again.

**Tests.** `a_reorg_of_the_next_slot_keeps_the_running_slots_unsent_frames` and `a_vote_that_is_being_checked_at_a_reorg_is_not_told_that_its_slot_is_over`.

**Cost.** None.

**Attacked.** A second reader replaced the next slot up to four times at every node of 300 networks, and read each place that drops frames. No fault was found. Those runs had no frames of the running slot waiting, so only the first test shows that part.
