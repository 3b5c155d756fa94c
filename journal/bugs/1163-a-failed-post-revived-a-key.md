# 1163. A post that failed let a deleted key sign again in the other signer

**Fixed.** Found by a model that read the shared record's code, and then shown on real processes.

**How it showed.** A key was deleted at one signer, and posted there again while its keystore could not be written. The reply said `error`, and the other signer signed a block with it. Whoever gets that reply would run the key elsewhere.

**Cause.** The store was told that the key was back before its keystore was stored.

**Fix.** It is told afterwards, and only of keys whose status is `imported` or `duplicate`. After a crash in between the key stays stopped, until the post is repeated.

**Test.** `test_a_key_that_is_deleted_at_one_signer_...` in `interop/test_two_signers.py`.

**What is left.** A signer that still holds the key does not watch for it when it returns, whatever `--watch-epochs` says. The guide says to delete it at all signers before it signs elsewhere.
