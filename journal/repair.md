# Repair: keeping the delivery promise when things fail

All figures are simulated unless marked. `sealcast sim --random N..N+1` replays seed N, and `--trace SLOT:COMMITTEE` shows one duty at every node.
This is the first design. It swamped a full-size network, and [repair-at-scale.md](repair-at-scale.md) tells what we changed.

## The problem

The three hops need one live honest merger in each row. Without one, votes must find another way within 1,333 ms, and two things work against that.
A best aggregate never loses a vote, so one bad sum that is counted early cuts across every good one after it. And repair is paid for out of the same
half core as the healthy path, so repair that starts too soon feeds itself. Nearly every failure below is one of those two.

## The design

Fine pieces flow in to the mergers, and totals flow out. Everyone ends with the same set, so a total that contains one's own mends any number of overlaps
at once; exact cuts are the last resort. Nothing is pushed: a peer *offers*, we *ask*, and the request stands for a second.
[docs/timing.md](../docs/timing.md#where-each-rule-is) says where the rules are.

Options that we weighed on paper and did not build:

| option | why not |
| --- | --- |
| flood unmerged batches when in doubt | a half split orphans a quarter of the cells: 350 ms of seal checks at each merger |
| another row's mergers stand in | they have the column's links, but a one-row network or a small island has no such row |
| count a root only when two mergers agree | both are hostile for 4% of duties, and one is dead for many more; it needs the same repair behind it |
| acknowledge every batch | 30 more frames a node, and a hostile merger's word is worth nothing anyway |

## What the traces showed, in order

The first version failed 21 of 100 random seeds (most by a bug in the simulator), then 23 of 1,000, and at the end 38 of 10,000.

| what failed | cause | change |
| --- | --- | --- |
| a slow signer's slot cost 2.8 MB a node | digests differed while votes were in flight, and every node fetched what was coming anyway | offer and fetch only for a duty that has been quiet for 140 ms, with one last call at `T` + 520 ms |
| `censor`: 4 to 6 misses a slot in `box-128` | a thin root was judged against the median of the others, and at 500 ms only hostile mergers had spoken | the comparison needs 85% of the committees until honest mergers must have sent |
| the same | a row's stand-ins had two column mates, both hostile | every node that holds its row's hidden votes offers them abroad |
| the same | a hostile cell was counted when its hold ran out, 3 ms before the honest one came | twins that contradict each other are held until `T` + 900 ms |
| seed 77 | a hostile merger renewed its lead by sending again, and so was never overdue | a new lead inherits the old deadline |
| seeds 446, 5040 | peers that offer and never answer were asked again and again | a peer that lets a request go is tried last; an overdue lead sends us to the sources and two others |
| one-way split: 53 misses in `box-128` | the cut-off side still heard frames, and took its links for live | only a pong shows that a link works |
| seeds 193, 232, 374: islands | a round trip and a half for each hop, and sums that had to be cut again | with few links a node subscribes to them all, and small pieces go as they are |
| seed 319 | a piece's sender was gone, and its wanted votes' source too | ask the *other* members' sources, and subtract |
| seeds 617, 5040 | the only copy of a vote overlapped ours, and its sender died | keep it, and cut our own piece until it fits |
| seed 501 | a peer's false offer "showed" a vote that had never been sent | a claim counts only from someone we sent it to |
| a third of 500 nodes down: most moments missed | a second signer's votes had no relay in their home row and no merger in their own, and waited for a digest | they are offered to column mates at once, and a node with no merger does not wait for quiet |
| `harvest` at 500 nodes: 0, 20, then 4,684 misses in three slots | as distrust spread, mergers put off a fifth of all batches, so every cell was thin and late | a merger takes a distrusted source's batch in its turn; let-downs wear off. Then none |
| 2,508 real nodes (measured): half the votes by the deadline | frames cost five times the benchmark, waves came 400 ms late, and repair took the processor | see [real-machines.md](real-machines.md): nodes time their own checks and give everyone longer, and twins split their peers |
| the same, in the simulator | 70 ms after a roll call, slow pongs made every node think that it was on an island | wait for the lag first. This took the last 180 misses a slot to none |

## What did not work

- **Distrusting a merger that would not cut its sum.** An honest merger that has counted a hostile batch cannot cut it either. After two slots of `censor`
  everyone distrusted everyone, and later slots stayed at twice the bytes. Now only a merge out of turn earns distrust.
- **Banning a peer for too many requests.** The first draft did. A link that is replaced at one end first makes the two counts differ, so it could hit an honest node.
- **A fixed ration of retries.** Hostile leads used it up, and the honest lead was never followed. Good leads are paced instead.
- **Cutting by the other members for every stuck piece.** Under `overlap` it sent every node to every source: 686 kB a node in a one-slot `box-128`, against 106 healthy. Doing it only when the
  piece's sender is lost gave 396 kB.
- **Holding sums back while a gatherer is swamped**, so that twins would not send different parts. It fixed seed 156 until nodes timed their own checks, and then it
  was worse: over six seeds of that scenario, 1 miss without it, and 51, 54 and 36 with holds of 300, 500 and 700 ms.

## Wrong guesses

- That 128 and 640 nodes would speak for 2,500. Half splits and crashes passed there early, so we spent our time on small random networks, which run in a second. At full size
  an offer is ten times as long and a wave twice as dear, and the same faults swamp the nodes. We ran `larchmont-faults` whole too late to mend that.
- That a node which tells a peer from a silent one by traffic needs no pings. It cannot see a link that fails one way.
- That the simulator would find overload. It took real machines; the simulator reproduced it only once told what a frame cost there.

## What the attacks still cost

Votes that exist only inside a hostile sum can never be had, but nobody can know that, so honest nodes keep seeking them. Under `censor` and `overlap` that is
several times the healthy bytes and CPU, against a target of twice. The next thing to try is an answer that says "this cannot be cut", so that one failed chain
settles it for everyone behind it, and digests that leave such seats out.
