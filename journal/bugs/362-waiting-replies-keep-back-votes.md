# 362. Replies that waited kept back the other votes of a signer apart

**Found by** a tester of clients, from the code.

**How it showed.** On real processes, behind a front that held the node's replies, a signer sent nothing after its eighth post. A network of twelve rows or more holds the reply to a late vote until its wave ([bug 94](94-orderly-stop-drops-votes.md)).
So further singles would miss that wave, and reach a beacon node only after it. We did not run such a network.

**Cause.** A signer had at most eight posts open to a node, which was meant for one that is busy checking.

**Fix.** Beyond eight, what has gathered is posted every 100 ms.

**Test.** `replies_that_wait_do_not_keep_back_a_signers_other_votes`.

**Cost.** A node that does not answer can have ten more posts open for each second that the signer has something to send. Each ends after a slot.

**Attacked.** A tester read the change, and ran 4,000 keys in 64 committees behind a front that held each reply for 0.6 s: all votes reached the node in 6 of 6 slots. The open posts were not counted, so the run may not have passed eight, and no network of twelve rows was run.
