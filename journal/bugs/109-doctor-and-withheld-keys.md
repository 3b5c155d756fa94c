# 109. `doctor` said nothing of keys that were withheld

**Found by** a tester of the operator's tools.

**How it showed.** With 4 of 8 keys withheld for a risk of slashing, it exited with 0 (measured).

**Cause.** Such keys have no duties in the ledger, and it asked nothing else.

**Fix.** It reads the metric `signer_keys`, fails for keys that are withheld, and warns of those that are watched for.

**Test.** `the_doctor_tells_of_keys_that_are_withheld`. The tester's script passes.

**Cost.** One more request.

**Attacked.** A tester found no fault. `doctor` warned while keys were watched for, and failed once they were withheld. When those had been deleted and the safe ones imported again,
it warned and then passed (measured).
