# 830. A deleted key signed again once its keystore was restored

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A folder was backed up, a key left it by `DELETE`, and the backup was unpacked over the folder. `KEY.json` then lay beside `KEY.json.deleted`, and the key voted with no word in the log. It may be signing elsewhere by then.

**Cause.** A deletion was only a rename. Nothing looked at `NAME.deleted` while the key had a keystore.

**Fix.** A deletion also leaves an empty file `.0xKEY.gone`, which only `POST` and `keys import` of that key remove. While it and the deleted keystore are there, a start, an export and an import of the folder all pass over the key.

**Tests.** `a_deleted_key_whose_keystore_is_put_back_signs_only_after_an_import` and `a_deleted_keys_restored_keystore_...`.

**Cost.** To copy `NAME.deleted` back by hand no longer brings a key back. To rename it still does.

**Not taken.** To go by `NAME.deleted` alone would silence, at the upgrade, every key that was deleted and posted again: earlier releases leave both files then. A note in `sealcast-history` or the record would be overwritten by the same restore.

**What is left.** A deletion by an earlier release has no mark. A folder that is replaced whole by its backup is [another copy of the keystores](../../docs/limits.md#keys).
