# 1204. The marker of a shared record was lost, or outlived its keys

**Fixed, but for a copy on another machine.** Found by a model that tested the operator's commands.

**How it showed.** Keystores began a local record, and voted twice, after `keys import keystores.bak`, or after read-only ones had moved to another path. Other keys at an old path were refused for good.

**Cause.** The import took a folder's name for proof of a deletion. The marker among the notes went by path alone.

**Fix.** Only a noted leaving shows a deletion. A marker among the notes lists its network and keys, and binds those at any path until they have left, and at their own path until they are exported. `sealcast-history` is a marker too, for copies that lack hidden files.

**Test.** `test_1204_` in `interop/test_leavings.py`.

**What is left.** A copy that was made before the first start, or of keystores that were read-only, has no marker on another machine. It is like any other folder, so no fix is known. `test_known_issue_1204_` shows it.
