# A folder of keystores that was replaced under its signer had no lock

**Found** as a lead by a model that tested the operator's tools.

**How it showed.** In a test, a second signer started on a restored copy in the folder's place, and both had the key.

**Cause.** The lock is on the folder, and not on its name.

**Fix.** The signer looks four times a second, and before each change, and locks the new folder too. If another process has it, or its `sealcast-history` tells of an import or export that this signer does not know, all keys stop until a restart.

**Test.** `a_folder_that_is_replaced_under_a_signer_serves_only_one`.

**Cost.** Two `stat` calls at each look. A long `POST` delays the look.
