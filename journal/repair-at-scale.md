# Repair at full size: one supplier, and cuts as the last resort

This follows [repair.md](repair.md). All figures are simulated unless marked, and come from one slot or two of 2,500 nodes with one fault from `larchmont-faults`,
or one attack from `larchmont-attacks`. Those of the final code are in [../docs/performance.md](figures-of-0.1.0.md#at-full-size-simulated).

## The problem, and how we knew

The first repair passed on small networks and lost 82,000 to 178,000 node-duties in a run of `larchmont-faults`. Counting one committee's steps by role showed why.
In the slot of a half split it took 65,000 offers, 20,000 requests and 22,000 answers. About 600 nodes had lost their mergers, and a dozen items each would have served them.

Every node repaired every committee for itself, with anyone. That is sturdy with 8 committees and CPU to spare. With 64 it uses up the uplink and the checker, and worse,
**each sum taken from a new peer makes the next one less likely to fit**. One merger's totals contain each other; several peers' totals do not. So repair made overlaps,
overlaps made cuts, and a cut is a chain of requests that reaches the signer.

## What we changed

Most steps carried a second, smaller change, so the figures give the size of an effect and no more.

| change | why | before | after |
| --- | --- | --- | --- |
| no pushes to a link that has long been silent | they piled up and came at once on a heal; in a one-way split they brought sums that nobody could ask to have cut | one-way split, 16 committees: 6,043 misses | 74, with the next row |
| a digest leads to one request of one *supplier*, not to offers from all | an offer is a whole bitlist | offers, 16 committees: 42 kB a node | 3 kB |
| a request for a total never causes a cut; the asker says when it needs one | most cuts were for peers that had since got the votes elsewhere | `censor`, 500 nodes: 2,031 requests a node | 1,138 |
| with many duties in trouble, only mergers go to the sources | they are 3% of the nodes | the same: 3,032 | 2,031 |
| a merger offers the column what lost peers left with it | a wave cut short reached only some mergers, and digests spread it in 140 ms rounds | half split, p50: 842 ms | 767 ms |
| signers batch shared keys apart ([shared-keys.md](shared-keys.md)) | a cut took a large operator's signer 200 to 300 ms | the heal: 18,390 misses, and 0 without split keys | 48 to 96, once learnt |
| a merger reaches a row through its *deputies* | its only mates in a row are that row's mergers, who may be the censors | `censor`, 500 nodes, three seeds: 283, 0, 139 misses | 4, 0, 0 |
| of two cells that contradict each other, the fuller is counted at once | hoarded votes make the honest cell thin too, so both were held for 900 ms | the same, p50: 751 ms | 490 ms |
| the checker takes committees in turn | a busy node started at committee 0 each time, and its misses were all in the fifties and sixties | | |
| stand-ins start at a different place for each committee | a run of lost nodes both orphaned many committees and left them all to the next node | | |
| a leaf leaves stand-ins' sums alone while its mergers still bring that row | they are only slow, and the two kinds of partial sum cut across each other | seed 156, other draws: p99 1,381 to 1,483 ms | 1,092 to 1,325 ms |
| votes with no way home are pushed on until they meet a merger | offer and request took 300 to 700 ms a hop | one-way split, second slot: 5,891 misses | 1,663 |

A second reader then found seven faults by reading alone. The worst: only the last salt sent to a peer was kept, so an older reply looked like a new digest and
was answered, for ever. Mending that halved the digests. One of the other fixes went too far: a supplier counted as having answered only if its answer still held something new. So one that was
a little slower than our mergers had "let us down", and we asked six more peers. Healthy `larchmont` went from 252 to 286 kB, which we saw only in the final runs. `6c3cf64` mends it; the
figures for faults and attacks were taken before that, and `censor` at full size had 18 to 153 misses before those fixes and 1,017 to 1,995 after.

## Options that we did not take

- **No stand-ins: always push unmerged votes to another row's merger.** A network of one row has no other. We kept it for the one case where the home row cannot be reached.
- **Stand-ins fetch the totals and serve their row.** It costs the same as each leaf's own supplier, takes a hop more, and one hostile stand-in fails the whole row.
- **Let only a sample of leaves check on their mergers.** It would save most of what `censor` costs, but then finding an omission is a matter of luck.

## What did not work

- **Keeping a link benched until the deadline if it heals after one-third slot.** Nothing from it is owed, so this looked free. It was worse: 81,223 misses against 44,757.
  A pong that was already on its way when the split began comes too soon to tell, and one leak makes two sides that meet through a straw, the hardest case of all.
  A rule that is safe only if every node applies it to every link is not safe. Nor could it help when the heal comes just before one-third slot.
- **Three more guesses at who is hostile**: never counting a silent merger's doubtful sum, ignoring small offers from high ranks, and staying with one twin's totals.
  Two changed nothing (4 to 10 misses, 602 to 620 kB, with or without). With the third there were 836 misses, as an honest vote looks just like bait.
- **A random walk of offers** for votes with no merger: 5,891 misses against 2,893. Everyone who lacked the vote fetched it and passed it on.
- **Pushing such votes whenever their home is slow**, not only when it is unreachable. That doubled the load on mergers that were slow from load.
- **One late check of a merger, against one peer.** In `box-128-attacks` it failed 4 seeds of 12, where the old repair failed 1. A padded sum has *more* votes than an honest one,
  so the peer that looks best is often hostile. Now a merger that hides our own row's votes is not waited for, and we ask until someone answers.
- **Cutting nothing while votes pour in** was meant for seed 156, and did little for it. It is still in the code; we have not measured it alone at full size.

## Wrong guesses

- That the heal was hard because two sides' sums cross. They are disjoint and mostly fit. It was hard because of the 3% of operators whose keys are in two signers, whom we
  had thought a small thing. One run with `split_keys = 0` showed it, after an hour spent on the heal itself. Take features out of a failing scenario before reading its trace.
- That hostile padding is harmless once it is isolated. Honest nodes then spread it, each wave makes the totals differ again, and the slot never goes quiet.
- That the random seeds guard against regressions. They have at most 8 committees, so they never take the paths that spare a node's strength. `box-128-attacks` with a dozen seeds did.
- That a fault alone speaks for the same fault late in a long run. Alone, the heal had under 100 misses; in `larchmont-faults` it had 1,483 to 25,028. We ran the whole scenario too late to learn why.

## What is left

A node cannot tell a few honest votes that its merger left out from a few hostile ones that its merger could not fit, so under `censor` and `overlap` every node must try for both.
That is why those attacks still cost several times the healthy bytes. Two sides that met only through a few nodes still missed, until [bug 49](bugs/49-bridges.md) was mended: the bridge is a leaf for most committees, and held only coarse sums.
