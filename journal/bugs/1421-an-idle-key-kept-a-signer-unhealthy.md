# 1421. One key with no duty kept a watching signer unhealthy

**Who found it.** A model that tested the fixes of bugs [1231](1231-a-key-signed-before-the-answer.md) and [1233](1233-ready-while-no-key-could-sign.md), which caused it together. No release had it.

**How it showed.** A signer with a shared record and `--watch-epochs` had one key that was no validator yet. It cast every vote, but `/health` said `watching` in 214 of 214 readings, and with four slots an epoch in 56 of 226 (measured).

**Cause.** Until its first vote, a key waits at each epoch's start for the answer about the last. A key with no duty never casts that vote, and the trial counted each wait as a refusal.

**Fix.** The trial counts a key's wait for its first answer, and any wait that has held up a true vote. It passes over the others. What a key may sign is unchanged.

**Test.** `a_key_that_has_passed_and_has_no_duty_does_not_keep_a_signer_from_being_ready`.

**Cost.** A key that gets its first duty later shows as `watching` only once that duty is held up.
