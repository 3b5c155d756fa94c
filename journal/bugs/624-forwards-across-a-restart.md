# 624. The bound on forwards began again at a restart

**Open: the fix cost votes, and was undone.** Found by a model that read the design. The checker counts forwards for one run of a process, so no run had shown it.

**How it showed.** In the core's test network, a merger pushed its cell, restarted, and pushed a smaller cell of the same votes. That forward added no vote to its earlier ones.

**Cause.** The ledger of forwards is in memory. A saved copy would not do, since the disk may be old or empty.

**What was tried.** In a slot that an earlier life could have served, a merger pushed nothing. It offered the votes to its column, which asked for them. That needs no change of the wire, passed its test, and flipped no saved seed.
But one of the scorecard's 300 random networks got worse: 81 nodes, of which a tenth restart on empty disks while a tenth send overlapping batches and half are short of CPU. So we played `sim --random 626022087 --size small` on seeds 1 to 14 (simulated).

| | misses of attackers' honest validators | late votes lost |
| --- | --- | --- |
| without the rule | 1,928 | 530 |
| the restarted merger pushes nothing | 2,280 | 671 |
| it pushes pieces, and only offers its cells | 2,080 | 546 |

Both forms took one seed from no miss to 147. We infer that an offer waits for the column's allowance of requests, which a node that is behind does not have.
A needless forward costs its receiver no check, so the old bug is the lesser. The rule is kept in [experiments](../../experiments/offered-cells/README.md).

**Left to try.** Save the ledger beside the recent slots, which would cover every restart on the node's own disk. Or have a restarted merger ask its twin what it had pushed.

**Tests.** `known_issue_624_a_restarted_merger_pushes_no_part_of_its_earlier_cell` and `known_issue_624_a_single_is_not_pushed_after_an_earlier_life_pushed_its_batch`.
