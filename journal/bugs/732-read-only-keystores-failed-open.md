# 732. Read-only keystores gave moved keys to any data folder

**Who found it.** It was left open by [bug 530](530-keys-came-back-with-others.md), with an expected failure.

**How it showed.** Keys were exported, and imported into a new data folder, which was then taken elsewhere with a copy of the keystores. The old signer signed with them again, on an empty folder at a new path.

**Cause.** Keystores that a signer cannot write never learn where its data folder was moved to. So that the loss of such a folder would need no operator, they gave the keys to every folder that those had not left.

**Fix.** That exception is gone: moved keys sign only on the folder that got their history, or at a path where that is known to have been. `import-history` now notes a new path.
No rule serves both cases, since each has the same keystores, and an empty folder at a path that they do not know.

**Tests.** `read_only_keystores_give_moved_keys_to_no_other_folder`, which was the expected failure, and `an_import_tells_read_only_keystores_...`.

**Cost.** Moved keys wait for `import-history` after the loss of a disk that their signer saw at a new path, as in a container, if their keystores are read-only and no import was made at that path: `known_issue_732_...`.

**What failed.** To spare containers that, a signer noted its path in the data folder, and an import believed it. A model that attacked this got a double vote, since a copy of a folder names the original. We undid it. The test is `an_import_into_a_copy_of_a_folder_gives_the_original_no_key`.
