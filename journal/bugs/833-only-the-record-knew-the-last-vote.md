# 833. Keystores that outlived their record knew nothing of its votes

**Who found it.** A model that checked the arguments by which bugs [313](313-a-clients-vote-by-an-old-time.md), [500](500-a-clock-that-was-ahead-signed-twice.md) and [506](506-a-vouch-was-not-checked.md) have no fix.

**How it showed,** in tests. A lone signer on an empty data folder voted twice if its last life's clock had been ahead, or its own was behind. A vouch for a restored data folder was taken if no node had a later vote, and `export-history --vouch` always was.

**Cause.** Those arguments hold if nothing outlives the record. As a rule the keystores do.

**Fix.** A signer [promptly](906-the-note-was-late-and-knew-only-votes.md) notes the slot of its last durable vote and one of its keys in `.sealcast-last-vote`, beside the keystores. If a later life's record lacks that vote:

- a vouch is refused if the signer has that key or it has voted with this record, and so is `export-history --vouch`;
- if that slot had not come when this life began, it signs nothing until the epoch after it has ended, and an export reaches as far.

With right clocks, or a current record, the note bars no slot.

**Tests.** The last two in `restored.rs`, and `a_vouch_is_refused_if_the_keystores_have_noted_...`.

**Cost.** One small write for each slot with a vote, which nothing waits for. Keys that have voted a day ahead stay silent for that day on an empty data folder too, as they do on their own.

**Attacked** by a model that had not written it, on real processes. At first the noted key had to be in the old record, so one that came after the backup refused no vouch. That is mended (`a_vouch_is_refused_if_the_noted_vote_...`).

**What is left.** Development keys, and a machine that is lost or restored whole. Read-only keystores [have a note elsewhere](1041-the-unit-turned-the-note-off.md). [`keys import` takes the note along](900-an-import-dropped-the-last-vote.md). The note [is now synced](1235-the-note-was-old-or-hidden.md). The expected failures of those three bugs still show the rest.

**Not taken.** To sync the note before each vote would put a second disk in every vote's way, and let a failure of that disk silence the signer.
