# 243. History could be exported while its keys were still signing

**Found by** a reader of the operator's guide.

**How it showed.** `keys export-history` succeeded beside a running node, if its `--data-dir` held some other record. The guide's steps for a service left just such a copy in `data`, the default.
The operator would take that for proof that the signer had stopped, and start the keys elsewhere with a history that was soon out of date. That risks slashing.

**Cause.** It locked the record, and not the keystores.

**Fix.** It takes the keystores' lock too, as a signer does. No lock covers a copy, so the guide now moves the keystores and the record, and names the flags for an export.

**Test.** `no_history_is_exported_from_a_stale_data_folder_while_the_keys_sign`.

**Cost.** A signer cannot start on those keystores during an export.

**Not covered.** If both folders are copies, or the keys are development keys, nothing ties the export to the running signer.

**Attacked.** A tester's export from a stale data folder was refused beside a running signer, beside a paused one, and through a symbolic link to the keystores. After `kill -9` it went through at once (measured, one run each).
