# 821. With twenty overlapping batches in a committee, confirmed votes never arrived

**Fixed.** Found by a model that tested delivery on real processes.

**How it showed.** Two of six nodes were each given 40 batches of two keys, and each batch shared a key with one at the other node. All got a 200, and the clients split what they were asked to. With no fault, every node ended the slot with 92 of the 120 votes.

**Cause.** Rule 8's quotas were for a duty, and were sized for signers, which make two batches at most. A node split four batches, was sent four rivals by each peer, and had four overlapping batches followed up. Clients can post any number.

**Fix.** The quotas of splits and rivals are now for each batch. Beyond its quota of overlaps, a merger still asks the sender for the unseen part, though it asks nobody else to make room.
The first change alone left 3 of the test's 24 cases, in which all mergers had counted the same node's batches.

**Test.** `any_number_of_overlapping_batches_is_split_and_delivered`, with up to 200 pairs, timely and late. Without the fix 19 of its cases fail.

**What failed.** A model that attacked the fix found two more losses on real processes.
- A regression: a verified rival no longer split a batch that had been split four times, so five rows and five columns of keys lost a vote. The fourth split is now of all the batch's votes. The test is `batches_that_many_others_cross_are_delivered`.
- A builder could not give what was left of its batches, since that is a merge. With over four batches it now splits them whole. The test is `many_overlapping_batches_at_builders_are_delivered`.

Both tests fail without their mends. The first form also let a flooder have more than four rivals sent to a third node, which an older test caught, so that ration stays. Nobody has attacked these mends.

**Cost.** A peer can have four memberships checked for each of a node's own batches, where it was four for a duty. One that sends overlapping batches is sent up to four rivals for each, and each rival only once.
