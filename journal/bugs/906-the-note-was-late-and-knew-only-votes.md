# 906. The note beside the keystores was late, and knew only votes

**Who found it.** A model that attacked the fix of [bug 833](833-only-the-record-knew-the-last-vote.md), on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A lone signer whose clock had been fast voted twice after an orderly stop and the loss of its record | The note was written four times a second, and not at the stop. With one key, the one before is an epoch old | The signer hands each vote to a thread once it is durable, and a stop waits up to a second for that |
| It signed two blocks for a slot | The last vote was before the next life's start, and the block after it | The last block or seal has a note of its own |
| It voted twice under a slow clock on its own record, which had replaced a lost one | That record had the noted vote by then, and allows an earlier one | Each later note keeps the slot of the one that was lost |
| A vouch for a restored record was taken | The noted key had since been deleted | It is enough that the key has voted with this record. That the record knew it refused true vouches, as another model found |

**Tests.** `what_was_signed_just_before_a_stop_...`, `what_a_lost_disk_had_...` and `a_vouch_is_refused_if_the_noted_key_has_since_left_...`.

**Cost.** One more thread, and one more small write in a slot with a seal or a block. No signature waits for either. If a record is lost while the clock is ahead, its keys later wait for those slots even on the record that replaced it.

**Not taken.** To refuse every vote below a key's highest would silence a signer with a current record for as long as its clock and chain were once ahead.

**What is left.** A crash in the moment between a signature and its note, and what bug 833 names. Both are the rest of [bug 500](500-a-clock-that-was-ahead-signed-twice.md).
