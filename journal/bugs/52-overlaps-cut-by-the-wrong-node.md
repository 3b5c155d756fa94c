# 52. Overlapping batches are cut by asking the wrong node

**Open.** Figures are simulated, at `2a7fa1c`.

**How it shows.** A key is in two signers, so their batches overlap in part, and a split then takes one signer away. The other could split its batch, but is never asked, and a whole side ends the slot
without the votes that are only in the losing batch. At 2,500 nodes, six such votes or pairs made about 6,700 of the 9,301 misses in the first slot of a half split on a realistic day. More CPU does not help.

**Cause.** A seat that is stuck is asked of the batch's sender or of its registered operator, and not of whoever gave the other piece, which may be the only signer in reach. That signer is found only
if its batch is a piece at this node, and not if it lies inside a cell. A follower never cuts a piece of its own to admit a sum that it has shelved.

**Left to try.** Ask the giver of the piece, which asks its own giver in turn. Ask the home's gatherers too, and have them pass the request to the batch's source. Check a rival membership before voting, and send a small batch
that crosses it as singles. Prototypes of these mended most cases. One case seemed also to need one shelved sum subtracted from another, which the pool cannot do.

**Test,** which is expected to fail: `known_issue_52_overlapping_batches_are_cut_by_whoever_can`, in `lab/sim/src/known_issues.rs`.
