# Stalled nodes

**The problem.** On [125 real machines](full-size.md#why-they-missed), nearly every miss lacked the votes of one source, on a machine that had lost half its time. One such source makes every node miss.

**How we looked.** With the `busy-cluster` prices, 800 simulated nodes show the same traces: a source sends its vote to dead mergers again at about 2,200 ms, and only then to others. Those cases are now the scorecard's `stalled` rows.

All figures are simulated misses, one for each seed, on the seeds that we tuned on. **They are heavy-tailed:** one late source adds hundreds, so differences under a factor of five mean little.

| case | before | after |
| --- | --- | --- |
| a fifth crashes, stalled | 0, 9 | 0, 1 (before the last three changes) |
| a half split, stalled | 36, 63 | 2, 5, and 51 on a third seed |
| a tenth is cut off and a column dies, stalled | 0, 208 | 0, 4 |
| the same with 2,500 nodes | 4,265 | 472 |
| 1,400 nodes with members, and a paused column | 1,338, 1,333 | 11, 197 |
| 128 nodes on the day, of which a fifth forge | 698, 402 | 71, 38 |
| saved seed 534, at twelve prices that differ by 0.5% each | 5 of 12 miss | 1 of 12 (before the last three changes) |

## Each change

| what was wrong | the rule now | gain |
| --- | --- | --- |
| An alert went only to nodes that its sender dealt with. One node in twenty merges nothing, so nobody told it. | It is told too. | Not shown alone: 2, 2 misses in the crash. 53 of 642 nodes had never been alerted. |
| Under load, trouble took a quarter of the peers, so 170 of 642 nodes never noticed the crash of a fifth. | A sixth, once the node is alert. | 0, 4 → 0, 0 |
| A source searched for a live gatherer while a merger was sending it totals. | An overdue vote goes to whoever has just answered. | members: 1,338, 1,333 → 962, 181 |
| A member's first frame to a new merger takes a round trip and a half. | It calls the next mergers at the first suspicion. | → 210, 460 |
| A new merger's cells are answers, but used up the quota of pushes. | They do not. | → 192, 302 |
| A slow source is the last to notice anything. | A new merger, or the first stand-in for a lost row, asks the row's sources. | → 98, 122. Five half splits: 375 without the stand-in's part, 79 with |
| A node took over only if its peers lacked the votes too. Once they had taken over, they lacked nothing, so it never did. | A column's silence is enough. | members: → 2, 8. The dead column: 7, 68 → 0, 1,325, so no gain there |
| A dead column of 74 was tried a few at a time. | A roster node probes it all at once. | 2,500 nodes: 3,749 → 624 |
| A clock was compared only as the slot began. | And again before one-third slot. | None in the simulator, whose late wave came in time. A unit test has the real trace. |
| A follower in doubt held late sums until the deadline, with any owed vote in them. | Until 180 ms before it. | The same. |
| A thin sum from a hostile merger, long before one-third slot, told a source that its vote had spread. | It shows nothing. | Seed 534, with all above: 5 → 2 of 12 |
| A builder's jobs were 200 ms of batches that it only carried, and its own total waited. | From the last call on, spare work has a quarter of a job. | → 1 of 12 |
| Near the slot's end a node still walked the column, a merger in each round. | It asks the peer whose digest showed more. | The test of [both cells lost](bugs/55-late-votes.md) passes. 200 random networks: 3 lose a late vote, with or without. |
| A shunned merger's cell waited until the deadline. That merger may be honest, and its twin's cell lost or short. | It waits until 240 ms before. | One seed each of bug 347's case and of `box-128-thin`: 2 → 0. Four seeds of a censor on 128 nodes: 983 → 1,041 |

## Forgers made every node a go-between

A banned node complains that it cannot reach those who banned it, and whoever has not banned it yet finds that true. So within a slot, 110 of 128 nodes were go-betweens.
Each ranked itself first, since it could not tell which others were true, and asked every merger of every column for its votes. That was 1,000 of 2,400 frames.

| four seeds | misses | frames | kB |
| --- | --- | --- | --- |
| before | 3,346 | 2,313 | 685 |
| among many, a go-between gathers only for a merger, and a merger keeps to three | 2,909 | 2,089 | 628 |
| among many, none takes itself for the first | 1,042 | 2,299 | 621 |
| both | 645 | 1,787 | 496 |

**The cost:** attackers who make over a quarter of the roster false go-betweens can now hide the one true one. We have no attacker that tries.

## What failed

- **We guessed that a stalled node's extra patience made it late.** Without it, the crash had 15 misses for 1. A count showed that it was hardly ever used.
- **We first mended the shunned merger's cell only at go-betweens,** where we had seen it. The same fault had made seed 4 of `box-128-thin` miss, in a test that is expected to lose late votes.
  We took that test's failure for a pass without reading it, and changed its seeds. The second reader asked to keep the old ones, and CI then showed the miss. The test has its old seeds again.
- **Alerts to the whole row** missed no less than alerts that only add the idle nodes, and send twice as many frames.
- **Members that probe a whole column** did worse: 389, 1,306 misses. Each probe is a new call.
- **Bridges in a large network.** Each of six go-betweens ends up with about 500 links, and spends its CPU on cutting sums. We tried five changes, and kept none. Before, two seeds had 3,706 and 5,966 misses, and lost 101,800 late votes.

  | change | misses | late votes lost |
  | --- | --- | --- |
  | a head follows no more go-betweens once one has brought votes | 9,536, 6,763 | 94,502 |
  | a go-between asks for cuts only where it gathers | 601, 3,746 | 101,668 |
  | late votes keep sums of their own after the deadline | 1,762, 2,464 | 101,786 |
  | both, and a head never follows more | 5,503, 6,393 | 65,929 |
  | after the deadline, [one go-between for each column](../experiments/waves) | 1,386, 8,260 | 95,375 to 97,913 |

  The last three rows' misses also differ by chance, since two of those rules act only after the deadline. Left to try: go-betweens that pass on cells, and no totals.

## What is left

- A stalled source with a far home still starts about 300 ms after the others, and a member has to call each merger first.
- [On real machines](full-size-again.md), late sources now cost few misses, but nodes on the worst machines miss by themselves. There, 180 ms was too little to check a late sum.
- A machine that is saturated in 2 s slots misses all committees: one seed in four at 800 nodes, where the older core had at most 54 misses.
- Saved seeds still pass partly by chance. Seed 534, one of bug 347's case and one of `box-128-thin` failed on the way. Each was traced, and gave a change above.
