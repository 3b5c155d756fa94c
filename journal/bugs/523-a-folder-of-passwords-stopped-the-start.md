# With a folder of passwords, bringing a key back stopped the next start

**Found** by two models, which tested the signer and the operator's tools on real processes.

**How it showed.** A retired key came back by `POST` under another password, or a deleted one by `keys import`. Both were confirmed, and the next start exited with 2, so no key voted.

**Cause.** `POST` wrote over the key's password file, which its first keystore still needed. `keys import` and `keys new` knew only one password for all, and wrote none.

**Fix.** One rule for all three, in `Passwords::keep`: a password that is there is never replaced, and a new keystore is encrypted under it. One that is missing is written before the keystore.
Setting the old keystore and password aside was the other option, but a crash between its four steps could leave a keystore with no password.
The commands now take a folder of passwords, and find a deleted key's there. Given one key's file in such a folder, they write the new key's beside it.

**Tests.** `a_key_that_comes_again_under_another_password_leaves_its_first_keystore_readable` and `keys_that_are_added_or_taken_back_get_their_file_in_a_folder_of_passwords`.

**Cost.** Such a `POST` encrypts the key once more, which takes about a second.
