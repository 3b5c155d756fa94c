# What a restarted signer may sign, when its clock and its feed can both be wrong

**The problem.** At `457e566` a signer could be made to vote twice. It was killed after voting, and started on an empty
disk with its clock at 1970, which was put right 0.3 s later. The horizon was settled once, from the clock at the start and
the feed's first report. The clock said "before genesis", so nothing was barred. And the host took a feed that had said
nothing for one that said "before genesis", because *our own clock* said so. The feed's true first word then came second.

The kind of fault is **a floor that is settled once, from readings that may be wrong.** All that a signer needs is an upper
bound on the true time at which this life began.

## Options

| way | safe after a clock that was behind | after one that was ahead | cost |
| --- | --- | --- | --- |
| count only a report that names a slot as the first | if that report is current. Not if the chain replays old slots, or the node refused the current one as too early | silent until the true time passes the wrong one | none |
| the highest of all clock readings, each less the uptime | yes | the same: hours, for a wrong time zone | none |
| only the present reading, less the uptime | yes | resumes at once | unsafe if a right clock is then put back while the feed replays |
| **the highest, but at most 8 slots above the present reading** | yes | resumes after 8 slots at most | those slots |

We took the last, and the first too. Uptime comes from a clock that cannot be stepped. Every report of the feed also gives a
reading, and the source floor against surround votes rises with the slot floor. What a beacon node can report, and where that source floor lies, is in [beside-a-beacon-node](beside-a-beacon-node.md).

So nothing is signed twice if **the clock is right at the moment of signing, or the feed's first report was current.** If both are
in the past, and agree, no signer could tell. A report that leans on our own clock need not be current: [chain-time](chain-time.md) has what else the horizon now goes by.

## Two more of the same kind

- **The node could make a right feed stale.** It refuses a slot that has not begun by its own clock. A chain that retries then
  delivers every slot exactly as late as the clock is slow, and clock and feed agree on the past. Now a slot that was first refused as too early
  is never reported to the signer as the present. A node whose clock is over 500 ms behind the chain therefore does not vote. We did not simply
  believe the refused slot, because one stray update from the chain would then silence its validators until a restart.
- **Plans made by a clock that was ahead** crowded out the present slot's, since the oldest was always the one dropped.

## A duty that moves

Barring slots is enough only while each validator has one duty an epoch. A reorg can change an epoch's committees. A signer that had voted in slot 4, lost its disk
and was then given a duty in slot 5 voted twice for one target, and so did one that was given the key without its history. `signer/src/tests/reorgs.rs` showed both.

| way | why not |
| --- | --- |
| tell operators to wait, as the guide did | a signer cannot know that its disk is old, and nor may they |
| bar the epoch only on an empty disk | an old disk looks like a current one |
| bar it only if the committees change | the change may have come before this life began |
| only under a beacon node | an external feed revises no epoch, but forgets them all at a restart, and may then be told another seed |
| **under any real chain, round the floor up to an epoch's first slot** | chosen |

It costs each validator one vote at most for each start, and half of one on average (calculated). With one slot an epoch, as at Larchmont, and on the development chain, nothing changes.
A stock client would have cast them; [restart-or-reshuffle](restart-or-reshuffle.md) shows that no signer can, but for one case. The guide's recorded chain had to be made again, with its fork an epoch later.

## Tests

| test | covers |
| --- | --- |
| `signer/src/tests/clocks.rs` | 672 second lives of the real signer: 7 clocks at the start; every order of a step, the correction, a false report and a true one; empty, old and current disks. It is tempted after each event |
| `operator/tests/it/wrong_clock.rs` | a whole node with an external feed, on a clock at 1970 and two slots behind |
| the [audit](audit.md) | embedded and separate signers, with `kill -9`. It finds the double vote in `457e566`, and not since |

## Wrong guesses

- We first took "before genesis" from a separate signer's own clock out altogether. A signer started shortly before genesis then sat out slot 0,
  and a test said so. The development chain is nothing but the clock, so there it still counts. With an external feed, a signer started within a slot of genesis does sit out slot 0.
- Taking every report as possibly made at the *end* of its slot is the safest reading, but costs every restart a slot. Only the first is taken so.
