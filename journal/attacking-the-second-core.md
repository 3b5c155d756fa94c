# Do the checker and the attackers still bite under the second core?

**The problem.** The attackers were written for a grid in which roots are pushed. Under the second core a total is an answer to a standing request,
and they never answered one. A fifth of 500 nodes censoring caused no miss, because nearly all that they sent was refused as out of turn (simulated).
That showed nothing about the core. Whoever wrote this page did not write the core.

## What the checker holds it to

| rule | why this form |
| --- | --- |
| The only unasked merge is a cell between two mergers, and a foster cell waits for one-third slot | Judged at the sender too, which the first grid never was: a wrong push would otherwise show only as a refusal |
| A check in order to serve is of an original, and some peer has asked for one of its seats | The first form excused any message that called itself so |
| A ceiling on bytes, frames and checks, for each life and slot | The ceiling comes with the run, and the cost from the taps. The warm-up counts |
| A restarted node that says it is ready holds what all connected nodes held at its start, or a third of a slot before | "What any node held" cannot be met while a wave is under way, and "at its start" alone asks nothing of a node that starts before the votes |

Readiness is not judged under attack, where no node can know that it has heard all. It found the core's first rule wrong in 3 of 400 random
networks: a node took a quiet spell for having caught up.

**One change was declined.** Two builders that are cut off together count as connected, and two random seeds failed by that. Neither has an address,
and neither may take a merge from the other. But having no address is our choice, and the promise says that where there are no connections,
reachable is connected. The core now keeps merges from builders until one-third slot. **Both seeds still fail** (20467 and 20701, small):
an attacker replays an original to one builder in time, and the other never gets it. Only a way for builders to find each other would mend that.

## The attackers

All figures are simulated, for an honest node and slot of `sweep-500` with a fifth hostile, at the rates of `larchmont-attacks`. They are of **the core's
first draft**, and say what each attack found; [performance.md](../docs/performance.md) has the core as it is. A healthy slot took 430 frames.
The last column is read from the counters and the code, and was not tested cause by cause.

| attack | misses of 25,856 | frames | what hurt |
| --- | --- | --- | --- |
| the first grid's censor | 0 | 950 | nothing |
| censor, plain | 7,660 to 9,504 | 6,100 | padded cells for other rows' subtrees, counted before the honest ones; a padded answer to each request for repair |
| censor, subtle | 7,228 to 7,275 | 5,200 | the same, with totals that look full and keep growing |
| junk | 2,617 to 5,445 | 10,000 | a request for 16 scattered seats made a merger fetch cuts from honest nodes |
| overlap | 34 to 53 | 7,500 | repair of votes that nobody is owed |
| withhold | 0 to 50 | 1,200 | late votes with two hostile mergers; acknowledgements that overstate the round trip |
| sybil | 0 | 4,300 | guests were served as roster nodes are |
| harvest, forge, equivocate, replay | 0 | 530 to 1,200 | |

No clause of counting or forwarding broke. The censor shows each follower its own votes, so that the source stops sending them, and all censors leave out the
same votes by a public draw. When mergers stopped giving out originals before their cells, it fetched them from their sources.
Against the first grid nothing changed: the report of `box-128-attacks` is the same byte for byte.

**What they still do not do.** Colluders share nothing at run time, so a censor has another row's originals only by asking honest nodes. One that
got them from a hostile merger of that row would not need to ask. No attacker chooses its place on the roster.

## Simulating faster

At full size a third of a slot's time went into writing sets of seats as runs, and joining those. A bitset might be quicker still, but the
same type holds validator indices, and two forms would make the judge harder to trust. So copies now share their runs, each set is written once for a node and slot,
and a node's holdings are summed once for all its readings. Two slots of `larchmont-day` went from 424 to 341 s of CPU, with the same report (measured, on a busy machine).

One full-size slot of various early drafts took this much to simulate (measured, one run each, on 8 to 12 threads of a busy machine). Two minutes on 32 cores
are 3,840 s of CPU, but no run had the machine to itself. Under `censor` and `junk` the judge and the attackers had about a tenth of the time or less.

| | `overlap` | `junk` | `censor` | `forge` | `harvest` | `sybil` |
| --- | --- | --- | --- | --- | --- | --- |
| CPU, s | 1,180 | 970 | 910 | 450 | 430 | 230 |
| memory, GB | 45 | 48 | 34 | 21 | 18 | 15 |
