# 1044. `health` said `ready` while the node's signer cast no vote

**Who found it.** A model that built a chain on Sealcast, and restarted over a third of its stake.

**How it showed.** The chain stopped justifying, the signers waited for a vouch, and only `doctor` and the metrics said so.

**Fix.** The state is `not signing`, with the reason, if in the last slot in which the signer had votes it cast none, and waits for the chain or the operator: for a vouch, the time, a right clock or its disk. The ordinary bar after a start does not count.
It went by what happened, so with long epochs and few keys it could be an epoch late either way, until [bug 1233](1233-ready-while-no-key-could-sign.md).

**Test.** `a_signer_that_missed_genesis_...` in `launch.rs`.

**Not taken.** A 206 or a 503. Remote signers and validator clients choose their node by the status, and this node takes their votes. They would leave it just when the chain needs them most.
