# A member's credential followed the wrong key

**Found** by two models, which tested the open network and the connectors on real processes. Each showed as a member's votes missing at a roster node that had no place for strangers.

| when | cause | fix |
| --- | --- | --- |
| With `--watch-epochs`, for good | Only a key that had passed the watch signed a credential, and the watch needs the network | A watched key signs one that is dated back. So it unseats no node that votes with that key, and is replaced once the key signs |
| After the credential's key left a stopped signer | The signer forgot whose credential it had given | It gives one at each connection. The node also says whose place it has lost, for another of its signers |
| When most of its keys exited | Renewal began once the exit was in force, and could choose another exited key | The node asks once the exit is known, and the signer chooses by the latest duties |
| At a start with many exited keys | One key was tried in each slot | The next is tried after 100 ms, and each only once a slot |
| At its first duty on a beacon chain | Only the present epoch's committees counted as active | The next epoch's count too |

Asking for a new credential at every `key_in_use` was the simpler option. Two nodes with one key would then take the place from each other in every slot.

**Tests.** The last tests in `crates/operator/tests/it/members.rs` show the first three rows. The last two have `exited_keys_are_tried_in_turn_and_not_one_a_slot` and `a_validator_is_active_in_the_epoch_before_a_chain_first_lists_it`.

**Cost.** One more check of a signature at each roster node when a signer connects, and one in each slot for a member's last two epochs if all its keys exit. A signer with many keys and no active one signs up to ten credentials a second.

**Tried later,** with no fault found: a watched key that came by the Keymanager API, and a signer whose `--node` list was added to and reordered. Both are now tests in `members/places.rs`.
