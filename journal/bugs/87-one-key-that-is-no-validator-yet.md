# 87. One key that was no validator yet could stop all of a signer apart's votes

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** Of 33 keys, one had a deposit pending. While the beacon node failed only the look-up of validators, none of the other 32 voted from the next epoch on (measured).

**Cause.** Each epoch's duties were fetched only after an answer about the keys that had no index.

**Fix.** If some keys are known, their duties wait an eighth of a slot for that answer at most. The look-up is then repeated by itself, and if it finds a validator, the duties are fetched again.

**Test.** `test_87_keys_that_cannot_be_looked_up_hold_up_no_other_and_vote_once_they_can`, in `interop/`. The tester's case has all its votes.

**Cost.** While the look-up fails, it is tried four times a slot.

**Attacked.** A tester's 3 runs lost no vote (measured).
