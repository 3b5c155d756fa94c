# The core, cut into parts that own their state

## The problem

At `622ec361` the core's files were short, but they were not modules. Twelve files implemented `SlotState` (28 open fields) and seven `Duty` (26). When a sum
was checked was decided in five places, and the healthy third hop lay in the folder of repair. So two people could not rewrite two hops at once, and a
newcomer could not tell what a change might touch. [The layout's page](layout.md) had already said that its test could not see this.

The aim was a cut that changes no behaviour, after which each hop can be rewritten inside its own folder. All figures here are measured.

## What was cut

[ARCHITECTURE.md](../ARCHITECTURE.md#the-core) lists the parts. Lines leave out tests. Before, each file is counted under the part that was meant to take it.

| part | lines before | estimate | after | |
| --- | --- | --- | --- | --- |
| `source` | 1,043 | 1,100 | 1,456 | took the carrier's half of `Duty` |
| `merger` | 686 | 750 | 952 | took `turns` and the lanes of cells and originals |
| `spread` | in others | 500 | 385 | half of `Walk`, and the totals' timing |
| `verify` | 1,721 | 1,200 | 639 | the routing went to the shell |
| `tally` | 875 | 950 | 1,489 | took `rivals`, the digests' marks and the peers' quotas |
| `server` | 866 | 700 | 901 | |
| `fetcher` | 2,812 | 2,750 | 2,745 | |
| `bridge` | 1,241 | 1,250 | 1,334 | |
| `watch` | 1,012 | 1,050 | 1,007 | |
| `policy` | 784 | 950 | 987 | |
| `egress` | 754 | 750 | 738 | |
| `shell`, `handover` and `mod.rs` | 1,478 | 950 | 2,177 | |
| **all** | **13,272** | **12,900** | **14,810** | 71 files, then 90 |

| | before | after |
| --- | --- | --- |
| files that implement `SlotState` | 12, in five folders | 5, all in the shell, and only the shell sees its fields |
| files that implement `Duty` | 7 | 1. It is now only the tally of one committee, and parts get it to read |
| open fields of `Io` | 19 | 15. The ways through guests, readiness and a guest's credits are lent only to their owners |
| requests planned, or the check queue touched, by the first two hops' files | in `merging`, `turns` and `Duty` | none |
| tests of a mode for faults, and for size | 136, 46 | 136, 47 |

**The core was not to get longer, and it grew by 1,538 lines.** There are 136 more functions, most of them a part's small methods in place of an open field. Signatures that
no longer fit a line account for 380 lines, blank lines for 209, comments for 200 and imports for 126. No rule was deleted, since that changes behaviour.

[The test](../lab/sealcast/tests/layout/parts.rs) holds three boundaries: no part names another's items, none adds methods to another's type, and only the shell takes a duty,
a pool or the scene to change it. Each failed when we put a violation in.

## Options

None but the chosen ones was built.

| question | option | |
| --- | --- | --- |
| where a duty's state lies | one struct for each committee, with a field for each part | A part that loops over committees would have to name that struct, and so see all others. |
| | **each part has its own list, in the committees' order** | Chosen. The shell indexes them alike. It must take a duty apart to keep it for a slot that is run again. |
| how repair reaches the others | a trait that the shell implements | About twenty methods, each written twice, and calls would still go both ways. |
| | **it is lent what it reads, and returns what it needs done** | Chosen. `Repair` borrows its fields under their old names, so the rules' text hardly changed. |
| what all parts read of the source and the merger | ask those parts | Repair and the server would depend on two hops. |
| | **keep it in the tally** | Chosen: how far our own votes have come (`Own`), and which rows have spoken. A new first hop must keep `Own` true. |

## The proof

The simulator charges the core for each operation on a set of seats, so a refactoring that does one more moves the clock, and can flip a saved seed. We kept those
operations as they were, lazy where they were lazy, and so compared **at the default prices**.

For the comparison only, the simulator added up a hash of every turn of every core: its time, its counted work, the kind of each output in order, each frame's bytes,
and in full all outputs but events, evidence and a slot's aggregates. The sums were equal before and after the cut in:

- 400 random small networks and 16 large ones;
- `devnet`, `small-faults`, `small-attacks`, and the first slots of `box-128-faults`, `box-128-day-attacks`, `box-128-open` and `rules-128-mislead`;
- the scorecard's `bridges`, `censor`, `column-crash`, `heal`, `overlap` and `late-block` at 400 nodes, and `bridges`, `censor`, `half-split` and `column-withhold` at 800, all with 16 committees;
- `day` with 300 nodes on crowded machines.

"Before" there is the commit that only moved files. Against the release build of `622ec361`, four runs gave the same `report.json` and the same trace of one duty.
The 22 planted bugs that lie in the core are all still caught. Nothing ran at 2,500 nodes.

The core's real time was not measured well. Under `perf`, one simulated run took 27,400 samples before and 27,600 after. By the clock, on an overloaded machine
and with little inlining, seven pairs of runs took 0% to 32% longer.

## What is not cut, and how to go on

| left | how to go on |
| --- | --- |
| Repair is lent the third hop's `Following`, and changes it: a step gives a turn and may change the supplier. It also runs that hop's timers, in `seek_cuts`. | Have `visit` return whom it asked, and give `spread` its own timer. That moves wakeups, so do it with the new third hop. |
| The supplier's end of the third hop is still `Server::serve`: a follower is a standing request. `spread` only says when. | Move the followers out when totals are pushed. |
| A part returns a lane and a time (`Urgency`), and the shell's `urgency` and `purpose` still choose whom to ask, in seven arms and eight. | One `Candidate` from the part that expects a message needs one queue by priority and due time. |
| `Counted`, `Wait` and `Standing` exist. `Verified`, `Need` and `Outgoing` do not. Parts still probe and put frames through `Io`, and 38 files take it. | The outbox's order and backlog feed back into the same step, so frames cannot be returned without changing runs. |
| The policy is still modes, and `SLACK` and `TICK` are used in 32 files. | Each hop's rewrite should read only numbers. |
| All parts draw from one random stream, so a change to one hop changes every other part's draws. | A stream for each part changes every seed once. |
| The merger shuns a peer, and the bridge keeps its last finding, in the `watch`'s memory. | Return the first, and move the second beside the ways. |

## Wrong guesses

- We expected about as many lines as before, and a shell of 950. But `take_votes`, `enqueue` and `count` tell five or six parts of each message in a fixed order, and that order is the shell.
- We expected to need the prices of sets at zero. The first build of the cut gave the same runs with them.
- We meant to cut one part at a time. But each part's functions took the whole `Duty`, so no part could have private state until that was gone, and it was one commit.
