# 1420. A partner's votes hid another signer from the watch

**Who found it.** A model that tested the fix of [bug 1230](1230-the-watch-was-blind-with-a-shared-record.md), on real processes beside a made-up beacon chain.

**How it showed.** A signer of a shared record had its partner's 8 keys, and 8 that still voted through a stock client. It logged that none had been seen elsewhere.
Only [the last answer before the first vote](1231-a-key-signed-before-the-answer.md) still held the keys. When the client missed that one epoch, there were 16 double votes (measured).

**Cause.** A node stops looking at its first signs, and a remote signer takes one node's list. The watch took the partner's keys out of that list, and read the empty rest as "none".
So for the other keys nobody had asked the chain or the peers, or whether the node could see the epoch.

**Fix.** If all that were seen are the record's own, the watch asks again about the keys that the record has not used in that epoch. Only an empty list clears a key.
To have the node always give a whole list would not help a signer whose node is older.

**Test.** `a_partners_votes_do_not_hide_that_another_key_votes_elsewhere`.

**Cost.** One more question in each epoch, if the partner leaves some keys unused. Such an epoch counts only if the node could see it, as with a local record.
A node's doubt about a key that has passed now also begins the watch of the other keys again.
