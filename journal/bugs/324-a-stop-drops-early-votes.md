# 324. An orderly stop dropped early votes of which the node was the only merger

**Found by** a tester of the core, on real processes.

**How it showed.** A client voted early in the slot, at the merger of its home, whose twin was down. That node got a SIGTERM, and left after 1 s. The votes were at no other node, in 8 of 8 cases (measured).

**Cause.** [Bug 94](94-orderly-stop-drops-votes.md)'s stop took a timely vote to leave at once. At its only live merger it waits for the cell, until one-third slot.

**Fix.** A stop waits for a timely vote until 1 s after one-third slot.

**Test.** `an_early_vote_that_was_confirmed_outlives_an_orderly_stop_of_its_only_merger`. The tester's script now loses none, in slots of 4 s and of 12 s (measured).

**Cost.** A stop with such a vote, or with one whose peers have just been lost, takes up to a third of a slot longer.

**After `kill -9`** such a vote was on the disk, and spread only if the node was back within the slot. The tester lost 7 of 39,382 confirmed posts in that way (measured).
So a client's vote that has no other live gatherer now goes to the next in the public order at once (rule 3). The test is `a_clients_vote_leaves_its_only_merger_at_once`. That costs one more copy, and a piece of its own in the column.
With the fix, the tester's two cases keep their votes under `kill -9` in 6 of 6 slots, for none (measured). A vote is still lost if both of its mergers die before one-third slot and one of them was its source. No promise owes it then.

**Attacked.** A tester ran the finder's script with slots of 1, 4 and 12 s, with one merger or a twin that was down, and votes from 0.01 to 0.3 of the slot. None was lost in 11 stops, of which the longest took 4.3 s.

**Attacked again.** A tester ran the second mend on rosters of 4, 6 and 8, with early singles, batches and singles inside batches, while one node was down or cut off and another was killed at 0.32 of a slot. None of 2,259 confirmed posts was lost and no delivery was missed, where the binary before lost 5 with one merger a home.
