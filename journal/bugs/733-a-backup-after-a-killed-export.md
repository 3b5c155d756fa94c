# 733. After an export that was killed, the next backup left the keys retired

**Who found it.** It was left open by [bug 532](532-a-failed-export-retired-the-keys.md).

**How it showed.** An export was killed after it had retired the keys, and before its file appeared. A second export, imported straight back, exited with 2, and the keys stayed silent.

**Cause.** A backup must revive no key that an earlier export has taken away, and nothing showed that this one had taken none.

**Fix.** An export notes its draft, its stamp and the keys that it stops, beside the keystores. The file appears by a rename, so a draft that is still there proves that it never did. The next export then first takes those keys back, unless another history command has come between.

**Test.** `a_backup_brings_back_the_keys_of_an_export_that_was_killed_unless_its_file_had_appeared` kills a real export at that point.

**What failed.** We first undid it by importing the draft. A model that attacked that got a double vote, since the draft also covers keys that a whole export had taken. That is now `a_killed_export_brings_back_no_key_...`.

**Cost.** One more synced file in an export. If the draft has been removed, the export counts as whole.
