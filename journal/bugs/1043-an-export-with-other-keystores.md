# 1043. An export took another signer's keystores

**Who found it.** A model that read the list of what was left open.

**How it showed.** `export-history` with the wrong `--keystores` retired that folder's keys. Only the data folder knew that the record's own had left, so they would sign on another disk.

**Fix.** It is refused if the folder has keystores, the record has keys, and no key is in both. Deleted keystores count. `--new-keystores` is for a record from before all of them came.

**Test.** `an_export_with_another_signers_keystores_...`. The older tests of such an export now give the flag, since earlier releases have made them.

A folder with no keystore is [refused too](1203-an-export-stopped-the-wrong-keys.md), but for development keys.
