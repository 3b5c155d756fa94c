# 830. A deleted key signed again once its keystore was restored

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A folder was backed up, a key left it by `DELETE`, and the backup was unpacked over the folder. `KEY.json` then lay beside `KEY.json.deleted`, and the key voted with no word in the log. It may be signing elsewhere by then.

**Cause.** A deletion was only a rename. Nothing looked at `NAME.deleted` while the key had a keystore.

**Fix.** A deletion also leaves a file `sealcast-gone-0xKEY` that names the deleted keystore, and that only `POST` and `keys import` of that key remove. While both are there, a start, an export and an import of the folder all pass over the key.

**Tests.** `a_deleted_key_whose_keystore_is_put_back_signs_only_after_an_import` and `a_deleted_keys_restored_keystore_...`.

**Cost.** To copy `NAME.deleted` back by hand no longer brings a key back. To rename it still does. A deleted key that the previous release's `keys import` brings back [needs another import](903-deletions-across-releases.md) after the upgrade.

**Not taken.** To go by `NAME.deleted` alone would silence, at the upgrade, every key that was deleted and posted again: earlier releases leave both files then. A note in `sealcast-history` or the record would be overwritten by the same restore.

**Attacked** by a model that had not written it, on real processes. The first mark was empty and hidden, and was removed before the returning keystore was written.
So a start with 2,000 such keys searched for 50 s, a key that had been deleted twice could not be renamed back, `cp keystores/*` lost the mark, and so did a failed import. All four cases now pass. The second has a test here, `a_key_that_was_deleted_twice_...`.

**What is left.** A deletion by an earlier release has no mark [until a start](903-deletions-across-releases.md). A folder that is replaced whole by its backup is [another copy of the keystores](../../docs/limits.md#keys).
