# 311. A folder that was moved from under a signer lacked a confirmed import

**Outcome.** Fixed: [imported history is kept with the keys](../history-with-the-keys.md). A record that is emptied in place stops confirming. The three expected failures became `an_import_binds_whatever_becomes_of_the_record`, `an_import_binds_in_another_data_folder_and_in_a_copy_from_before_it` and `a_record_that_is_emptied_or_written_over_under_a_signer_confirms_nothing_more_and_is_written_anew`. The rest of this page is from before that.

**Who found it.** A tester who attacked the fix of [305](305-a-record-that-is-gone.md), which brought it in, on real processes.

**How it showed.** `data_dir` was moved under a running signer. That made a new one, and confirmed a key with its history. Started on the moved folder, the key **signed below its history** (2 of 2, measured).

**Cause.** A record that was no longer at its path counted as removed.

**Fix.** It is made anew only if the open file has no name left, or the signer itself has set it aside, and the log says so. Otherwise nothing new is signed or confirmed until it is back, or the signer is restarted.

**Test.** `a_signer_whose_folder_is_moved_confirms_nothing_until_it_is_back` fails without the fix. In the tester's case the import is now refused (measured).

**Cost.** A move costs all votes until then. So does a removal of a record that has a second name, as in a backup made of hard links.

**Second fix.** A move to another file system is a copy and a removal, and the same key signed below its history when started on the copy (measured). The signer cannot tell that from a plain removal.
So after any removal it still writes the record anew, in case there is no copy, but confirms and signs nothing new until it is restarted. The import is then refused (measured), and
`a_signer_whose_folder_has_gone_to_another_file_system_confirms_nothing_more` fails without the fix. **It costs** all votes from a removal to the restart.

**Still open.** What is confirmed between the copy and the removal is not in the copy. That has [no fix](no-fix.md#a-copy-of-a-running-signers-folder).

**Attacked.** A tester moved, hard-linked and removed the folder, its `signer` folder and the record under a running node in seven ways, and reran the first case, whose import was refused. Votes stopped while the record was away and resumed once it was back or removed; but a node makes a new `data/recent`, so a plain `mv` of the whole folder back puts it inside that. The message now names the `signer` folder.

**Attacked again.** A tester removed the record, and moved the folder to another file system, under a running signer. Votes and imports were refused until a restart, and the new record and the copy each had the confirmed history that was checked (measured).
But the tester also restarted a signer on its first word of a removed record. Only the next write would have made that anew, so the next life voted below its imported history (measured). A stop now makes that write. The test is `a_record_that_was_found_to_be_gone_is_written_anew_by_a_stop`.
A signer that stops before any write has shown it the removal still leaves no record ([bug 305](305-a-record-that-is-gone.md)).

**Attacked** after the last mend, by a tester who did not write it (measured). A signer was stopped after a failed write, with its record removed, replaced, or moved and put back, or its folder removed or moved, also to another file system: the next life had the imported history each time, and a record that had taken the place of its own was not touched. The history is still lost if the disk is full when the record is removed, or, as before the mend, if the file is emptied under the signer, which then still confirms an import and loses that too. `known_issue_311_a_record_that_is_emptied_under_a_signer_keeps_what_is_confirmed_afterwards` and `known_issue_311_a_record_that_is_removed_on_a_full_disk_keeps_its_history` show those, and are expected to fail.
