# 900. `keys import` left the note of the last vote behind

**Who found it.** A model that attacked the fix of [bug 833](833-only-the-record-knew-the-last-vote.md), on real processes.

**How it showed.** A lone signer ran 12 s fast, and voted in slots 13 to 16. Its keystores were imported into a new folder. With the right time and an empty data folder, they voted in those slots again.

**Cause.** The import passed over the note, as over all of a signer's own files.

**Fix.** Before it copies a keystore, it durably adds the notes of each source to `.sealcast-earlier-votes`. A start, a vouch and an export heed those as they do the folder's own, for the keys that came with them.
They have a file to themselves, since a running signer writes over its own note, and an import must not replace that either.

**Test.** `keystores_that_are_imported_into_another_folder_and_on_from_there_vote_once_after_a_fast_clock`.

**Cost.** A vouch is refused until the noted key's history has been imported, if that key has come.

**Attacked.** At first a note that was a day ahead held up all keys of the new folder, and raised all in an export. Imports that ran side by side also failed over the file, and now take turns at it. The test is `another_folders_note_holds_up_only_...`.

**Not taken.** To turn the note into imported history would need no second file. But the command has no network file, and so knows no epochs.
