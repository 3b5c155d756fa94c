# One scheduler for repair

**The problem.** Twenty places asked for votes, and none knew what the others had spent. After [the lag](lag.md) had ended the collapse of an ordinary day, faults still fed on themselves:
a heal cost each node 8,030 frames (simulated), and on [real machines](eight-hundred.md) one node made 16,000 requests in 1.6 s (measured).

**The decision.** Every part only plans requests. One scheduler words them as they leave, out of one allowance for each round (rule 7 of [the protocol](../docs/protocol.md)). The other changes below came from tracing what was left.
Figures are simulated, one run each on seed 840200, unless they say otherwise. Cases are [the scorecard's](scorecard.md). *Medium* CPU is its short prices on 27 machines for 20. *Narrow* is a case with 16 committees, rows of 16 and 240 nodes, which takes a tenth of the time.

Older pages use the old rules' numbers. Old 1 is now 1; 2 and 3 are 2; 4 is 3; 5 and 6 are 4; 7 and 8 are 5; 9, 16 and 18 are 6; 10 is 7; 11 and 13 are 8; 12, 14 and 21 are 9; 22 is 10; 17 and 19 are 11; 15 is under the ceiling.

## The first step

It was one step, so its parts were **not measured apart**: the allowance; doubt by majority; totals spaced out after the deadline too; no alarm in large committees; and the large networks' bridges from 256 mergers on.

| misses (late votes lost), frames | before | after |
| --- | --- | --- |
| heal, ample | 531 (7), 8,030 | 0 (0), 1,139 |
| heal, short | 37,037 (51,675), 2,569 | 28 (0), 1,169 |
| bridges, ample | 7,345 (50,695), 3,821 | 14 (36,560), 2,761 |
| censor, ample | 903 (31,812), 4,207 | 46 (0), 2,399 |

The breakdown says where most of it came from. After a heal every node reached what others still could not, so all became go-betweens: 5,400 of the 8,030 frames.
Under a censor, one lying digest put all 64 committees in doubt, and the alarm's early fetching made the next slot lag.

## Noticing a split under load

We guessed that a network short of CPU missed a split because repair cost too much. It used half of its CPU: the lag had switched off all probes, and trouble was declared only at `T` + 930.

| how a lagging network notices | half split, medium: misses | `box-160-day`, `fitted`, three seeds: misses; frames |
| --- | --- | --- |
| by its missing totals, as before | not run; all 51,200 when short | 0, 0, 8; 442 |
| eight probes every 90 ms + lag | 7,558 | 4, 1, 3; 522 |
| sixteen at once | 1,987 | **659, 2,016, 3,360;** 702 |
| the same, and trouble needs a third to be silent | | 0, 10, 20; 515 |
| by missing cells, and a row alerts itself | 20,315 | 0, 1, 0; 377 |
| **that, and one pulse of six whose acks are overdue with nothing allowed for the lag** | **57** | 0, 0, 1; 412 |
| the same, with half the lag allowed | 955 | 0, 1, 6; 413 |

A pulse of eight (173) is as good, and is what an idle network sends, so it was kept. With the scorecard's short CPU half of the nodes still miss: there the day alone settles at 700 ms, and probes and acks take about 240 frames at the worst moment.

Not built: mergers that tell a row that they stand in for its own. It would need about 30 frames for those 240 (calculated), but a hostile merger could then win every follower, unless they probe its word after all.

## What else was tried

| change | result | kept |
| --- | --- | --- |
| a thin total delays witnesses only if most committees are thin | a withholding fifth on the 128-node day, two seeds: 151, 36 → 0, 0 | yes |
| no waves to a peer that has missed two probes, with fewer probes ahead | half split, short: 1,425 → 1,292 frames | yes |
| a go-between has its pieces cut as soon as another asks it | two bridges in a row: 3 of 60 seeds → 0, **but 6 of 60 fresh ones** | yes |
| a far merger is followed, and not only asked | censor on 128 crowded nodes, six seeds: 58 misses → 11 to 112. Chance is as large | yes |
| an allowance of 32 for mergers while congested, for 2 | heal, short: 93 → 195; censor, short: 23,875 → 24,094 | no |
| every merger deals with a go-between, if there are many | bridges, ample: 253 → 10,663 | no |
| mergers follow their head | bridges, ample: 5 → 8, with a tenth fewer late votes lost | no |
| sources remember which mergers needed witnesses | censor on the 128-node day: 1,145 → 1,035 | no |
| 4 or no stand-ins, for 16 | half split, medium: 2,016 and 3,128, for 1,987 | no |
| any differing digest raises doubt, in short columns | censor on 128 crowded nodes: no fewer misses, 15% more frames | no |
| shun for a thirtieth left out, for a third | the same: 7 misses in six seeds, for 15. An honest sum can lack a fifth | no; worth another look |

[experiments/repair](../experiments/repair/README.md) has the code of those that lost.

## What we deleted, and had to put back

- **Waiting out a flood of singles.** Without it, 7 of 12 near copies of `--random 156` missed.
- **Asking the senders of rival batches.** Six of the overlap tests' seeds lost a single.
- **One meaning of "small".** With heads from 128 mergers on, a lone bridge among 49 nodes with 64 committees missed in 3 of 4 runs, and a builder bridged nothing. No test showed that. So `effort.rs` has three sizes.
- **A merger heeding every digest, and a follower asking any fuller peer at the last call.** Without those, three of 2,500 nodes missed when a region was cut off as its cells left. The narrow case did not show it.
- **Not blaming a supplier for silence.** Blaming it raised the alarm, and the next slot lagged and missed. It is now shunned, with no alarm, since one that answers probes and sends no total would else cost a round in every slot.

## Saved seeds that pass by chance

Two tests moved with nearly every change, so we measured rates, and mended what their traces showed: a lead that a trickle of votes put off for ever, a vote that only its own hostile gatherer had shown, doubts that could never be settled using up the allowance, and digests that went to nodes with our own suppliers.

| | before | after |
| --- | --- | --- |
| `--random 534`, with prices moved by up to 3%: runs that miss | 2 of 6 | 0 of 8 to 2 of 12 |
| `box-128-attacks`, two slots on `1x32`: seeds that miss; misses a seed | 4 of 5; 17 | 3 of 8; 8 |

Among variants that were equally good, we kept one with which both saved seeds pass. **The next change to the core may well move them again.**

That choice did not hold: we had tried a saved copy of 534, and the test's own form failed. Two traces gave two changes, after which it passes. **Neither was measured by itself on other seeds.**

- A hostile merger pushed six votes that cut across an honest batch, long before its twin's cell, and the batch's source was then cut off. A cell that comes that early with under half of its row now waits until just before first total.
- One miss was left. A follower that held a thin total back asked only one more merger before the last call, and then counted it. It now asks two.

Together, with two smaller mends, they moved the scorecard's misses both ways: bridges, ample 9 → 201; day under attacks, ample 2,883 → 3,807 and short 13,005 → 18,655; heal, short 1,599 → 254; censor, short 23,790 → 21,567. One seed cannot tell that from chance.
The short day under attacks also broke `votes_when_asked` once, which is not traced.

## On real processes

`ffd814b5` and the core of `3186de8e` in turn, three runs each on seed 2244149686 (measured). The host was busy in the old core's first run.

| | misses | settle p99, ms | frames |
| --- | --- | --- | --- |
| `box-128` | 0 → 0 | 394-401 → 390-392 | 436-440 → 398-413 |
| `box-160-day` | 3, 1, 2 → 0 | 1,047-1,326 → 857-1,005, a gain no larger than the old range | 440-452 → 425-433 |
| `box-128-faults` | 14, 28, 0 → 0 | 1,105-1,228 → 685-712 | 840-863 → 626-636 |
| `box-128-day-attacks` | 19,045, 9,284, 13,476 → 1,245, 1,692, 1,808 | never → 1,499-1,517 | 2,325-2,592 → 1,372-1,709 |

## What is not done

The core did not shrink: 13,063 lines became 13,502, and it tests a mode about as often as before. Every larger part that we tried to drop turned out to earn its place.
Frames, bytes and checks share one limiter, but answers and each duty's quotas still have their own. About sixty times are still worked out where they are used.
