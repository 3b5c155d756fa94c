# 39. A restart within one slot cost the epoch

Fixed for a crash after the slot's vote, and for an orderly stop. **A crash before the slot's vote still costs the epoch, and no fix is possible.**

**How it showed.** On a chain with epochs, a signer that crashed and was back 200 ms later sat out the rest of the epoch. On an external chain even an orderly stop did:
the log promised the next slot, and its vote was refused with `needs_vouch`.

**Cause.** A start cannot tell an old disk from a current one, and a reorg can give a key a second duty in an epoch. Only an orderly stop left a note that proves the record whole.
And the floor for a vote's source ignored that note.

**Fix.** The note is now written in the same transaction as each slot's vote. It names the keys that could vote in the next slot and have no duty open, and from then on those
keys are refused any new vote up to this slot, in any epoch. So a disk with the note lacks none of that life's votes of theirs, and a life that began in the same slot knows that
no life has come further. The note also holds its life's floor for sources, which the next life may use, but not below the epoch before, so a vouch is never carried over.
A key that is deleted and imported again is struck from the note.

**Tests.** `tests/notes.rs` in the signer. `no_order_of_reorgs_clients_and_crashes_in_a_slot_ends_in_a_double_vote` plays 625 stories and starts on the disk of every moment.
`interop/test_signing_api.py` had demanded that a killed signer has no batch in the next epoch's first slot. It now demands one if the signer voted in the slot between, and none otherwise.

**Cost.** On a chain with epochs, one more row in each vote's sync, and a sync in slots with no vote. The row has a new field after its old bytes, so each version reads the other's.

**What is left.** After a crash before the vote, the next life [cannot rule out](no-fix.md#a-crash-before-the-slots-vote) that a reorg gave any of its keys a duty in that slot, and that its disk has lost the vote.
`known_issue_39_a_crash_before_the_slots_vote_costs_no_later_vote` is expected to fail.

**Attacked.** A second reader wrote `tests/lives.rs`, which draws kills, stops, full and old disks, reorgs, late clients and moves of keys, and after each step tempts a next
life on a recent disk. 200 such stories, of 150 steps each, gave no conflict and no history that was too low. They do catch a note that binds nobody, but not a floor for
sources that is one epoch too low, which has its own test. The audit's runs of crashes and of orderly stops passed. One hole was found by reading: a deleted key stayed in the
note, so if it voted elsewhere and its keystore was put back by hand within the slot, the next life took its record for whole. A removal now strikes it, for one more sync
(`a_key_that_was_removed_is_no_longer_in_the_note`). The changed test in `interop/` is as strict as before, and passed three runs at once on a busy machine.
Another reader read the striking of a removed key. It only takes keys out of the note, so it can only bar more. If its sync fails, the key still leaves, and the note on disk names it until the next sync.
