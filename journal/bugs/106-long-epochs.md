# 106. With over 64 slots an epoch, the watch never let a key sign

**Found by** a tester of the operator's tools.

**How it showed.** With 72 slots an epoch, each epoch ended with "could not watch this epoch" (measured). `liveness` had the same limit, by reading, and from 33
slots on for a client that asks late in the next epoch.

**Cause.** A node kept 64 slots.

**Fix.** It keeps two epochs if that is more.

**Test.** `a_long_epoch_is_kept_whole_until_the_next_has_ended`. The tester's script passes.

**Cost.** With over 32 slots an epoch, more aggregates in memory: two bits for each validator and value, and a signature for each committee.

**Attacked.** In a tester's runs with 72 slots an epoch, a signer apart withheld a key that was voting, and started the quiet ones (measured).
