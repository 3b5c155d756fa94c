# 608. Three faults in taking over from an earlier life

**Found by** models that read the code. All three were documented as limits.

**A slow disk.** If reading took over a second at a start, a rival batch took a confirmed one's place. Now batches of the slot in which the node started wait until the disk is read or that slot ends, and it is not served meanwhile. Singles pass, since they keep nothing out.
The old argument was that the node is owed votes after two seconds, but that is only from the next slot on. The cost is that slot, if the disk hangs. The test is `a_rival_keeps_out_no_confirmed_batch_however_slowly_the_disk_is_read`.

**Stored aggregates were only checksummed.** A slot's are now verified when it is first read, and dropped if one is false. Doing all at a start would take the CPU from votes. The test is `a_stored_aggregate_is_served_only_if_its_signature_holds`.
The cost is a shuffle and a sum of keys in that reading. A slot whose committees the chain no longer gives cannot be verified, and is served as before, since it is promised for 64 slots.

**A confirmed vote was only under `overlapping`,** if it came together with one that the earlier life had served, and sending it again by itself did not help. A client's message that fits the best aggregate is now verified and added to it.
The test is `votes_that_are_sent_apart_join_the_best_aggregate_though_their_batch_did_not_fit_it`. A batch or a peer's sum that itself overlaps in part is still listed beside it. Saving every piece so that it could be subtracted was not tried.
