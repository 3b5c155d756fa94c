# An export that failed still retired the keys

**Found** by a model that tested the operator's tools on real processes.

**How it showed.** `export-history` exited with 2, for a full data disk or a file name that ends in `/`, and wrote no history. All keys were silent from then on, and the message said that a restart would sign with them.

**Cause.** The retirement is saved before the file gets its name, as it must be, and nothing undid it.

**Fix.** If no history file has appeared, both folders' notes are put back. The error says whether the keys are retired. A full data disk fails no export that was given its signer's keystores.

**Test.** `an_export_that_fails_retires_no_key_and_a_full_data_disk_fails_none_that_has_the_keystores`.

**Cost.** None. An export that is killed can still leave the keys retired, and is then repeated.
