# `keys import` took keys that were switched off or deleted

**Found** by a model that tested the operator's tools. The last three rows were leads, from it and from one that tested the signer.

| how it showed | cause | fix |
| --- | --- | --- |
| `NAME.bak`, `NAME.json~` and `.NAME.json` were imported | A list of bad names | A rule for good ones: not hidden, and ending in `.json` or in nothing. Any other keystore is listed, and taken only by name |
| A deleted key came back from the draft of a killed import | The same, and nothing removed drafts | `DELETE` also removes that key's drafts |
| `enabled: false` was ignored if the list was given for its passwords, or the keystore stated no key | It was applied only to lists that the walk met, by stated key | It is applied to every list, and again once the keystore is open |
| A keystore that was a link came without its history | Only the link's folder was read | Both ends are |
| `DELETE` missed a keystore with no `pubkey` that was copied in by hand | It went by stated keys | It opens such a keystore |

**Tests.** `crates/operator/tests/it/keys/stored.rs`, and `a_removal_finds_a_keystore_that_states_no_key_and_the_draft_of_a_killed_command`.

**Cost.** A keystore such as `NAME.txt` must now be named. `DELETE` takes a second or two longer for each keystore with no `pubkey` that was copied in since the start.
