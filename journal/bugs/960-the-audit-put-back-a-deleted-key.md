# 960. The audit expected a deleted key to sign once its keystore was put back

**Found by** a model that played the audit.

**How it showed.** `restored` failed in `history_from_a_restored_node_covers_its_earlier_life`, with "not tried: the first life did not vote" (seed 774769785).

**Cause.** Between its two rounds the clause deletes its key, and wrote the keystore back by hand. Such a key [now stays silent](830-a-deleted-key-was-restored.md), so the product was right. The run had not been played since that fix.

**Fix.** The clause brings the key back with `keys import`, as the manual says. Its demands are the same, and the run then passed (seed 537058966).
