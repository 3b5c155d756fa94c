# 101. An export with no folder of keystores could leave keys out

**Found by** a tester of the operator's tools, who suspected it from the code.

**How it showed.** With no `--keystores` and no folder of that name, a record that knew one of two keys gave the history of one, and exit code 0. The guide says that
it fails.

**Cause.** The fix of [bug 4](04-lost-history.md) refused only a folder that was named.

**Fix.** The default folder must be there too.

**Test.** `an_export_fails_without_the_usual_folder_although_the_record_knows_some_keys`.

**Cost.** A signer that has only development keys must name an empty folder. The message says so.

**Attacked.** A tester of the operator's tools gave it four bad folders, and each was refused (measured).
