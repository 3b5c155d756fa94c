# 1270. A correction of an old seed replaced nothing

**Fixed.** Found by a model that tested clients and connectors, on real processes.

**How it showed.** A client had given wrong seeds for over 72 slots, and corrected its node by the guide. Each post got a 200 and `missing_epochs` was empty, but 56 of 56 roots stayed false (measured).

**Cause.** An epoch without changes contradicted only one that was still held.

**Fix.** The node keeps the digests of the last 65,536 epochs that it has let go, so an old one that differs replaces as any other does.
An old one that it cannot compare, as after a restart, drops the later epochs that have ended, and leaves the running ones. A recent one that it never had does so only if the next post contradicts, since that is also how a gap is filled.

**Test.** The last four in `external/tests/replacing.rs` of the crate `chain`.

**Cost.** Up to 5 MB (calculated). A client that repeats a very old epoch to a node which has restarted must then send `missing_epochs`. No vote is lost by that.

**Not chosen.** A 409 for what cannot be compared would stop a client that sends all epochs again. To drop the running ones too would let one repeat cost votes.

**What is left.** An epoch with changes is never dropped without `DELETE`, so its wrong seed shows only when the client posts it again.
