# 903. A deletion's mark was missing, or outlived the key's return

**Who found it.** Two models that attacked the fix of [bug 830](830-a-deleted-key-was-restored.md), on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A key that the previous release had deleted, or this one with no free inode, signed after a restore | It had no mark | Each start and each deletion marks every `NAME.deleted` whose key has no keystore |
| A key that was deleted here and posted to the previous release was silent after the upgrade | That release leaves the mark | The mark has a second name, `0xKEY.json.draft`. That release writes a posted keystore under this name, and so over the mark. A restore does not |
| A deleted key signed once `NAME.deleted` was a link to nothing | The check followed links | It does not |
| `keys import` of a signer's folder together with the originals took a deleted key from those | A mark spoke only for its own folder | It is refused by name, unless the other folder has more of that key's history |

**Tests.** The second half of `keys/copies.rs`. The tester's cases were run with the previous release's own program.

**Cost.** One more name for each deleted key's mark, which only its owner can now read. A start reads the deleted keystores.

**What failed.** At first that draft was a file of its own, without which the mark did not count. A model that attacked this tidied it away, and a restored key voted.

**What is left.** That release's `keys import` writes the same bytes under the same name as a restore does. So a key that it takes back stays silent, and the log names the cure (`known_issue_830_...`).
And a key that it deleted, and that was restored before the upgrade, looks like one that it took back, and signs (`known_issue_831_a_deleted_key_...`).

**Not taken.** The files' times would tell some of these apart, but `cp`, images and secret stores set those at will.
