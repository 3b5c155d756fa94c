# 1234. A restored signer with no peer believed its clock, and so did an export

**Who found it.** They were known issues, left by bugs [506](506-a-vouch-was-not-checked.md) and [1041](1041-the-unit-turned-the-note-off.md).

**How it showed.** A roster of one is restored whole, notes included, and its clock and chain are behind. Its keys vote again in past slots. An export from such a machine ends too early, so the next signer can.

**Cause.** A record that agrees with its notes counted as proof that the clock is right.

**Fix.** Keystores note beside the record in which boot they have signed, and what their clock then showed against the kernel's count. A backup has that file too.
If it names another boot, or the clock has gone back since, signing and exports need a word on the time from this boot. Peers give that unasked. On a roster of one it takes `keys confirm-time`.
So does an empty record, if no note can be written outside the data folder.

**Tests.** `a_machine_that_is_restored_whole_...` in `tests/proofs.rs`, and `after_a_reboot_keystores_need_...` in `restored.rs`.

**Cost.** After each reboot, keystores on a roster of one wait for their operator. An export after a reboot needs a start of the signer, or that command.

| not taken | why not |
| --- | --- |
| Wait on a first start too | Every guide and first try with keystores would begin with the command that must never be in a script |
| Take a missing file for another boot | Every upgrade of a lone node would stop its keys |

**What is left.** With the record and every note gone, a start looks like the first. A backup from before this release has no such file.
