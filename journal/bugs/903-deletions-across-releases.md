# 903. A deletion's mark was missing, or outlived the key's return

**Who found it.** Two models that attacked the fix of [bug 830](830-a-deleted-key-was-restored.md), on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A key that the previous release had deleted, or this one with no free inode, signed after a restore | It had no mark | Each start and each deletion marks every `NAME.deleted` whose key has no keystore |
| A key that was deleted here and posted to the previous release was silent after the upgrade | That release leaves the mark | The mark has the inode and time of birth of an empty `0xKEY.json.draft`, and ends if that file has become the keystore. That release writes a posted keystore there and renames it, and no restore does |
| A deleted key signed once `NAME.deleted` was a link to nothing | The check followed links | It does not |
| `keys import` of a signer's folder together with the originals took a deleted key from those | A mark spoke only for its own folder | It is refused by name, unless the other folder has more of that key's history |

**Tests.** The second half of `keys/copies.rs`. The tester's cases were run with the previous release's own program.

**Cost.** One more empty file for each deleted key. On a file system with no times of birth, or if the folder is copied before the upgrade, a key that is posted to that release stays silent. A start reads the deleted keystores.
A key that has come back, and whose keystore is then away for one start, looks as if an earlier release had deleted it again, and needs another import.

**What failed.** At first that draft was a file of its own, without which the mark did not count. A model that attacked this tidied it away, and a restored key voted. Then it was a second name of the mark, which that release so filled with the keystore: a backup of it undid a later deletion, and a restore wrote through it. Another found that, and that a deletion beside an unreadable keystore marked every key that had ever come back. That is mended too.

**What is left.** That release's `keys import` writes the same bytes under the same name as a restore does. So a key that it takes back stays silent, and the log names the cure (`known_issue_830_...`).
And a key that it deleted, and that was restored before the upgrade, looks like one that it took back, and signs (`known_issue_831_a_deleted_key_...`).

**Not taken.** The files' times would tell some of these apart, but `cp`, images and secret stores set those at will.
