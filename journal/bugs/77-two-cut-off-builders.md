# 77. Two builders that were cut off together lost a vote in two small cases

**Found by** a tester of the fix of [bug 54](54-builders-carry-nothing.md), on real processes.

**How it showed.** One builder was given the batch {1, 2, 3}, and the other {3, 4} and then the singles 3 and 4. The first ended the slot without vote 4 (8 of 8, measured).
And a builder that had started with a new identity two or three seconds before the cut exchanged nothing with the other for as long as it lasted (7 of 8, measured).

**Cause.** A single inside a builder's own batch leaves only as an answer, and builders never asked each other. And a newcomer is told of the others at once, but they of it only at their next request, which the cut prevented. Payloads need both to call.

**Fix.** A builder asks a guest whose original cuts across what it holds for the pieces. A builder that meets others calls back a guest that has called it from a proved address.

**Tests.** `a_fellow_whose_batch_cuts_across_ours_is_asked_for_its_pieces` and `a_guest_calls_back_one_that_it_has_not_been_told_of_for_as_long_as_that_calls`. Both of the tester's cases are now whole in 8 of 8 slots (measured).

**Cost.** Up to four requests for each guest and duty. A stranger that calls a builder draws a hello a second to its own address.

**What is left.** By reading, 16 strangers that call a builder first keep out an unnamed fellow. Strangers can keep out strangers; name the fellow.

**Attacked.** A tester gave 2 to 5 cut-off builders drawn overlapping batches and their singles, with loss, delay, a heal or a death, and no vote was missed in 45 slots. But 16 strangers kept a named fellow from being called back (5 of 6 slots, measured). A named one is now called back however many others are: `strangers_keep_no_named_guest_from_being_called_back`.
