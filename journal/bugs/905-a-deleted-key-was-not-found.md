# 905. After a lost data folder, a deleted key had no history

**Who found it.** A model that tested the cluster under faults, on real processes.

**How it showed.** The reply to a `DELETE` was lost, and the signer came back on an empty disk. The repeated request said `not_found` with an empty history, and an export left the key out.

**Cause.** Both knew the record's keys and those with a live keystore.

**Fix.** Both also take a key whose keystore was deleted, and give it the most that it could have signed.

**Tests.** `a_deletion_that_is_repeated_on_an_empty_disk_gives_the_keys_history` and `an_export_covers_a_deleted_key_that_its_record_lacks`.

**Cost.** Such a key is one more of those that [an export can silence](100-export-silences-keys-that-left.md) where they run now.
