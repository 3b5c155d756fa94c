# Orphans and censors

**The problem.** With [one scheduler](scheduler.md), two cases still missed by the thousand: a full network that splits in half on real machines' CPU, and a censoring fifth on a realistic day. Figures are simulated, on seeds that we tuned on.

## A split

A quarter of a side's rows have both mergers on the other side. Their votes, *orphans*, were shared out among 16 stand-ins, which each pushed them one by one to all 73 other mergers, the lost half too. A merger was sent about a thousand pieces before the deadline.

**The decision.** A row's sources turn to the first gatherer in reach, and that pushes them as one sum. An earlier trial without the sharing had done worse, but it did not sum.

| the day's split at 800 nodes, short of CPU, seeds 5001 and 5002 | misses |
| --- | --- |
| before | 20,020 and 18,400 |
| alone: 8 probes at the first trouble, for 32 | 14,687 and 14,327 |
| alone: no copies to witnesses before the last call, while a live gatherer has the vote | 16,202 and 15,481 |
| both | 12,113 and 11,670 |
| and orphans summed | 7,598 and 4,086 |
| and no waves to a merger whose cell is overdue, with close no later for the lag | 4,620 and 2,325 |

At 2,500 nodes, with `fitted` on `125x8`, the last two steps took seed 5001 from 57,802 misses to 607. **Seed 5002 had 7,840 with them, and 26,528 in the slot of the heal.**
In the split, a few sources cause most of what is left. One that we traced noticed the split 700 ms late. We infer that by chance under a third of its suppliers were lost, so an alert node now needs a quarter.
In the heal, the two sides' sums cross wherever an operator has a second node on the other side, and mergers are short of CPU to cut them.

Fewer probes made a lone bridge miss in 5 of 10 runs, so they apply only under load.

| what lost | result |
| --- | --- |
| totals every 180 ms, for 240 | 20,020 → 22,075 misses |
| totals of only what is new, in trouble too | no change |
| no probing of the whole near column | no change, and 14 fewer frames |
| two stand-ins that each sum | 607 → 969 at full size |
| a request for pieces is answered with one sum | the heal 26,528 → 21,085, but 1 → 6 misses in three runs at 800 nodes with `fitted` |
| a merger that is being served follows no further go-betweens | bridges: a quarter fewer late votes lost, and 1,423 → 2,464 misses |

## A censor

The case is two slots of the censor of `box-128-day-attacks`. Only honest operators' votes are counted.

**The second slot was the worse one,** because a censor who leaves out a twentieth is blamed by nobody, and so most nodes raised no alarm. Its padding is easy to see, though: answers crossed in 40 of a node's 62 duties, and in none to four of a healthy slot's.

| change, each on top of those before | result | kept |
| --- | --- | --- |
| no pieces for anyone but the twin until the near cells are due | three seeds: 1,350 → 1,045 misses | yes |
| an alarm if answers crossed in a sixth of the duties | six seeds, second slot: 2,293 → 772 | yes |
| an alarmed node doubts every first total, and waits for no wave | 772 → 527 | yes |
| the alarm's copies and requests stay in the column; of several thin totals the fullest is counted; others' sums wait for a total's check | `box-128-attacks` on `1x32`, four seeds: 196 → 30 | yes |
| that doubt also where committees are too large to fetch ahead | 240 nodes short of CPU, two seeds, second slot: 323 → 127 | yes |
| a supplier that sends a thin total before one-third slot is given up | alone: 1,350 → 880. **Against a censor that waits: 1,724 → 1,590,** which is chance | yes, since it mends [bug 400](bugs/400-orderly-stops-of-both-mergers.md) |
| shun a supplier that lacks what two others have shown | no gain, and nearly every honest node was shunned by someone | no |
| doubt a total that is thinner than the others | no gain | no |
| half the allowance; twice | 1,350 → 2,087; 1,724 → 1,523 with more late votes lost | no |
| three suppliers at most | no gain | no |

The subtle censor was taught to wait. The plain one was not, since the saved random seeds use it, so **figures with plain censors are flattered** by the rule on early totals. The alarm's figures above are with both taught.

Not built: counting no total until a second merger has shown all its seats. Two colluders among three would still win one duty in ten, for three times the frames of totals (calculated).

## The whole change

On real processes, `32e6b7f3` and `0cc6a6a3` in turn, three runs each on seed 771903 (measured). The host was busy in two of the old core's runs, and the subtle censor differs.

| | misses | settle p99, ms | frames |
| --- | --- | --- | --- |
| `box-128` | 0 → 0 | 387-395 → 387-390 | 346-410 → 330-337 |
| `box-160-day` | 0, 4, 0 → 0 | 904-967 → 889-939 | 461-470 → 442-446 |
| `box-128-day-attacks` | 935, 1,019, 1,033 → 100, 144, 310 | 1,310-1,321 → 1,112-1,190 | 1,104-1,133 → 1,161-1,190 |

**Worse:** in that last scenario, the slot with `harvest` and a split vote went from 89-224 misses to 829-1,157, mostly of attackers' own validators. We guess that the alarm now loads that slot.
On the scorecard with seed 840200, the censor with ample CPU went from 48 misses to 326, and the heal with too little from 254 to 487. Of the 326, 105 are in the first slot, and 60 go without the new alarm. We did not separate the rest from the taught censor.

## Smaller mends

- **A clock that was set** was believed only once 16 new peers had answered. Until then a node called its owed votes late, and in a split those wait for the deadline: 3,808 misses in one run of 240 nodes. Now six outvote the old samples.
- **A lone committee's takeover** was due at exactly the time of a round, and so came a round later whenever the timetable had moved by a microsecond.
- **A row counts as missing if under an eighth of it has come,** and not only if nothing has. One vote of a node's own had hidden a lost cell. A saved seed of the withholding fifth showed that.
  Of six other seeds of that case, four miss with the old core and four with this, by 102 misses and 244.
- **A small network in trouble waits less** at each link, check and request. Two bridges in a row, 50 seeds: settle p50 407 → 355 ms, with one seed missing before and after.

The last was made because a saved seed of that test had begun to miss by 35 ms. That seed, the withholding fifth's, `box-128-attacks` and `--random 534` each failed and passed several times on the way, so **they still pass partly by chance.**
