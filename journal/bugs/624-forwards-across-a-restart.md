# 624. The bound on forwards began again at a restart

**Narrowed.** Found by a model that read the design. The checker counts forwards for one run of a process, so no run had shown it.

**How it showed.** In the core's test network, a merger pushed its cell, restarted, and pushed a smaller cell of the same votes. That forward added no vote to its earlier ones.

**Cause.** The ledger of forwards is in memory. A saved copy would not do, since the disk may be old or empty.

**Fix.** In a slot that an earlier life could have served, a merger pushes no cell. It offers the votes to its column, which asks for them. Released nodes already act on such offers, so the wire is the same.
That slot is the one in which the node starts, and the next if it begins within 500 ms.

**Test.** `a_restarted_merger_pushes_no_part_of_its_earlier_cell_and_its_rows_new_votes_arrive`, with one merger in a row and with two.

**Cost.** In that slot, what only the restarted merger has gathered reaches its column a round trip after one-third slot at the earliest.

**What is left.** A node still carries originals to their gatherers. As a rule they are the same bytes as before, and so the same forward. One adds nothing only if the earlier life pushed its votes inside something larger:
a batch of which a client now sends a single to an empty disk, or a cell of a merger with no twin. The count of answers on a link also begins again.
`known_issue_624_a_single_is_not_pushed_after_an_earlier_life_pushed_its_batch` shows the first.

Sources could offer their originals too, but released gatherers ignore offers from outside the column, so the restarted node's own votes would be lost. That needs a new version of the wire, and has not been tried.
