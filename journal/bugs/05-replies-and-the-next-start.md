# 5. The Keymanager API's reply was not what the next start found

**How it showed.** With one failed sync of the folder, `POST` said `error` and `GET` listed nothing, but after a restart the key was there and signed. And after `kill -9` between a
deletion's unlink and its sync, the next life confirmed the deletion without any sync, so a power cut could have brought the key back. Either way a key can end up in two signers.

**Cause.** A keystore is renamed into place before its folder is synced, and nothing took it back. A deletion synced the folder only for files that it found.

**Fix.** A keystore that could not be stored is removed again. If that fails too, or a file of that name was there before, the key is listed and withheld, and the reply says that it
may sign after a restart. Such a key, like one whose removal failed, can be imported again; before, that gave `duplicate` although its file might be gone.
A signer that serves the API syncs the folder when it starts, so all that it finds there is durable before it confirms anything. If that sync fails, its keys still vote, and each import or deletion tries it again first.

**Tests.** `an_import_that_failed_is_not_there_at_the_next_start`, `a_change_that_cannot_be_taken_back_is_listed_and_does_not_sign_until_it_is_made_again`, and
`nothing_is_confirmed_before_the_folder_as_it_was_found_is_synced`. Both first reproductions, which inject faults with `strace`, now hold. No power was cut.

**Cost.** One sync at each start with the API.

**Attacked.** A second reader reran both first reproductions, which hold. Another found that a start with the API should not fail with its sync (bug 14). It now goes on, and
no import or deletion is confirmed until that sync has worked.
