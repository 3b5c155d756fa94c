# 902. Exported keys came back with a restore or a copy of keystores

**Who found it.** Two models that attacked the fix of [bug 831](831-exported-keys-were-restored.md), on real processes. In each case keys voted on the data folder that had exported them, while they may have been signing elsewhere.

| when | cause | fix |
| --- | --- | --- |
| Their next signer's keystores were copied back | Any later time in those passed for a return | A return counts only in the folder where it was made: `.sealcast-added` has that one's inode and time of birth |
| The previous release had exported them, or the data disk was full, and then the keystores were restored | Only the keystores knew | A start copies the retirement beside the record. That release's stays in its own format, with the time in a second file, so it can still start and take the keys back. An export that cannot note it warns |
| The other keys had moved to a new data folder, and then the keystores were restored | That folder never heard of the export | `import-history` and a start copy it there |
| A `keys import` ran while they were exported, and then the keystores were restored | It took its time at its end | It takes it before it reads the folder's history. No test of ours has this race |
| After a restore, a second `keys import` named only the other keys | It gave those a new time, so the first seemed to have been for one key alone | The note keeps each command's keys |
| After a restore, one import had keys of two exports | All retired keys counted alike | They must have left together |
| The keystores were restored to before some of the keys came back, and then moved on | The export that was repeated stood for all | If the data folder knows that some came back, the others are set apart |

**Tests.** `keys/copies.rs`.

**Cost.** Keystores that are imported in one place and then copied to the machine that exported them need another `keys import` there.
So do keys that the previous release exported, this one started beside, and that release then took back by any means but `import-history`.

And if a data folder is restored to between an export and its return, while the keystores have been copied to another disk, the keys wait for `import-history` (`known_issue_902_...`). No rule serves that and the copy back: if both folders were cloned after the export, the clone took the keys, and its keystores were copied back, the files are the same. So it refuses.

**Attacked** again. The inode alone is the same for the roots of all volumes, and a copy without its hidden files passed by what its history had heard. Both are mended.

**What is left.** Keystores that were restored before this release has ever started on them. Both folders are then as they would be had there been no export, so no rule can tell: `known_issue_831_an_exported_key_...`.

**Not taken.** The next signer could use up the note at its first start. But its keystores may be read-only.
