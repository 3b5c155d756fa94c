# Late blocks

Why did a block that came 270 ms late cost a fifth of the votes, and what ends that? Figures are simulated unless marked. *Lost* counts the nodes and committees that ended the slot without a vote that was cast by three quarters of it.

## The problem

In `box-160-late` all votes come at 40% of the slot. At `622ec361`, nodes ended it with 80% of them, sent 1,650 frames for the 510 of a burst just before one-third slot, and had their quorum at 3.6 s or never.
`--breakdown` showed four causes, which fed each other.

1. **Repair sought votes that nobody had cast.** It expected the last slot's turnout, found no total, and followed about five more suppliers for each committee. All of them then sent the burst, in sums that crossed.
2. **A vote that was asked for at 1,600 ms waited until 2,667.** The wave at 1,866 took only votes that might still be owed.
3. **After the deadline each late vote went to four gatherers.** That was meant for a trickle. In a burst it doubled the checks of seals, and the witnesses pushed their pieces to the whole column.
4. **Digests covered late votes while the wave was on its way.** All differed, so repair began again.

A fifth lay in the signer. It sealed the next slot at 0.72 whatever else it had to do. A vote that was asked for just after that waited, and so did the singles for a batch that had a rival.
That is why some nodes "never counted their client's votes": the client was the node's own signer, whose singles came after the slot's end.

## The rules

[`turnout.rs`](../crates/protocol/src/column/policy/turnout.rs) has most of their code. The idea of the first is from a prototype, in which it began at twelve rows. Here it is the same at every size.

One slot after one of warm-up, on a fresh seed (8801), with [the switches](../experiments/late-blocks/README.md). The network is that of `box-160-late`. The last column has 2 s slots, half a core and homes by operator. Each cell is lost / frames.

| | all at 40% | all at 60% | half on time, half at 50% to 60% | all at 60% of 2 s |
| --- | --- | --- | --- | --- |
| the old rules | 3,469 / 1,702 | 6,929 / 1,701 | 378 / 902 | 1,503 / 1,602 |
| only: expect what has come | 4,673 / 1,224 | 3,998 / 1,036 | 313 / 708 | 662 / 743 |
| only: no copies while many are to come | 4,008 / 1,700 | 308 / 1,440 | 7 / 802 | 224 / 1,542 |
| only: pause while a wave comes | 882 / 1,494 | 5,648 / 1,524 | 358 / 772 | 1,995 / 1,422 |
| only: the first wave for all | 0 / 960 | 6,929 / 1,701 | 378 / 902 | 401 / 1,556 |
| only: later seals | 3,471 / 1,684 | 5,539 / 1,617 | 360 / 919 | 2,072 / 1,668 |
| **all** | **0 / 574** | **0 / 500** | **0 / 543** | **0 / 592** |
| all but: expect what has come | 1 / 933 | 0 / 1,180 | 0 / 698 | 5 / 1,348 |
| all but: no copies | 0 / 574 | 3,543 / 822 | 353 / 623 | 290 / 680 |
| all but: the pause | 0 / 644 | 0 / 540 | 0 / 646 | 9 / 680 |
| all but: the first wave | 37 / 685 | 0 / 500 | 0 / 543 | 1 / 583 |
| all but: later seals | 0 / 588 | 7 / 515 | 4 / 551 | 21 / 597 |
| all but: expecting late votes too | 0 / 578 | 20 / 522 | 0 / 543 | 2 / 601 |
| all but: no early repair of late votes | 0 / 574 | 5 / 504 | 4 / 598 | 0 / 592 |

The last rule was added for half-late slots of 500 nodes, where it took 56 lost to none and 1,440 frames to 1,020.

## The first form reached too far

It weighed from close on, by the node's own row, in any slot with under 70% of the votes, and paused before the deadline too. Nine rows of the scorecard and 1,000 fresh small networks were no worse with it. But seven of the simulator's tests then failed, most by one miss.

- One was a true regression. With most clocks fast, a vote is late by the majority and still owed. The pause kept it from the node that asked: 7 of 60 seeds missed, for 2. So nothing pauses before the deadline.
- In the others we traced no step of the new rules. But a split or a withholding fifth also leaves under 70%, so the rules ran where no block was late, and sent those runs another way.
  A fault's missing votes must be sought, so the rule now asks first whether a fault explains them, and waits for first total, by when pulses have shown most faults. That also deleted the weighing of the own row.

We made those changes after seeing which saved seeds had failed, and the saved seeds still pass partly by chance. Three more flipped on the way.

| test | traced to | mend |
| --- | --- | --- |
| a lone late sum among 192 nodes | Followers never learnt that their supplier had died. The old rules failed 7 of 12 seeds too | [They probe it](bugs/723-a-sum-that-one-follower-had.md), and none of 12 fails |
| `random-4972`, which the simulator's new charges had flipped | A follower in a split had made a spare its supplier. The far mergers' totals did not fit, and only a supplier is told so at once | After the last call, such a merger takes the spare's place |
| `random-156` | A flood of singles that the old rules finish with no time to spare. Its run changed because the first form of that probe took places in the pulse's sample | The probe is apart from the sample, which should be fair anyway. The flood is no faster |

## The result

Measured on real processes, on a quiet machine of 32 cores, `622ec361` and `4a5c8f12` in turn on seeds 640100 to 640102. Each cell is old → new.

| | misses | lost | quorum p50, ms | frames | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| `box-160-late` | none owed | 36,747 to 38,758 → **0** | never → 2,547 to 2,553 | 1,470 to 1,514 → 505 to 519 | 522 to 543 → 391 to 408 |
| `box-128`, six slots | 0 → 0 | 0 → 0 | 1,496 to 1,505 → 1,497 to 1,508 | 434 to 462 → 435 to 454 | 268 to 276 → 267 to 280 |
| `box-160-day`, eight slots | 0 → 0, 0, **4** | 0 → **4,** 0, 0 | 1,978 to 1,981 → 1,975 to 1,976 | 492 to 501 → 491 to 501 | 433 to 463 → 437 to 465 |

The day's 4 and 4 are not traced. `622ec361`'s core has missed 4, 0 and 468 there on other seeds.

At 2,500 nodes, `larchmont-moments` on seed 640201 lost and missed nothing. Its bursts at 40% and 60% took 801 and 763 frames, and waited 839 and 908 ms at p99.
`larchmont-day-2s` on seed 9302 no longer breaks `late_accepted`. It had 196 misses and 127 lost, for 164 and 63 with the old rules at the same prices.

[The scorecard](results/late-blocks-690434648.json) at `4a5c8f12`, on one seed, against the old rules at the same prices. The other rows have no miss or loss on either side.

| row | misses | late | frames |
| --- | --- | --- | --- |
| `day-2s/short` | 18,908 → 14,610 | 102,400 → 102,400 | 894 → 874 |
| `day-2s/stalled` | 324 → 59 | 994 → 960 | 821 → 751 |
| `day-1500ms/ample` | 21 → 30 | 94 → 746 | 703 → 686 |
| `moments/ample` | 0 → 0 | 0 → 0 | 1,129 → 675 |
| `moments/short` | 808 → 1,055 | 43,811 → 13 | 1,017 → 661 |
| `fifth-crash/short` | 0 → 0 | 0 → 6 | 964 → 951 |
| `half-split/short` | 2,021 → 1,914 | 28 → 44 | 1,263 → 1,256 |
| `half-split/stalled` | 3 → 1 | 0 → 0 | 1,585 → 1,549 |
| `heal/short` | 2 → 9 | 0 → 0 | 1,251 → 1,265 |
| `bridges/ample` | 63 → 99 | 41,448 → 46,534 | 2,707 → 2,831 |
| `bridges/short` | 50,175 → 50,094 | 51,113 → 51,177 | 1,396 → 1,396 |
| `overlap/short` | 0 → 2 | 183 → 91 | 1,276 → 1,271 |
| `censor/ample` | 4,317 → 849 | 19,956 → 9,926 | 3,218 → 3,137 |
| `censor/short` | 18,572 → 19,239 | 81,777 → 82,851 | 1,231 → 1,226 |
| `day-attacks/ample` | 154 → 107 | 1,300 → 1,376 | 1,211 → 1,201 |
| `day-attacks/short` | 7,283 → 5,486 | 9,424 → 6,784 | 1,047 → 997 |

**That card showed a regression in short slots.** There the quarter that is late on any day comes after the deadline, and the pause took the time that its repair needs. On five fresh seeds of `day-1500ms`, the old rules lost 1,460, these 4,175, and 1,396 once the pause was kept to slots that were thin until the deadline.
Three late cases were unchanged by that. Misses on those seeds were 187, 227 and 294: that may be a true rise, and is not traced.
**That mend is not in the product,** but [in a patch](../experiments/late-blocks/README.md). With it, `a_realistic_day_is_delivered_while_a_fifth_withholds` misses, and we have not traced that run. An earlier form's miss there was a follower that lost a sum, and asked only 600 ms later.

## Wrong guesses, and what lost

- We expected the prototype's rule to do most of the work. At 160 nodes it saves the most frames, but the copies and the long wait lost the votes.
- No copies only when a third of the votes are to come: votes spread over 800 ms still lost 335. With a tenth they lost none.
- Sending at once after the deadline gained nothing, since mergers still wait for the wave (1,943 lost for 1,468 at 74% of 2 s). The mergers must call the wave, which is the next step.
- Later cells, a longer or shorter pause, and a finer trigger for it were all level.
- Ending the pause a round after most committees are full mended the two runs that we had traced. On eleven fresh seeds of four cases it lost 414 for 186, with 5% more frames.
- A pause that ended 420 ms before the end was over before the last totals of a 2 s slot had left: 1,130 frames for 650.
- Holding clients' late votes for the wave saves a seventh of the frames in a half-late slot. But the client waits that long for its answer, and no vote is saved.
- No audit in a thin slot saves about 67 frames when half are late. It saved no vote, and a censor's thin cell needs the audit.

## Round trips

The ack of an older probe was timed from the newer one's start, so `/sealcast/v1/peers` and the core's timeouts had round trips down to 0 ms. Such an ack now leaves the peer's round trip as it was.
To believe its stamp, as a first trial did, would let a peer feign distance.

## What is left

A wave that leaves at the deadline has 1,333 ms, and one at 0.76 has 960. On a fifth of a core, `box-160-late` needs about 900 ms for any burst, so a lost frame or a short row's busy merger leaves no time.
Of about 10,000 nodes and committees in a slot, 2 to 4 then lack a vote of a burst at 60% (eleven seeds), and about 50 at 70% (three). The old rules lost 7,000 to 8,800. With a quarter of the nodes dead as well, a few stand-ins run out of CPU, and about 150 lose.
These need the waves to leave when the votes are in, and cheaper checks. `known_issue_55_on_a_fifth_they_lose_none` showed it, and passes with [the new waves](three-hops.md).

A model that read the rules found no way for one peer to stop repair, and two possible delays, which nobody has played. A hostile merger's unchecked total can displace an honest spare, even if it is shunned.
And with one committee, a supplier that withholds makes the slot look thin to a node that merges nothing, which then waits a round for digests.
