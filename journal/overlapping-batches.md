# Can the misses under `overlap` be ended?

**Problem.** Under `larchmont-overlap`, every node lacks a vote of some attacker's validator in every committee: [128,510 misses](full-size-simulated.md#attacks) of 128,512.
Those validators signed nothing in conflict, so their votes are owed ([bug 61](bugs/61-attackers-honest-validators.md)).

**Result.** Two changes together took a full-size slot to 17,990 misses. **Neither landed:** an attacker that sends a fifth as much brings all the misses back, and one forged batch would get an honest node banned.
We have no proof that these misses cannot be ended.

All figures are **simulated,** one run each, in one slot after one of warm-up, with the core of `b0f96032`. The patches and the script are in [`experiments/censors`](../experiments/censors/README.md).
The cheap size has 624 nodes in 39 rows, and 50,000 validators in eight committees. Each committee gets twice as many hostile messages there as at full size.

## The causes

An attacker makes a *tangle*: batches of random subsets of 20 votes, which all hold one batcher. It gives each batch to one node.
In one traced committee at the cheap size, 40 attackers gave honest nodes 1,632 batches by one-third slot. Those held 299 owed votes, and some node lacked 191 of them at the deadline:

| which mergers counted the vote | votes | nodes that lacked one | could be had apart from one merger's batches | from all nodes' batches |
| --- | --- | --- | --- | --- |
| none | 26 | all | 6 | 26 |
| some | 150 | all | 37 | 150 |
| all | 15 | about a fifth | 6 | 15 |

The last two columns are calculated by elimination, with no limit on checks. The script takes attackers that made no tangle in this committee for honest nodes.

- **A miss cannot be put down to one cause.** It takes only one lacking vote, and the first two rows each give every node one. So a design that mends only the largest gains nothing.
- **Together, honest nodes have enough to free every vote, but no one of them has.** A node that is no merger of a batch's home keeps it unchecked until the cell or total has come. By then the batch cuts across that sum, and is never carried on.
  That explains why elimination at mergers [failed before](bugs/61-attackers-honest-validators.md).

## Two designs

1. **Carry at once.** Before one-third slot, any node checks and counts another row's batch as it comes, and so carries it to its home's mergers.
2. **Solve.** A merger keeps a duty's batches in Hermite normal form, unchecked. Each single vote that falls out is checked and counted as usual. A cell then holds the whole tangle, and so fits whatever part of it another node has counted.

| cheap size | seed | misses, of 4,056 | of honest operators' votes | settle p99, ms | frames | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| neither | 91001 | 4,056 | 0 | 652 | 3,004 | 819 |
| carry at once | 91001 | 4,056 | **23** | 1,326 | 3,307 | 898 |
| both | 91001 | **0** | 0 | 988 | 1,193 | 401 |
| both, against 40 messages a second in place of 200 | 91002 | **4,056** | 0 | 408 | 2,879 | 762 |

With the first alone, every lacking vote of the traced committee could be had from one merger's batches. The second was not run alone, since the first table bounds it at 49 votes of 191.

At full size, on the fresh seed 95001, both left **17,990 misses,** none of an honest operator's vote, and lost 105 late votes. Settle p99 was 538 ms, on 2,469 frames and 909 ms of CPU.
That is 0.14 of the misses on two other seeds without them, where the goal was a tenth. Those that are left are in ten committees, and in 17,140 the votes came before the slot ended. We did not trace them.

## Why they did not land

| | |
| --- | --- |
| The attacker chooses the rank | Twenty votes need twenty independent batches, and it need not send so many. We infer that this is the last row above. Some of those votes may be inseparable, and so not owed, but the checker excuses none in a committee with over 256 tangled sums |
| The solver trusts unchecked batches | One forged batch spoils every single that depends on it, and the ban falls on whoever carried the last batch. So each would have to be checked first. This is read from the code, and was not played |
| Its own work is not charged | The simulator has no price for multiplying points, so the CPU above is too low |
| The healthy slot pays | The warm-up took 277 frames for 269, with the first change alone too |

The saved tests were not run with either.

**Wrong guess.** We expected that no design could move the count, since a miss needs only one vote of 299. Against the laboratory's attacker, one did.

**Left to try.** Check each batch before the solver takes it, and count any sum in the span that fits, and not only singles. The second is [an exact cover problem](bugs/61-attackers-honest-validators.md), but at twenty votes a small one.
