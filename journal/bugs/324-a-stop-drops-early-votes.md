# 324. An orderly stop dropped early votes of which the node was the only merger

**Found by** a tester of the core, on real processes.

**How it showed.** A client voted early in the slot, at the merger of its home, whose twin was down. That node got a SIGTERM, and left after 1 s. The votes were at no other node, in 8 of 8 cases (measured).

**Cause.** [Bug 94](94-orderly-stop-drops-votes.md)'s stop took a timely vote to leave at once. At its only live merger it waits for the cell, until one-third slot.

**Fix.** A stop waits for a timely vote until 1 s after one-third slot.

**Test.** `an_early_vote_that_was_confirmed_outlives_an_orderly_stop_of_its_only_merger`. The tester's script now loses none, in slots of 4 s and of 12 s (measured).

**Cost.** A stop with such a vote, or with one whose peers have just been lost, takes up to a third of a slot longer.

**Not covered.** After `kill -9` such a vote is on the disk, and spreads only if the node is back within the slot. To send it to a second node at once would be a new rule of the core.
