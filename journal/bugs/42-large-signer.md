# 42. A large signer that restarted never signed a tenth of its votes

**How it showed.** A signer with 12,000 keys and 1.5 cores restarted, and signed only 10,875 votes in the next slot (simulated). A test asserted that this run failed.

**Cause.** After a start no seals may be made for the next slot, so each key signs a single, at 205 µs each.

**Fix.** All those keys sign one message. From 64 keys of a committee on, the signer first makes a table of that message's multiples, and a signature is then 52 additions and no
doubling. It takes 0.46 of the time, and the table as long as 12 signatures (measured). The steps and the memory read do not depend on the key: each window reads its whole row, and
the additions are blst's. That is by construction, and its timing has not been measured for leaks.

**Tests.** `a_large_signer_that_has_restarted_votes_within_the_slot` now demands that the run passes. `the_table_gives_the_same_signatures_as_blst` tries every digit and long carries.

**Cost.** Sixty lines of our own that touch secret keys. The simulator has two new prices; the set `first-round` gets no discount from them.
The limit has moved and is not gone, since singles are a signature a key whatever we do: the operator's guide now asks for a core for every 25,000 keys that vote in one slot.

**Attacked.** A second reader ran an optimised build under Valgrind with the key marked as undefined, which reports every branch and address that depends on it. The windows
have none. There are two branches in blst's conversion to affine form, for a sum of one term and for an inverse that fails its check, and a random key takes neither. The key
is never copied; the last window's points stay on the stack unwiped. 20,000 random keys gave the same signatures as blst. The two prices were measured again, as 0.43 and 12.1
times a signature, so the simulator's are no lower than the truth, and no older price moved. The changed test has the same workload, and now demands success.
