# 831. Exported keys signed again once their keystores were restored

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** After an export, the keystores alone were put back from a backup, with their older `sealcast-history`. The keys voted on the very data folder that had exported them.

**Cause.** The data folder kept the retirement only of keys for which the export had found no keystore.

**Fix.** It keeps all. Restored keystores have then missed an export, as those of [bug 530](530-keys-came-back-with-others.md) had, and a start on that data folder withholds their keys.

**Tests.** `keystores_that_are_restored_to_before_their_export_stay_retired_on_its_data_folder`, and the last three in `keys/returns.rs`.

**Cost.** Exported keystores that are copied in by hand need their history, or `keys import`, to sign on the old data folder. A folder that gets exported keys now has a `sealcast-history` of version 2, which the previous release refuses.

**Attacked** by a model that had not written it, on real processes.

| what it found | now |
| --- | --- |
| Keys that were imported into a wiped folder stayed silent | `keys import` notes its keys and the time in `.sealcast-added`. They are back if that command was for no other key |
| `keys import` of restored keystores into themselves revived one key along with the others | The same rule has replaced that command's own |
| One start on the old data folder barred restored keystores from the new one too | A start no longer writes such a retirement into the keystores |
| `import-history` without the keystores cleared the data folder's copy | It leaves keys that had a keystore alone |

**Since then,** [bug 902](902-exported-keys-came-back-with-a-copy.md) has mended exports by the previous release, and keystores that are copied back from their next signer.
