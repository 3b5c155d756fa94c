# 28. Guests' entries and `.damaged` files grew without bound

## Guests' entries

**How it showed.** Strangers proved their address with a hello under another network's fingerprint, sent one frame under the right one, and went. Fifteen seconds after the last had left,
`sealcast_guests` said 150, although there are 32 places (measured). The node and its core kept an entry for each, and gained four a second.

**Cause.** Such a hello opens a return path and gets no welcome. A frame on that path was enough for the node to take the guest in. But the transport said that a guest had left only if it had been welcomed.

**Fix.** The transport tells of every return path that closes. The node already ignored that news for a guest that it had never taken in.

**Test.** `a_guest_that_was_never_welcomed_is_said_to_have_left_since_it_may_have_been_heard`.

**Cost.** None.

## Records that were set aside as damaged

**How it showed.** A first start on a full disk made a new `.damaged-N` file at each try, 344 in 20 slots (measured), each with a false error.

**Cause and fix.** The failed creation left a file with no header, which the next try took for damage. A file that was empty when it was opened is now emptied again if the opening fails.
And since a disk that truly goes on damaging data would do the same, 16 such files are kept at most: the first 15 and the latest.

**Tests.** `a_record_that_could_not_be_made_is_not_taken_for_a_damaged_one` and `a_disk_that_damages_every_record_does_not_fill_up_with_them`.

**Attacked.** (Guests' entries.) A second reader went through every place in which a return path ends: by its lease, by a new roster, and by a guest's joining it. Each now tells the node, and the
node takes in only a guest that has a path. The first reproduction passes. No existing test was changed.

**Attacked.** (Damaged records.) A second reader read the fix. Only a file that was empty when it was opened is emptied, so no record can be lost that way. No existing test
was changed.
