# 1080. A node that missed a change of validators could never be corrected

**Fixed.** Found by a model that built a chain on the guide. [The decision](../replacing-epochs.md) has the design and its figures.

**How it showed.** After a cut of 16 s, the true epoch got a 409 for good (measured).

**Two more of the same feed.**
- A node had had a wrong seed, and its saved epochs were removed. It served stored attestations that did not verify, as witnessed, until the chain gave that epoch (4 runs of 4, measured).
  A stored slot is now served only once it has verified under an epoch that the node holds. Beside a beacon chain, `aggregates/{slot}` still goes by the stored digest of the committees.
- An epoch without changes got its 200 while the disk failed. It now gets a 202.

**Tests.** `own_chain/replaced.rs` of the operator, and `external/tests/replacing.rs` of the crate `chain`.

**Cost.** A node that has lost `data/chain` serves its stored slots only once the chain has sent the epochs in `missing_epochs`.
