# 3. Deleting a watched key gave too low a history

**How it showed.** A key voted and proposed elsewhere in slot 1008, was imported into a signer with `--watch-epochs`, and was deleted there before it had begun to sign.
The reply's history said 1001, the slot in which that signer had started. A client that took the key with this history could have signed twice.

**Cause.** An export is raised to a horizon: the most that a key could have signed before the signer started or got it. A key got its own horizon only when it began to sign.
A keystore that was copied in by hand was deleted with no history at all.

**Fix.** One function, `Signer::enrol`, gives a horizon to each key that the signer does not sign with, and ends any vouch for it. It runs before a keystore is stored,
when the key begins to sign, and before a keystore is deleted. The last is stricter than the guide asked: a key that is watched for may be signing elsewhere at that
very moment, so its history covers all until its removal.

**Test.** `the_history_of_a_key_that_has_not_begun_to_sign_covers_all_until_its_removal`. The first reproduction, on real processes, now holds.

**Cost.** Such a key takes along a history that bars the epoch of its removal, even if it signed nothing.

**Attacked.** A second reader read every path from the API to an export, and reran the first reproduction, which holds. The random stories of bug 39 remove keys, and compare
each history with every vote that was released. One way to get too low a history came from the fix of bug 32, and is described there. No existing test was changed.
