# Two kinds of straggler

**The problem.** At 2,500 nodes the new core was dearer than the old one in two cases: with homes by index, and when all votes come at 40% of the slot. We had inferred causes for the first and had not traced the second.
Both turned out to be a few votes that came long after the others. Each then cost the whole network more waves, and the repair that those set off cost more again.

All figures are simulated, for one slot after one of warm-up, with 2,500 nodes. We found each cause with `--trace` on the seed that is given here. [Performance](../docs/performance.md#full-size-simulated) has fresh seeds.

## A large signer had no time for its seals

With homes by index, a signer has a batch for each committee and row in which it has two keys. With 12,000 keys that is about 1,900 in every slot, where an operator's home gives 64.
Before its vote each takes two hashes, two signatures and a check of both: 1.7 ms, and 3.2 s in all (calculated). That ran on one thread, though such a node has over four cores.
The three largest signers handed over their votes at 1,740, 2,096 and 2,287 ms. Those were owed, so each started a new wave of cells in every row, and of totals after it.

Now the hashes and the checks, three quarters of that work, are shared among idle cores. No secret is handled differently.

| `larchmont-day-index`, seed 91001 | misses | settle p50; p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| one thread | 2 | 1,624; 1,918 | 2,274 | 854 | 953 |
| idle cores | 0 | 528; 758 | 954 | 348 | 556 |

The simulator gives such a signer all but two of its node's cores, as it does for singles. On shared machines it gives it one, so **nothing is gained where no core is idle.**
A second reader found it up to 5% too cheap, since each real thread makes a check of its own (calculated). The unit tests force several threads on signing, but hashes and checks get them only on an idle machine.

| not built | why |
| --- | --- |
| sealing only the largest groups | The rest would be singles, which are signed after the block has come. That is 400 ms more at the worst time (calculated) |
| signing seals on several threads too | It is the last quarter, and would change the code that releases signatures after a sync |

**Our wrong guess.** We had written that the mergers were behind, from being sent small batches by the whole world. They were not. We had also taken a network of 624 nodes, where the cost did not show, for proof that it came from the load on the core. But its signers had an eighth of the committees. With 1,250 nodes and signers of 6,000 keys it does not show either.

## A burst's rest doubled too often

After a wave that a burst has called, its stragglers get a wave after a rest, which then doubles. But the timetable's own late wave stays open for a slack, and each original that came in that time counted as one more wave.
So a burst that met it had a rest of up to a second. The votes that came just after were checked at 2,250 to 2,650 ms, and by then two sources in five had sent copies to witnesses.

| `larchmont-moments`, all votes at 1,600 ms, seed 91002 | wait p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- |
| the rest doubles with each wave | 970 | 1,482 | 420 | 630 |
| only after a rest that was kept | 778 | 820 | 275 | 464 |
| the same, and a new call starts it afresh | 779 | 816 | 274 | 463 |
| **it grows by as much of it as was kept** | 802 | 834 | 283 | 471 |

The second and the last form each gave a steady trickle ten waves in a slot, where a unit test allows nine. One of the ten left 55 ms before the timetable's. So the last form also has a trickle wait for a wave that is due within one rest.

## Traced, and left

| case | cause |
| --- | --- |
| 2 s slots, with a block so late that the vote splits: 7,535 misses on seed 91003 | A node with half the CPU, a quarter of a core, took 278 ms for the one job that checks its 128 large totals. And a batch with a key that another signer holds too needs a round trip from its merger to its far source, so its other vote reached the column 150 ms before the deadline |
| a burst just before one-third slot: wait p99 1,085 ms | Sources whose clocks are 70 ms fast send as late, and those votes wait for the first late wave |
| a half split: 121 misses on seed 80102 | As [before](full-size-simulated.md#faults). The source asked a live merger for totals at 1,842 ms, but gave it its votes only at 2,253 |
