# Which old special cases can go

**The problem.** The core grew from 15,571 lines at `622ec361` to 20,794, since the new rules were built beside the old special cases. We expected that some of those now gain nothing.

**The result: no rule was deleted.** Of 76 special cases, 72 still act in the saved tests. Of those that we switched off, three clearly gain, and for the others the samples are too small to show that they do not.
Only 58 lines of repeated logic went. All figures are simulated, on `b0f96032` with the default prices.

## Method

One temporary build had each case behind a switch, which counted each time that its condition held. That is an upper bound on the decisions that it changed.
It ran 400 fresh small networks, from seed 65000000, and 123 of the simulator's 127 saved tests: all but the four sweeps of random networks.
We then ran some cases on fresh seeds, from 65001, with the rule on and off. Only seeds in which it acted are counted.

## What each gains by itself

| rule | scenario | pairs | with | without | verdict |
| --- | --- | --- | --- | --- | --- |
| `is_forearmed` | `box-128-attacks`, two slots of a censor, on 32 shared cores | 6 | 384 misses in the second slot | 1,133 | kept |
| | `box-128-day-attacks`, the same slots on own cores | 6 | 1,004 | 2,208 | |
| `audit.rs`, for a row's cells | `box-128-attacks`, as above | 6 | 575 misses in both slots | 1,670 | kept |
| | `box-128-day-attacks` | 6 | 2,373 | 2,377 | |
| an alarm doubts every first total | `box-128-attacks`, as above | 6 | 575 | 661 | kept |
| `lone.rs` | [its bug's](bugs/628-an-original-given-to-one-node.md) tests, in `safety/once.rs` | | they pass | two fail | kept |
| many cuts wait for a lull | the shape of `--random 156` | 4 | 29 misses; settle p99 1,514 ms | 71; 1,942 | kept |
| | 64 nodes on a fifth of a core, 1,000 singles a row | 4 | p99 1,404 ms | 1,543 | |
| other rows' copies wait for a lull | the shape of 156 | 4 | 29 misses | 53 | kept |
| a swamped merger answers only followers | the same | 4 | 29 | 48 | kept |
| `remnants.rs` | the shapes of 201521, 143026 and 143847 | 31 | 109 misses, in 7 runs | 93, in 8 | kept; see below |
| the row is asked for part of a small piece | the shape of 4001483, with that seed too | 2 | no miss | none | kept; too few |

With four to six pairs, only the gains of `is_forearmed`, the audit and `lone.rs` are clear. The guard does not cover the first two, since it begins at 28 rows.

**`remnants.rs` shows no gain, and is the best next candidate,** with about 130 lines. [Its bug's](bugs/404-a-lost-mergers-cells.md) three saved seeds no longer reach it, nor do 60 fresh seeds of their shapes. So `a_lost_mergers_cells_are_taken_apart` no longer tests it.
But that bug showed in 7 of 3,000 networks, which 31 pairs cannot see, and its votes were lost for good. The simulator also charges for keeping remnants, so their deletion would move any run in which a sum is turned away.

## Mergers that are behind

After the last call, a merger that is behind in a fault follows two others, checks their sums first, and gives none itself. These three rules are older than [the plan](plan-for-faults.md), and acted 51 times in the saved half split of 2,500 nodes.
We deleted them, and the saved tests in which they act kept their verdicts, as did the four sweeps. But fresh seeds leaned against it:

| scenario | pairs | misses with | without | checks of lateness that failed, with; without |
| --- | --- | --- | --- | --- |
| the shape of 201521 | 15 | 109 | 116 | 0; 0 |
| the scorecard's `half-split`, on 150 shared cores | 7 | 102 | 143 | 410; 391 |
| the same on 110, where it collapses | 3 | 92,549 | 92,684 | 148,764; 148,486 |
| its `heal`, on 110 | 2 | 32,131 | 34,900 | 19,838; 19,387 |

In the last two rows, a stalled walk's probes were off too. Each difference may be chance, but all four in misses have one sign, and the deletion saves 13 lines. So the rules stay, and [the patch](../experiments/deletions/README.md) is kept.

## What was deleted

`f5e4bcaf` writes the wire's extensions in one way, replaces six wrappers around the carrier by one, and drops repeated constants and a repeated match arm. We found no dead code, and none in the core that serves only old programs. `duplicates` found two pairs outside the tests, both of signatures and arguments.

It was run together with the patch above. The reports' figures equalled those of `b0f96032` on `small-faults`, `small-attacks`, a split and a flood of singles.
Of 431 runs of saved tests, 418 had the same report as the build with the switches. The other 13 are in tests in which the three rules act.
Three of those also differed from that build with the rules off, and so did the flood of singles. We infer that one switch had changed the order of two charged operations on sets.

## How often each case acts

All are kept. Those that are not named above were **not** switched off, so their gain is not known.
Four act in no saved simulator test. Two of those gain on a flood of singles, as above. The push after a heal [belongs to the plan](plan-for-faults.md#each-step), and a guest's new link has a unit test.

| part | case | fresh networks of 400 | saved tests of 123 |
| --- | --- | --- | --- |
| `merger` | after a heal, sums go to their homes again | 0 | 0 |
| `server` | a swamped merger answers only followers | 0 | 0 |
| `fetcher` | a guest follows again on a new link | 0 | 0 |
| `shell` | many cuts wait for a lull | 1 | 0 |
| `tally` | a client's repeat is looked at again | 0 | 1 |
| `server` | a whole total beside an equivocator | 0 | 1 |
| `bridge` | so does one that has lost a short column | 0 | 2 |
| `fetcher` | a lone committee's column is given up | 6 | 2 |
| `fetcher` | a stalled walk probes all near mergers | 0 | 3 |
| `merger` | a followed sum goes ahead of a merger's pieces | 1 | 3 |
| `fetcher` | a merger that is behind follows others | 1 | 3 |
| `source` | an orphan turns to a stand-in though a gatherer has it | 0 | 4 |
| `fetcher` | an operator is asked for its shared keys | 0 | 4 |
| `merger` | one source's many singles go as one sum | 2 | 4 |
| `merger` | other rows' copies wait for a lull | 3 | 4 |
| `fetcher` | counts of flooded mergers are ignored | 7 | 4 |
| `fetcher` | the same after three slots, under twelve rows | 0 | 5 |
| `fetcher` | under the plan, the supplier is asked again | 0 | 5 |
| `shell` | a merger that is behind gives no sums | 2 | 7 |
| `merger` | no push to a merger whose cell is overdue | 0 | 9 |
| `watch` | a silent peer's frame sets off probes | 0 | 9 |
| `spread` | a dosing supplier's duty is repaired first | 0 | 10 |
| `source` | forearmed: copies to all witnesses | 3 | 10 |
| `fetcher` | the row is asked for part of a small piece | 3 | 10 |
| `fetcher` | an alarm doubts every first total | 3 | 13 |
| `spread` | a flood of votes puts repair off | 15 | 13 |
| `fetcher` | forearmed: all pieces are fetched ahead | 4 | 14 |
| `watch` | suppliers are probed after the deadline | 116 | 14 |
| `merger` | early answers wait for company | 52 | 15 |
| `shell` | a node is forearmed | 5 | 16 |
| `fetcher` | early cuts are asked of the mergers only | 11 | 16 |
| `shell` | a small side probes a lost peer that it hears | 44 | 16 |
| `fetcher` | the supplier completes a lost peer's sum | 12 | 17 |
| `merger` | a stray batch waits after an early total | 65 | 17 |
| `bridge` | a node that reaches few mergers asks for cover | 77 | 19 |
| `spread` | a supplier with a thin early total is given up | 92 | 19 |
| `fetcher` | a merger takes a spare's place as supplier | 14 | 20 |
| `source` | a far home's vote goes to a near gatherer too | 24 | 20 |
| `source` | copies wait while congested waves lack our votes | 2 | 21 |
| `fetcher` | a suspect column is probed whole | 29 | 23 |
| `bridge` | a small side complains again | 106 | 23 |
| `tally` | a lost sender's sums are taken apart | 10 | 25 |
| `merger` | a cell with orphans leaves after a tick | 98 | 25 |
| `source` | two gatherers are picked before their probes return | 59 | 26 |
| `spread` | turns in a fault, after two crossings | 27 | 27 |
| `fetcher` | an original inside another is checked | 45 | 27 |
| `spread` | late sums wait while owed ones are repaired | 0 | 28 |
| `source` | a gatherer's lost tries begin anew | 21 | 28 |
| `fetcher` | a dissenter is asked beside a spare | 88 | 28 |
| `merger` | totals leave early once the column is quiet | 131 | 28 |
| `fetcher` | requests for many runs wait | 73 | 29 |
| `fetcher` | room is made for a shelved original | 72 | 30 |
| `merger` | the first gatherer checks an orphan at once | 93 | 32 |
| `fetcher` | the audit of a row whose mergers are lost | 95 | 33 |
| `fetcher` | one more merger before a thin total counts | 20 | 36 |
| `fetcher` | digests in each round under load, in a small network | 317 | 36 |
| `fetcher` | no step while a fault delays the total | 106 | 37 |
| `fetcher` | more suppliers for a thin total in doubt | 49 | 38 |
| `fetcher` | a follower seeks an empty row | 68 | 40 |
| `merger` | a few foreign originals wait until near one-third slot | 124 | 40 |
| `fetcher` | the supplier is shown a lost peer's sum | 105 | 43 |
| `merger` | a thin early cell waits for its twin's | 209 | 44 |
| `source` | a lone original goes to its gatherers | 61 | 45 |
| `fetcher` | so is one batch's | 77 | 46 |
| `fetcher` | pieces are asked for after a misfit | 68 | 49 |
| `source` | a node that has just answered is a witness | 95 | 53 |
| `watch` | passed trouble renews the samples | 232 | 54 |
| `fetcher` | silent rows' mergers are probed | 171 | 55 |
| `source` | a merger offers its own votes for a receipt | 159 | 58 |
| `tally` | two sums that cross a piece are joined | 112 | 60 |
| `fetcher` | the third step follows | 187 | 62 |
| `fetcher` | a reply that differs widely hurries a round | 328 | 72 |
| `spread` | a stray batch waits for the total's check | 315 | 73 |
| `fetcher` | a supplier that is ahead of all is probed | 314 | 74 |
| `fetcher` | the audit of a row's cells | 321 | 79 |
| `fetcher` | no round is left out until somebody agrees | 397 | 98 |

## Wrong guesses

- We expected many cases that never act, and could go with no run moving. The plan begins at twelve rows and the guard at 28, so the old ones still serve all smaller networks.
- We took "acts in no saved test" for "gains nothing". Without the wait of many cuts, which is such a case, its own scenario had over twice the misses.
- The design review's first four candidates were `lone.rs`, `remnants.rs`, `audit.rs` and `is_forearmed`. Three of them have the clearest gains here.
