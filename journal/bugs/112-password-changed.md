# 112. Keys were stored under a password that had been replaced

**Found by** a tester of the operator's tools, who suspected it from the code.

**How it showed.** After the password file was changed, `POST` stored a key under the old password, and the next start could not open it.

**Cause.** The file is read once, since it may be a pipe.

**Fix.** If it is a plain file that now holds another password, `POST` fails and changes nothing, and the key cache is removed where it would be written. A file that
was taken away stops nothing.

**Test.** `no_key_is_stored_under_a_password_that_has_been_replaced`.

**Cost.** One small read for each change of keys.

**Attacked.** A tester's changed password and empty one were both refused (measured). A changed folder of passwords is [bug 202](202-cache-under-a-changed-password.md).
