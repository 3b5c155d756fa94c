# 360. `doctor` passed the wrong disk, and `import-history` confirmed into a record that no signer reads

**Found by** a tester of the operator's tools, on real processes, after following the guide's "As a service".

**How it showed.** The unit gives `--data-dir`, and the copied settings still said `data`. `doctor --config` found 64 GB free in a folder that did not exist, while the node's disk had 25 MB.
`keys import-history` made a new `./data`, named no folder and exited with 0. The service then signed below that history.

**Cause.** Both took the default folder for the signer's, with nothing to show that it was.

**Fix.** Beside a running node, `doctor` fails if `data_dir` does not exist, or warns if the settings have no keys. An import names its folder, and says if the record is new.
It begins one only where `--data-dir` says, or beside `./keystores`. The guide sets `data_dir` in the copied settings, and names each command's flags.

**Tests.** `the_doctor_does_not_pass_the_disk_of_a_folder_that_the_node_does_not_use` and `an_import_names_its_record_and_begins_none_where_no_signer_is_set_up`. In the tester's case `doctor` now exits with 1, and the import with 2.

**Cost.** A first import with no `./keystores` needs `--data-dir`. A wrong folder that exists is still taken at its word, and only named.

**Attacked.** A tester read the change and ran the commands: an import from a folder with no keystores exited with 2 and made nothing, one beside `./keystores` named its new record, and `doctor` warned from the wrong folder and passed the disk from the right one. Its failure for settings with keys was only read.
