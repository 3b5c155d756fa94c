# 52. Overlapping batches are cut by asking the wrong node

**Open,** but for batches that were announced. Figures are simulated, at `2a7fa1c`.

**How it shows.** A key is in two signers, so their batches overlap in part, and a split then takes one signer away. The other could split its batch, but is never asked, and a whole side ends the slot
without the votes that are only in the losing batch. At 2,500 nodes, six such votes or pairs made about 6,700 of the 9,301 misses in the first slot of a half split on a realistic day. More CPU does not help.

**Cause.** A seat that is stuck is asked of the batch's sender or of its registered operator, and not of whoever gave the other piece, which may be the only signer in reach. That signer is found only
if its batch is a piece at this node, and not if it lies inside a cell. A follower never cuts a piece of its own to admit a sum that it has shelved.

**Mended so far.** A rival membership that comes early is checked at once, and a signer whose batch of 16 or fewer has such a rival sends singles in its place. A merger keeps an overlapped batch out of its cell as
soon as the second has arrived; before, the cell could leave between the two checks. The half split with shared keys failed on 11 fresh seeds of 24 before, and on none now. The test is `announced_batches_that_overlap_survive_a_split`.
It costs those singles, and up to 24 checks early in the slot. `a_rival_waits_for_its_check_until_half_the_slot_is_over` asserted the old rule, and became two tests.

Since then a troubled node asks the home's gatherers and the seat's operator for the seats that a shelved original shares, and a gatherer passes that on to the batch's source. In a small network it also asks whoever gave it a piece.
The tests are in `tests/orphans.rs` and `tests/abuse.rs`. Seed 3191 passes again, and is back among the saved seeds. The half split at 2,500 nodes went from 7,102 misses to 118, with the rules of [bug 57](57-full-size-under-faults.md).

**What failed.** Asking whoever gave a piece, in trouble, made no difference on 48 fresh seeds of the two shapes below. It came back for bridges.

**Two saved seeds came to fail by this bug,** and 6354 still does, at `quiet` prices. They passed before only by chance: on 24 fresh seeds their shapes failed 3 and 4 times at `2a7fa1c`, and 2 and 4 times now.
- 3191: two batches overlap that are too large to be announced. Both signers split theirs, but only the home's mergers know who they are, and those are cut off 400 ms after one-third slot.
- 6354: a node that hears all and is heard by none holds an equivocator's batch, and its row's cell cuts across that. It could get the cut only by subtracting one shelved sum from another.

**Left to try.** Have a signer that has split its batch tell its witnesses, and have them remember who sent an original that they hold.
Let the pool subtract one shelved sum from another. The promise check has once seen a batch lost that was refused for an overlap, after both signers died, while another node had the singles that split it.

**Tests,** which are expected to fail, in `lab/sim/src/known_issues.rs`: `known_issue_52_overlapping_batches_are_cut_by_whoever_can` and `known_issue_52_seed_6354_is_delivered`.

**Attacked.** A second reader ran both saved seeds on `2a7fa1c`, where they pass, and on the new code, where they fail. On 120 other fresh seeds, the shape of 3191 broke `delivered` 12 times before and 14 times now,
and that of 6354 42 times before and 19 now. Of 2,000 fresh small networks, 3 broke it before and 2 now. The reports of the two misses fit the causes above; the steps were not traced again.
Seed 149651 had been left in no test, and now has `seed_149651_is_delivered`. By reading, only a verified membership can turn a batch into singles, and that needs a seal by one of the batch's own keys. So neither a stranger nor another
validator can cause it, a restart gives the same membership again, and a single has no rival, so nothing loops. The host and the ledger treat it as any other overlap. The contest on arrival needs no proof, and that is [bug 65](65-false-batch-breaks-up-cells.md).
A tester of the later rules posted overlapping batches and singles to 8 real nodes under faults, with no miss in 197 readings (measured), but did not try one key in two signers across a split.
