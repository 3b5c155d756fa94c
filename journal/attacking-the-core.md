# What can a fifth of the nodes do to the core?

**The problem.** An attacker that is older than a rule says little about it. So someone who did not write the core read it, and wrote an attack for each
rule that trusts a peer. They are in [`lab/adversary/src/column`](../lab/adversary/src/column), and [the scenarios' page](../scenarios/README.md) says how to name them.

## Attacks on single rules

All figures are simulated, with a fifth hostile, on the core as it was before any of this was mended. Misses are for each seed: of 39,936 on `rules-128`
(7102 to 7104), and of 77,568 on `rules-500` (7202 and 7203). The rest are means for an honest node and slot. Nothing was run at full size, where collapses show.

    sealcast sim scenarios/rules-500.toml --seed 7203 --set attack.0.kind=wave

| attack | 128: misses | frames | kB | CPU, ms | 500: misses | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | 0 / 0 / 0 | 248 | 53 | 134 | 0 / 0 | 308 | 71 | 170 |
| subtle `censor` | 6 / 24 / 2 | 1,147 | 253 | 352 | 21 / 122 | 2,550 | 729 | 594 |
| `withhold` | 0 / 0 / 0 | 799 | 121 | 201 | 0 / 0 | 895 | 172 | 262 |
| `outbid` | 68 / 3 / 16 | 1,316 | 270 | 413 | 122 / 429 | 2,526 | 635 | 688 |
| `wave` | 350 / 31 / 189 | 862 | 187 | 304 | 352 / 774 | 1,328 | 293 | 416 |
| `turns` | 0 / 0 / 0 | 1,016 | 221 | 340 | 12 / 14 | 2,086 | 502 | 590 |
| subtle `turns` | 12 / 1 / 0 | 771 | 179 | 265 | 108 / 342 | 1,238 | 333 | 375 |
| `split` | 0 / 0 / 0 | 601 | 94 | 194 | 0 / 0 | 724 | 126 | 248 |
| `frame` | 0 / 0 / 0 | 1,168 | 283 | 314 | 0 / 0 | 1,884 | 513 | 450 |
| `frame` + `wave` | 363 / 41 / 206 | 1,115 | 257 | 347 | 762 / 525 | 1,726 | 409 | 482 |
| `alarm` | 0 / 0 / 0 | 572 | 174 | 258 | 0 / 0 | 804 | 298 | 377 |
| `mislead` | 0 / 0 / 0 | 412 | 70 | 163 | 0 / 0 | 539 | 99 | 225 |
| subtle `mislead` | 0 / 0 / 0 | 583 | 107 | 211 | 0 / 0 | 1,102 | 244 | 372 |
| `mislead` + `withhold` | 73 / 404 / 436 | 1,096 | 177 | 244 | 52 / 43 | 1,500 | 298 | 355 |
| subtle `mislead` + `withhold` | 18 / 1,819 / 1,114 | 1,022 | 152 | 254 | 4 / 816 | 1,380 | 279 | 382 |

No clause of counting, forwarding or signing broke. In some runs with a censor or a withholder, old or new, a late vote reached no other node, which breaks `late_spread`.

| attack | the rule at fault |
| --- | --- |
| `mislead` | 1, and the timetable. The medians were of the *latest* acks, awaited or not, so a fifth that spoke last owned them. With the clock ahead, settle p99 was over 900 ms with no other attack |
| `wave` | 10. A node puts repair off when its supplier sends a thirty-second of the committee, and a hostile supplier has that many secret votes three times over. Rule 5 also times its waves by originals that are not checked yet |
| `outbid` | 8 and 10. Secret padding keeps the honest total from containing what a follower holds, and whoever was once asked may go on sending sums |
| `turns` | 14. Striking together once the alarm has lapsed keeps most of `outbid`'s misses at 500 nodes, at half the traffic. Two shifts do less than either, since nothing remembers a merger |
| `frame` | 6. A foreign sum waits for its row, but a batch that is pushed as a wave does not. Then both honest cells cut across at every merger |
| `alarm` | 14. A subtree is suspect before the sum is checked, and the identity point brings no ban. It takes a place on the roster, and no key |
| `split` | 12 and 13. A fifth that ignores probes makes nodes troubled, and then a bare request splits a batch. In one traced duty, signers' messages doubled |

Two were tested cause by cause, on seed 7101 at 128 nodes. `wave` had 203 misses, 137 with the doses alone, and 32 with the unsigned singles alone.
`mislead` with `withhold` had 209, and none with only the false clock, only the false distance, or only the silence. The other causes are read from the code.

**After the first mends,** in which only awaited acks are measured, and totals wait for the cell, the misses went from:

| | 128, seed 7103 | 128, seed 7104 | 500, seed 7203 |
| --- | --- | --- | --- |
| subtle `mislead` + `withhold` | 1,819 to 0 | 1,114 to 0 | 816 to 0 |
| `wave` | 31 to 21 | 189 to 21 | 774 to 23 |
| `outbid` | 3 to 2 | 16 to 14 | 429 to 398 |

**Wrong guesses.** A misleader that answered probes did nothing, since it had spent its one say of the slot by the time it struck. Feigned silence and split batches were
expected to help a censor, and did the opposite: 20 misses where `outbid` alone had 47 (seed 7101, on a slightly earlier core).

**Not tried.** No attacker uses the singles of a split batch to build sums that cross. Framing gets no honest merger banned or passed over, because no rule
blames a merger for a cell. The new kinds are in neither the random scenarios nor the sweeps, and were not run on real processes.

## Attacks on the new rules

These are simulated with the core of `b0f96032`, and with [attackers that see standing requests](censors.md#the-laboratorys-censor-has-become-weaker). A fifth of 512 nodes attack for two slots, after two of warm-up.
Each has one fresh seed: 92001, or 92002 for the last two rows, where 60% of the nodes are members with stated homes. Costs are for an honest node and slot, and settle p99 is the worse slot's.

    sealcast sim scenarios/rules-500.toml --seed 92001 --slots 2 --set operators.nodes=512 --set protocol.row_size=32 \
        --set chain.validators=32000 --set chain.committees=16 --set "attack=[{kind='call',at=0,for=2,nodes={set='hostile'}}]"

**Every run kept every promise,** with no miss and no late vote lost.

| attack | settle p99, ms | frames | CPU, ms |
| --- | --- | --- | --- |
| none | 262 | 301 | 96 |
| `call` | 348 | **1,165** | 326 |
| subtle `call` | 656 | 512 | 139 |
| `count` | 269 | 320 | 296 |
| subtle `count` | 269 | 318 | 293 |
| `stand` | 540 | 340 | 102 |
| subtle `stand` | 267 | 372 | 267 |
| `volunteer` | 560 | 362 | 417 |
| `takeover` | 307 | 397 | 431 |
| none, with members | 395 | 276 | 93 |
| `patron` | **1,068** | 522 | 382 |

Hostile patrons come nearest to a miss: the slowest node settled in 805 ms in the first slot, and in 1,314 in the second. A longer run may well miss. False calls nearly quadruple the frames, which a network that is short of CPU may not bear.
Where CPU rises and frames do not, we infer that it is the cost of receiving the attackers' millions of frames. None of these was played together with a fault or another attack, or from 28 rows on.

## Every general attack in turn

`larchmont-attacks` was simulated with the core of `b0f96032`, once at each of two sizes, and **never at full size.** Both have over 28 rows, so the guard acts, and committees as large as the target's. Both have too few columns for requests to stand.

    sealcast sim scenarios/larchmont-attacks.toml --seed 93002 --set operators.nodes=1248 --set protocol.row_size=32 \
        --set chain.validators=75000 --set chain.committees=12    # 93001: 624, 16, 50000 and 8

| attack | slots | 1,248 nodes: honest misses | of attackers' validators | late lost | 624 nodes: honest misses | of attackers' validators | late lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `censor` | 3 | 0 | 537 | 10,944 | 0 | 19 | 9,429 |
| `harvest` | 2 | 0 | 0 | 0 | 0 | 0 | 0 |
| `overlap` | 2 | **113** | 24,031 | 955 | **16** | 8,096 | 0 |
| `equivocate` | 2 | 0 | 906 | 126 | **9** | 6 | 26 |
| `replay`, `withhold`, `sybil`, `forge` and `junk` | 11 | 0 | 0 | 0 | 0 | 0 | 0 |

**The goal of no honest miss is missed.** No clause of counting, forwarding, signing, blame or conduct broke. Settle p99 was 1,176 and 1,075 ms. At 624 nodes, all the late votes that were lost were attackers' own.

The honest misses are not traced. Alone, `overlap` had none at 624 nodes, on another seed. So what nodes remember of the earlier attacks may be a cause.

## What the checker holds it to

| rule | why this form |
| --- | --- |
| The only unasked merge is a cell between two mergers, and a foster cell waits for one-third slot | Judged at the sender too: a wrong push would otherwise show only as a refusal |
| A check in order to serve is of an original, and some peer has asked for one of its seats | The first form excused any message that called itself so |
| A ceiling on bytes, frames and checks, for each life and slot | The ceiling comes with the run, and the cost from the taps. The warm-up counts |
| A restarted node that says it is ready holds what all connected nodes held at its start, or a third of a slot before | "What any node held" cannot be met while a wave is under way, and "at its start" alone asks nothing of a node that starts before the votes |

Readiness is not judged under attack, where no node can know that it has heard all. It found the core's first rule wrong in 3 of 400 random
networks: a node took a quiet spell for having caught up.

**One change was declined.** Two builders that are cut off together count as connected, and two random seeds failed by that. Neither has an address,
and neither may take a merge from the other. But having no address is our choice, and the promise says that where there are no connections,
reachable is connected. In both seeds (20467 and 20701, small) an attacker replayed an original to one builder in time, and the other never got it.

## The general attackers, against the first draft

They were written for a grid in which roots are pushed, and never answered a standing request. So a fifth of 500 nodes censoring caused no miss, because
nearly all that they sent was refused as out of turn. That showed nothing about the core, and they were adapted.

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

## Answers without end, and lies about lateness

`dribble` answers one request with hundreds of valid sums, each with one secret vote. `relabel` calls every vote late, or none. Neither caused a miss on its `rules-128` scenario (simulated, one seed, two or three slots).

| a node-slot | signatures | frames | CPU ms |
| --- | --- | --- | --- |
| `rules-128-dribble` with no attack, before answers had a quota | 59 | 116 | 50 |
| `dribble` then | 1,022 | 539 | 329 |
| `dribble` with the quota | 568 | 671 | 274 |
| as singles, which need no request | 701 | 920 | 320 |
| `rules-128-relabel` with no attack | 353 | 261 | 147 |
| all called late / none | 397 / 516 | 573 / 493 | 191 / 189 |

So the quota bounds the checks, but takes little of the attack's cost away. The ceiling is what stops a flood: three nodes' junk takes one victim to 62% of its frames, and to 205% with that rule taken out.
