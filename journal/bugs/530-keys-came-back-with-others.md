# Stopped keys came back along with others, and live ones were left behind

**Found** by a model that tried to break the fixes of [bug 524](524-exports-that-said-too-much.md), and by the one that mended them. Each was shown again on real processes.

| how it showed | cause |
| --- | --- |
| A key signed in two places after `keys import folder/*.json`, or a second import of the first keystores for a new key's sake | To name a key counted as meaning it |
| The same after a history that was imported for another key, or a passing one without its seals | A history revived a key unless something spoke against that |
| The same after an export with the wrong keystores, and then a backup, or an import from those keystores | Only a start looked for a missed export, and by one list for all keys |
| Keys were silent after an import of two folders, after a repeated export, and in a copy of their folder | "Has left" was shared between folders, a repeat counted as a later export, and that list was not always copied |
| Under the systemd unit, they were silent after a moved disk was lost, and could not be taken back after a missed export | A start could not write to the keystores |

**Fix.** One rule, in `keys/returning.rs`: a stopped key comes back only by a command that is for nothing else. Otherwise the command fails, and names it. A history must now show that its signer had the key to the end.
Missed exports are noted for each key, by time, and every command that has both folders looks for them. Read-only keystores give moved keys to any folder that those have not left, by stamp, by path, or by the path that its signer saw.

**Options that were dropped.** Reviving only by a flag breaks every documented return. A mark inside the EIP-3076 file would miss earlier releases' exports, whose shape shows them as well.
Failing before the history is written would leave the other keys without it, if a script went on.

**Attacked.** Another model got three double votes on real processes. A client's repeat of our own entry passed for our export; now the whole file must be one. The folder that a key came from passed for one that it went to; now that must end later, and a deleted key is always named.
A key whose keystore was removed passed for a development key; now its retirement says that it had one.

**Tests.** `crates/operator/tests/it/keys/returns.rs`, and `model.rs` beside it, which plays random days on three signers. It caught a first version that refused a move back after a backup.

**Cost.** A key needs `keys import` to come back with an earlier release's export, with one that lacks its seals, or with a history that also names keys in use. A backup of a signer whose keys have all left now exits with 2.

**What is left.** No command can know that the keys of one file are meant for two signers. Read-only keystores have [since](732-read-only-keystores-failed-open.md) stopped giving moved keys to any folder.
