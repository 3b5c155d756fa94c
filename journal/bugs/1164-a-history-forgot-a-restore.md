# 1164. A key that left just after a restore of the store got a history without its last votes

**Fixed.** Found by random mixes of requests, key changes and losses ([`mixed.rs`](../../crates/signer/tests/shared/mixed.rs)), in three of eight seeds (measured).

**How it showed.** One signer voted in epoch 5, and the store was restored to before that. The other was then asked to delete the key, and gave a history that ended in epoch 1. A client that trusts it can vote in epoch 5 again.

**Cause.** A history covers what the record may have lost by the key's bars, and each new contact with the store brings one for all keys. But keys that had left were taken out of it, as they sign nothing. That also struck a key whose leaving was the very write that found the restore, and one that the restored store called left.

**Fix.** No key is taken out. A move brings a bar if the key has come back since the last that was seen, whether or not it has left again.
A key that only another signer holds had no bar either, and can be deleted here. It now gets one when it is first seen in the store.

**Tests.** `a_key_that_leaves_just_after_a_restore_...` and `the_history_of_a_key_that_only_another_signer_has_...`.

**Why the earlier check missed it.** It exported only with the command, which covers all until the present by the clock, and did not play the Keymanager API.
