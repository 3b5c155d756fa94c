# The three hops: waves, counts and standing requests

**The problem.** A healthy slot of the day cost a node about 900 frames, where the three hops need 132. A block that came 270 ms late cost two to four times as many and lost votes, and nodes missed in slots under 3 s.
The breakdown by cause showed that each node guessed for itself. It asked anew in each slot for what had not changed, compared in each round though nothing was amiss, and let its own clock decide whether a vote waits.

A prototype had 44 rules against this. We rebuilt those that gained, each in place of the rule before it. All figures here are simulated, for a node and slot. [Performance](../docs/performance.md) has the result on fresh seeds.

## The rules, and what each gains by itself

The day at 800 nodes, seed 7201, with one rule off at a time. We chose the rules on this seed.

| without | frames | settle p99; max, ms | beside that |
| --- | --- | --- | --- |
| nothing | 511 | 400; 500 | 147 kB, 281 ms of CPU |
| standing requests to follow | 555 | | |
| digests that need a reason | 534 | | |
| neighbours' counts | 500 | max 516 | They cost frames, and are what makes the line above safe |
| one pulse, if all answer it | 544 | 404; 723 | |
| checks that wait for the far cells | 509 | | 284 ms of CPU |
| the whole total, where that is shorter than its news | 510 | | 150 kB |
| a wait for the home's cell, before a stray original is pushed | 526 | 408; 738 | |
| all of them: the core before | 731 | 432; 546 | 167 kB, 310 ms |

Two rules act only in other slots:

| rule | case, at 800 nodes | with | without | the core before |
| --- | --- | --- | --- | --- |
| a tenth of a row's votes call a wave | `larchmont-moments`: wait p99, ms | 754 | 1,268 | 780 |
| in a short slot, votes just after one-third slot ride with the owed ones | the day in 2 s: builders' share; frames; kB | 94.6%; 540; 138 | 86.8%; 559; 157 | |

**Mergers decide when a late vote waits.** A source sends at once, and the original waits unchecked at its mergers. In the prototype one stepped clock at a source cost 77,593 misses, and two further rules had to cover that.

## Where counts do harm

A count says that a neighbour was sent more. That shows a lost frame only if the wave is over, and each case below was found by a saved test that then failed. We traced each, and judged the mend on fresh seeds of its shape.

| case | what happened | rule | on fresh seeds |
| --- | --- | --- | --- |
| 5,000 singles for ten mergers on a fifth of a core (`--random 156`) | Totals came in many waves, all counts differed, and each request held a merger up | Counts are ignored after three waves of owed votes. Where a row has over 400 seats, so is a count of under half | Seeds of 40 that miss: 20 with this alone, 14 with the next rule too, and 15 on the core before |
| thin links, with a lag of 75 ms (`box-128-thin`) | Counts were ignored, but digests still needed a reason. A lost second total was found 900 ms later | While load has counts ignored, a node compares in every round: at once in a small network, and under twelve rows once that has lasted three slots | Slots of 120 whose slowest node took over 1,200 ms: 35 to 41 with parts of the rule, 23 with all, and 19 on the core before |
| the same | Both digests of a round went unanswered, and the node took that for calm | No round is left out until somebody has agreed | not measured apart |

**We narrowed the second rule three times, each after saved seeds had failed.** Fresh seeds support its limits only in part. In an attack's first slot more digests do harm: two more in each round took `box-128-attacks` on a crowded machine from 87 misses in twelve runs to 139.
But for the rule itself they showed no difference there, and its limit to short columns has no evidence but two saved seeds.

## Under a censor, in a small network

The same twelve runs, of two slots each, show what the new rules cost under attack.

| | misses in the attack's first slot | in its second |
| --- | --- | --- |
| the core before | 29 | 51 |
| the new core | 95 | 87 |
| **and a duty whose supplier doses its sums is first in line for repair** | 95 | **10** |
| the same in the first slot too | 92 | 10 |
| and a node with no total heeds no count | 68 | 5 |

A censor adds a vote to its total every 150 ms. Each addition counted as progress, so such a duty came last for the round's requests. The last line is not in the product, since it would find a dead supplier later in every healthy slot.
**So an attack's first slot is worse than it was.** Counts have a follower turn to its supplier's twin, which may be the censor.

## What lost

| tried | result |
| --- | --- |
| closing sooner on half a core | More second waves: p99 490 ms for 458 |
| counts under lag, with longer waits | 234 misses for 13 on stalling machines. For owed votes only, no better on thin links ([patch](../experiments/three-hops/README.md)) |
| a comparison's question that stands for its answer | 50 → 38 frames of comparison on `box-160-day`, but anybody can then work out whom a node asks ([patch](../experiments/three-hops/README.md)) |
| batches from five votes | [It saves CPU, and loses bursts](smallest-batch.md) |
| late cells from one twin only (the prototype) | Repair ate the gain |
| an audit that waits (the prototype) | 24 frames fewer, and 2,457 misses under a censor |

## Wrong guesses

- We expected counts to save frames. They cost 11, and the saving comes from the digests that they make needless.
- We expected the rules to halve a real node's frames. With homes by index and a fifth of a core the lag is over 60 ms, so counts are off and most of the saving with them.
- We took single saved seeds for evidence. Several are of shapes that miss on half of all seeds, with either core, so that any change moves them. Each of five versions of these rules failed another two to seven of the saved tests.

## What is left

Homes by index gain little, since the first hop then crosses the world and totals come in two or three waves. [Stated homes](stated-homes.md) avoid that.
Not built: a Got that waits for company, and one state machine for completeness. [Where the time goes](where-the-time-goes.md) has the floors.
