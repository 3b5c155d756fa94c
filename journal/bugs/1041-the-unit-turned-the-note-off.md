# 1041. The systemd unit turned off the note that guards against a double vote

**Who found it.** A model that read the arguments of bugs [313](313-a-clients-vote-by-an-old-time.md) and [500](500-a-clock-that-was-ahead-signed-twice.md) again.

**Cause.** [The note of the last vote](833-only-the-record-knew-the-last-vote.md) went only beside the keystores, and a failed write was ignored. The units make all of `/etc` read-only.

**Fix.** The note also goes to a folder of its own, under `/var/lib/sealcast-notes` and the user's state folder, and the latest copy counts. So it outlives keystores that are restored, too.
If no place outside the data folder can be written, the log, a metric and `doctor` say so. `doctor` asks the running signer, since it runs outside the unit's sandbox and could write where that cannot.

On a roster of one, a signer whose record holds no vote of its own, and lacks the noted one, now waits for `keys confirm-time`. The note alone does not do there: it is not synced, and may be a backup's.

**Tests.** `keystores_that_cannot_keep_the_note_...` and `on_a_roster_of_one_...` in `restored.rs`, and the last in `doctor.rs`. No test runs systemd.

**What is left.** With every note gone too, an empty disk is the same as a first start. A remote signer also takes the word of a second node that has only the lone node's clock to go by.

**Not taken.**

| option | why not |
| --- | --- |
| A flag for the note's folder | An export or an import without it would silently miss the note |
| Let the unit write to the keystores | A fault of the node could then destroy the only copy of the keys |
| Wait on every empty disk of a roster of one | Every first start would wait, and people would put `confirm-time` in their start scripts |
| Sign nothing without a place for the note | An upgrade under the old unit would stop every key |
