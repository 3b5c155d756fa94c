# 305. A signer whose data folder was removed went on confirming into a deleted file

**Outcome.** Fixed: [imported history is kept with the keys](../history-with-the-keys.md). The expected failure became a case of `an_import_binds_whatever_becomes_of_the_record`. The rest of this page is from before that.

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** `data_dir` was removed under a running node, which voted on and logged nothing. A key was then imported with its history, and the answer was `imported`. After a restart the key was there, **the history was lost**, and the key signed below it (measured).
A restore that replaces the files did the same. The folder's lock was gone too.

**Cause.** The store kept its open file, and never looked whether that still had the record's name.

**Fix.** After each write, and before anything is confirmed or released, it checks that folder and file are still the ones at their paths. If not, the write has failed, as on a full disk.

- If there is no record at the path, the next write makes and locks the folder, and writes the whole record from memory. Since [311](311-a-moved-folder-is-not-a-removed-one.md), that is not done if it was only moved, and nothing new is signed after it until a restart.
- If another record is there, it may hold what this signer does not know of. That is left alone, and nothing new is signed until a restart. The error says so.

**Tests.** `a_record_that_is_taken_from_under_a_signer_is_written_anew_and_its_folder_locked` and `a_signer_whose_record_is_replaced_confirms_nothing_and_leaves_the_other_alone` fail without the fix. In the tester's case the key now stays silent (measured).

**Cost.** Four `stat` calls for each sync. A removal fails one write, and may cost that slot's votes. A replacement costs all votes until the restart, where they were cast with no record.

**Not covered.** A record that is removed after the signer's last write, or whose bytes are overwritten in place, is an empty, old or damaged disk at the next start. An orderly stop that has nothing to write does not look for it, as the expected failure `known_issue_305_a_record_that_is_removed_after_the_last_write_is_written_anew_by_a_stop` shows. No fix was tried.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). With the folder or file removed, replaced, swapped or overwritten in place under a running node (one run each), no key signed below a confirmed import. An overlay file system behind a link raised no false alarm. A folder that was moved, and then started on, lacked a confirmed import. See bug [311](311-a-moved-folder-is-not-a-removed-one.md).
