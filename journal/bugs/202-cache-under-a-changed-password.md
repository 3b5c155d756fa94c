# 202. The key cache hid that a keystore's password had been changed

**Found by** a developer, who followed a lead that a tester of [bug 112](112-password-changed.md) had left.

**How it showed.** With a folder of passwords, one key's file is changed while the signer runs, and keys are then added or removed. The next start opens that key, though its keystore does not open with the new password.
An operator who trusts that, and drops the old one, loses the key with the cache.

**Cause.** The cache was written under the passwords as they were then, and is tried before the keystores.

**Fix.** The signer remembers with which password each keystore was opened or stored, and caches no key whose file now holds another. The next start, and `doctor`, then try the keystore itself.

**Test.** `the_cache_lets_no_password_open_a_key_that_does_not_open_its_keystore`.

**Cost.** Those passwords stay in memory, as a shared one does.

**Attacked**, by a tester who did not write the fix, on real processes (measured, as a rule one run of each case). A key's password file was changed while the node ran, and then another key and the same one were imported. The next start refused that keystore, as it does after a change while stopped. With the old password back, all four keys opened.
