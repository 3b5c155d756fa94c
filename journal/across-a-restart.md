# What outlives a restart, and whose seats a sum goes by

**The problem.** A node that restarted built the slot anew from its saved votes and its peers, and at the end picked one result. That lost a confirmed batch to a
rival that came first ([330](bugs/330-pieces-lost-in-a-restart.md)), served votes when all nodes restarted ([336](bugs/336-resumed-slot-vanishes.md)), and the
smaller of two lives' aggregates ([355](bugs/355-a-slow-clock-overwrites-saved-slots.md)). And seats outlived their shuffle: a signer published an invalid sum
([366](bugs/366-votes-that-died-with-the-node.md)), and votes under new committees reached nobody ([367](bugs/367-votes-ahead-of-a-reorgs-committees.md), [30](bugs/30-bans-after-a-reorg.md)).

Only the chosen options were built. The others were rejected by argument.

## Confirmed votes go first

| option | verdict |
| --- | --- |
| Hold new votes until the first pass over the saved ones | Not enough. A saved vote can be counted only once the chain has given its value, and a rival that is posted meanwhile wins the race when that comes |
| Hold all new votes until all saved ones are back | A value that a reorg has dropped never comes back, and would hold up the whole slot |
| **Hold all until the first pass, and then only those for a value of which confirmed votes are still out** | Chosen. Such a vote could not have been counted yet anyway |

The gate is in `Handle::submit`, so it covers the API, the signer and an embedding program. Saved votes used to be dropped two slots after a start; under a slow clock their slot comes later, so they now wait for it.

## Served aggregates are written first

Every reader goes through `Handle::held_of`. That notes what has changed, and waits for one unsynced write. Readers share the write, so a slow disk queues one job however many read.

- **The wait** is 100 ms at most for each write, and none once a write has hung for 500 ms.
- **The size.** A full slot is 65 kB, and a stream reads every 10 ms, so whole readings could be 26 MB in a 4 s slot (calculated). Only the committees that changed are appended.
  After 1 MB the list is written whole into another file, so a kill meanwhile loses nothing, and a start reads a few MB at most.
- **The last three slots** that were read while they ran are kept. A slot that was cut short and is over still gets a 503, since what was served of it is only a part.

## Two aggregates that overlap in part

| option | verdict |
| --- | --- |
| The fuller stays, as before | Loses served votes |
| Give the saved aggregate to the core | It is a merge, and the core takes none but from a peer in its turn. It would also be passed on |
| Fetch the slot from peers | A lone node has none, all may have restarted, and an ended slot must not change |
| List both in `data` | Our first design. The contract and the checker allow one aggregate for a duty and value, and a builder that packs `data` would make an invalid attestation |
| **The earlier stays in `data`, and the other is in `overlapping` and in the packed attestations** | Chosen. No outlet loses a vote that it gave, and a block can hold both |

The cost: a client that reads only `data` can get the smaller of the two, in the slot of a restart. To make that rare, each step by which the core's aggregate grows is added to the earlier one if it fits.
The step is the difference of two verified sums, of which one holds the other. So a single that is confirmed after the restart is in `data` whenever it was counted by itself.

The checker's clause `served_is_accepted` held a reading against what its own life had accepted, which forbids this. It now also allows what an earlier life had accepted in that slot,
and reads `overlapping`: each of this life's votes must be in the best aggregate or in a valid sum beside it, which overlaps it in part. Delivery is still judged by `data` alone.
A first version excused all of this life's votes where two such sums overlapped, so it would have passed a node that never served the second. A second reader replaced it.

## A slot in which no peer agrees

A node that restarts too late to be owed a slot serves it only if it has caught up. The core says so once peers' digests agree with its own, or repair has been calm for a while. With a rival of its peers' batch that nobody can split, neither happens.
So the slot ended as missed, and both what was served and the confirmed rival got a 503 for good (measured, seed 837048795), though the two lives together held every vote.

| option | verdict |
| --- | --- |
| Serve every resumed slot, marked | A node that was cut off to the end would serve a part as final |
| Refuse the rival, as the first life would have | An overlap can come from a peer too, and the rival's votes are owed |
| Tell the core what an earlier life holds | Its digests would claim votes that it cannot give |
| **Decide at the slot's end, by what peers have shown** | Chosen. The node was in touch for the last third, which is the time that delivery is given. Each vote that a peer sent is in one life's aggregate, and no digest up to the end showed more |

A first try took the core's word that no peer had shown more. It passed its own test and failed that seed, since the core does not count a sum that it was sent and could not add. So the node reads the digests itself, as a builder does.
While it runs, that slot still gets a 503.

## Seats

A signer reads its duties again if the node lacks its votes, or may have lost them. It places its own sum and chooses its aggregators by those, and leaves its plan as it is, so no second membership is signed.
It offers that sum if the node may have lost its votes, or offers nothing, as in a slot that has kept its old committees. A healthy slot asks nothing more. The node's `committees` would not do, since that lists the old ones for a slot that has kept them. If the sum is needed and the duties cannot be read, it tries for an epoch.

A real beacon node checks gossip by the shuffle of the fork that a vote names. So it may refuse the sum of votes for an orphaned head under any bits; only made-up beacon nodes were tried.

A single goes to the beacon nodes, whatever `--no-hand-over` says, if its slot is due and the node has no committees for it, has reason to doubt them, or finds no seat. It goes at once, since the new committees may come after
aggregates are due. The cost is that those votes are on the chain's gossip too. Keying the core by shuffle would mend only bug 30, and touch every reader.

## The limits

- **A lone beacon node that is stuck or slow** ([155](bugs/155-signer-apart-waits-for-duties.md), [365](bugs/365-a-last-resort-as-the-chain-justifies.md)). Duties and heads come from nowhere else.
  A node that gets duties late may as well be one that never gets them, and asking further ahead only moves the delay at which it fails, since the chain fixes duties one epoch ahead.
  A key has one vote in an epoch. Until a better value comes, the run in which it does is the same as the one in which it never will. So any moment for casting the stuck node's value is too early in one run, and never casting it loses the vote in the other.
- **A leap of the clock** ([50](bugs/50-clock-that-was-ahead.md)). A clock that leaps wrongly and is put right reads the same as one that leaps rightly and is then put back wrongly. In the second run, going on would change aggregates that were served as final.
- **A reorg of the running slot's committees** ([30](bugs/30-bans-after-a-reorg.md)). A duty and value have one aggregate, which never loses a vote, and its bits are of one committee. Votes under two committees cannot be in it together.
  This follows from the API, which names no shuffle. It takes a reorg deeper than an epoch, and the new votes reach the chain as singles.
- **A power cut, or a disk that is full or hangs.** What is served outlives the power only if it was synced first, so a reader would have to wait for the disk, and a disk that hangs would stop delivery, which is promised.
  Aggregates can be gathered again from peers, so the reader goes first. At a start, a disk that has not answered yet cannot be told from one that never will. The node takes new votes after a second, since it is owed them from two.
  A confirmed batch is then still at the peer that took it, or on the disk, but a rival may have its place here.

## What was run

Against the binary of `1eafe69`, the test of the rival failed in its third life, and the test of the outlets at its first restart (measured, one run each).
Both pass now, as do the real nodes under every fault and the stories of 366, 367 and 30. What the write adds to a reading's time was not measured.
