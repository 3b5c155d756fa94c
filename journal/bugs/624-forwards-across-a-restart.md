# 624. The bound on forwards began again at a restart

**Narrowed to a lost disk and a few originals.** Found by a model that read the design. The checker counts forwards for one run of a process, so no run had shown it.

**How it showed.** In the core's test network, a merger pushed its cell, restarted, and pushed a smaller cell of the same votes. That forward added no vote to its earlier ones.

**Cause.** The ledger of forwards was only in memory.

**Fix.** A node gives its disk each forward before it sends it, unsynced, and the next life reads those. As a merger it then pushes no new cell that adds no vote to them.
The earlier one may never have arrived, so it offers its column those votes, and may push the very same message again. Cells with a new vote leave as ever, which is what the first attempt below lacked.
On that attempt's network and seeds, misses of attackers' honest validators went from 2,201 to 2,020, and late votes lost from 353 to 392 (simulated, together with a first form of [861](861-one-way-cut-beside-a-builder.md)'s last change; seeds differ by more).

**Cost.** About 160 bytes of disk for each forward, in three files that are used in turn.

**What was tried for any disk.** In a slot that an earlier life could have served, a merger pushed nothing. It offered the votes to its column, which asked for them. That needs no change of the wire, passed its test, and flipped no saved seed.
But one of the scorecard's 300 random networks got worse: 81 nodes, of which a tenth restart on empty disks while a tenth send overlapping batches and half are short of CPU. So we played `sim --random 626022087 --size small` on seeds 1 to 14 (simulated).

| | misses of attackers' honest validators | late votes lost |
| --- | --- | --- |
| without the rule | 1,928 | 530 |
| the restarted merger pushes nothing | 2,280 | 671 |
| it pushes pieces, and only offers its cells | 2,080 | 546 |

Both forms took one seed from no miss to 147. We infer that an offer waits for the column's allowance of requests, which a node that is behind does not have.
A needless forward costs its receiver no check, so the old bug is the lesser. The rule is kept in [experiments](../../experiments/offered-cells/README.md).

**Left.** A restart on an old, empty or hung disk, or a kill in the moment between a send and its write. A single or a batch on its way to a gatherer is not held back either: it has no offer to fall back on, and delivery goes first. The counts of answers begin again.

**Tests.** `a_merger_that_restarts_on_its_own_disk_pushes_no_part_of_its_earlier_cell`, `votes_are_delivered_whose_cell_a_restarted_merger_had_written_down_and_never_sent`, and on real nodes `a_node_that_was_killed_tells_its_next_core_what_it_had_forwarded_in_the_slot`.
The rest is shown by `known_issue_624_a_merger_that_restarts_on_an_empty_disk_pushes_no_part_of_its_earlier_cell` and `known_issue_624_a_single_is_not_pushed_after_an_earlier_life_pushed_its_batch`.
