# 242. `doctor` passed tokens and keystores that the node was not running on

**Found by** a tester of the operator's tools. It was left of [bug 144](144-doctor-counts-files.md).

**How it showed.** `doctor --config` exited with 0 when a running key's keystore was gone and another had been added, when one was only added, and when a token file was replaced while the old token still worked (measured).

**Cause.** It compared only how many keys there are, and of tokens checked only that they can be read.

**Fix.** The node's metrics have a digest of the keys that it took from keystores, which `doctor` compares with the folder's. Each token is tried with a request that changes nothing, which must be refused without it and taken with it.
What cannot be compared is marked `--`.

**Tests.** `the_doctor_tells_of_a_keystore_that_was_replaced_by_a_new_keys`, and `the_doctor_tells_of_a_keystore_that_was_added_and_of_tokens_that_were_replaced`.

**Cost.** One more metric, `signer_keystores_digest`. A keystore that was only added fails the check until the restart, since a digest cannot tell that from one that took another's place.

**Attacked.** A tester got no false alarm from keys that the Keymanager API had imported or deleted, a second copy of a keystore, or a token with a newline. `doctor` rightly failed for a keystore that stated no key or a false one, and for either token replaced or cut short (measured, one run each).
