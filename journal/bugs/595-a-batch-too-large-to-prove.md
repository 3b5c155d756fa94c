# 595. A batch of over 9,500 keys could not be proved

**Found by** a model that read the code.

**How it showed.** By reading: a node off the roster that voted on another fork with such a batch sent no proof, so its keys could be called idle.

**Cause.** A proof holds 38,336 bytes, with four for each key, and a batch's signature cannot be split.

**Fix.** Such a batch goes [in pieces](../../docs/inquiries.md#proofs), with about a byte for each key. The last release takes a piece for a malformed proof, and drops it.

**Test.** `the_largest_batch_is_proved_in_pieces_that_may_come_in_any_order`. No real node was run with such a batch.

**Cost.** A node keeps up to 16 unfinished batches. Hostile guests can push an honest one out.
