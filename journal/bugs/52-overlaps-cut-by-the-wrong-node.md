# 52. Overlapping batches are cut by asking the wrong node

**Mended for keys that are in two signers, and open for an equivocator's batches beyond a one-way cut.** Figures are simulated, at `2a7fa1c`.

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

**Joins.** Three cases were left, and all had one cause. A merger held a piece, and was sent two messages that each cut across it but held it whole between them: a batch and the rest of its rival, or in seed 6354 a cell and an equivocator's batch.
Nobody that it could be heard by was able to cut the piece. Such a pair is now checked as one sum (rule 4, `shelf.rs`). The tests are `overlapping_batches_are_cut_by_whoever_can` and `seed_6354_is_delivered`.
After a later change to the core, seed 6354 failed again: the batch now waited for its turn until its votes had been seen under another value. It is still checked as evidence, so whatever has been verified can now be joined.
It costs a search of the shelf for each message that does not fit, and at most four more checks a duty.

**What is left.** The shape of seed 6354 still fails on 7 of 24 fresh seeds, and did on 5 without joins. There validators equivocate in batches, and a few nodes hear the rest but are not heard. In the three that we traced, one of those had counted an equivocator's batch,
the column had counted part of it under another value, and so every sum of that row cut across it. The node cannot drop the batch, since a best aggregate never loses a vote, and nobody that hears it has the pieces.
The checker finds that all the sums which those nodes were sent would have been enough, if they were brought together and subtracted. [Bug 61](61-attackers-honest-validators.md) says why we do not go on to that.
The test is `known_issue_52_an_equivocators_batch_keeps_out_no_sum_beyond_a_one_way_cut`.

**Attacked.** A second reader ran both saved seeds on `2a7fa1c`, where they pass, and on the new code, where they fail. On 120 other fresh seeds, the shape of 3191 broke `delivered` 12 times before and 14 times now,
and that of 6354 42 times before and 19 now. Of 2,000 fresh small networks, 3 broke it before and 2 now. The reports of the two misses fit the causes above; the steps were not traced again.
Seed 149651 had been left in no test, and now has `seed_149651_is_delivered`. By reading, only a verified membership can turn a batch into singles, and that needs a seal by one of the batch's own keys. So neither a stranger nor another
validator can cause it, a restart gives the same membership again, and a single has no rival, so nothing loops. The host and the ledger treat it as any other overlap. The contest on arrival needs no proof, and that is [bug 65](65-false-batch-breaks-up-cells.md).
A tester of the later rules posted overlapping batches and singles to 8 real nodes under faults, with no miss in 197 readings (measured), but did not try one key in two signers across a split.

A tester of the joins posted drawn overlapping batches to 6 to 12 real nodes for 120 slots. Over 900 aggregates all verified, none lost a vote, and nobody was banned (measured). It could send no false merge, and found by reading that a join cannot blame an honest peer.

**Attacked after the last mend.** A tester posted drawn overlapping batches, and batches of some of the same validators for a second head, to 9 real nodes, and to 12 across a bridge. In 28 slots every aggregate verified, and no honest vote was late or lost (measured). It tried neither a one-way cut nor a false merge.
