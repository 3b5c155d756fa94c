# 4. A repeated deletion lost a key's history, and an export left keys out

**How it showed.** A key had voted, and its signer started on an empty disk. After `DELETE`, `kill -9` and the same `DELETE` again, the answer was `not_found`, with no history,
and the keystore was gone. After such a start, `keys export-history` also wrote "the history of 0 keys" and exited with 0, if a keystore stated no public key or
`--keystores` was mistyped.

**Cause.** The record's list of keys was changed in memory, and reached the disk only with the next signature, which beside a beacon chain can be an epoch away.
The export passed over what it could not read or name.

**Fix.** The list is synced when the signer starts, before a keystore is stored, and before one is removed. The export fails on a named folder that is missing, on a
keystore that states no public key, and if it would hold no key. Each message says what to do.

**Tests.** `a_removed_keys_history_is_given_again_after_a_crash`, `a_start_puts_its_keys_in_the_record_although_it_signs_nothing`, and `an_export_that_could_leave_a_key_out_fails`.

**Cost.** One sync at a start or an import that brings new keys. If the record does not know a key yet and cannot be written, its `DELETE` fails and changes nothing.
Keystores that state no public key must go through `keys import` once before an export.

**Attacked.** A second reader reran both first reproductions. The repeated deletion gives the same history, and the export now fails as it should. In the audit's run of
orderly stops, all 48 exports covered the earlier lives. No existing test was changed.
