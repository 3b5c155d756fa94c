# 1233. Health said `ready` while no key could sign

**Who found it.** Three models that tested the signer and the operator's tools, on real processes.

**How it showed.** Two signers with `--watch-epochs` were upgraded as the guide says. Each was ready within a slot, with all keys watched for, and the votes of 15 slots were lost (measured).
A signer whose keys were withheld, or that had none, was ready too. And a node's `health` went by its signer's last duty, so with few keys it was [up to an epoch late](1044-ready-while-not-signing.md).

**Cause.** Health looked for some known bars on the keys that sign. With no such key it found none, and it never asked the record.

**Fix.** In each slot, `standing.rs` judges every key's next vote by the code that judges a true one, and claims nothing. Keys that are watched for or withheld count as refused, unless they have left the store.
A shared record is ready only if no key is refused, and the word ends when a key comes or goes. A node says `not signing` if none can vote and the reason lasts. Two alerts now use the shared record's metrics.

**Tests.** `crates/signer/tests/shared/health.rs`, and `a_signer_with_no_duty_in_a_slot_...`.

**Cost.** A few set operations in each slot, after the votes have left. One key behind an imported mark keeps a signer at 503 until that has passed, and any change of keys does until the next slot.
