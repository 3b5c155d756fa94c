# 59. Repair is too slow on 128 real nodes, and in some small networks

**Open.** The rise under attack is traced. On real nodes it is undone in two runs of three; the third, on a machine short of CPU, was far worse. Figures are of `2a7fa1c` unless they say otherwise.

**How it shows.** On a quiet machine of 32 cores, `box-128-faults` had 32, 8 and 3 misses on three fresh seeds, and `box-128-attacks` had 331, 270 and 210 (measured). About one small random network in 300 misses too (simulated),
mostly with round trips of 210 to 360 ms and an attack or a cut.

**After the fixes of the other bugs, and before the mends below,** at `92d1a4b`, with three runs of each commit on the files' own seed (measured):
- `box-128-faults` has no miss, but neither has `2a7fa1c` on that seed. The comparison had no fresh seeds.
- `box-128-attacks` has **209, 161 and 141 misses, where `2a7fa1c` has 10, 8 and 12.** Nearly all slots with misses are under `censor` or `overlap`, and none is under `forge` or `junk`.
  A node sends 440 kB a slot, for 195, and uses 516 ms of CPU, for 380.

In small random networks, shortly before `22992a0` (simulated):
- None of 500 fresh seeds (600000 on) missed, but 5 broke `late_delivered` and 6 `delivered_from_attackers`. 500 are too few to show that 1 in 300 is mended.
- They send about 27 kB a node and slot, for about 15 before that commit's rules.
- **The shape of seed 156, which overloads its mergers, got worse.** One of 24 fresh seeds missed, and in another a client's late singles were not all counted. None did either before those rules.

**Cause,** from traces of `sealcast sim scenarios/box-128-attacks.toml --machines 1x32`, which simulates that machine. The rise is the core's. The checker's new demands have clauses of their own, and with the three mends below the new checker counts what the old one did.
A censor pads each victim's total with other secret votes, so digests never agree and every committee stays in doubt. Rules that were made for faults then fired everywhere, and used up each node's quarter of a core.
Acks came late, most nodes took that for trouble, and trouble makes repair dearer still.

**Mended so far,** each with a test in `column/tests/doubt.rs` or `walk.rs`:
- Followers asked each other for the rest, and each that was asked had eight witnesses cut its total. Without trouble they now leave cuts to the column and its first spares, and the asking too if many committees are in doubt.
  A first form never asked without trouble, and lost votes whose last holder was a follower (`a_vote_whose_last_holder_is_a_follower_reaches_everyone`).
- A far step asked five mergers for each committee, which is the whole column. It now asks two, unless there is trouble or few committees.
- Mere doubt sent every original to spares, although nobody turns to a spare while six mergers answer. It no longer does before the deadline.

With [bug 60's audit](60-censoring-fifth.md) too, in the first slot of `censor` (simulated, on fresh seeds). The 87 is of the final form, and the other figures here and for bug 60 are of the first:

| misses | `2a7fa1c` | before | after |
| --- | --- | --- | --- |
| on `1x32`, 7 seeds (101 on) | 103 | 1,017 | 87 |
| with half a core each, 14 seeds | | 8 | 0 |

**On real nodes after the mends,** at `315fa60`, three runs of each commit (measured; [all figures](../figures-of-0.1.0.md#what-the-fixes-cost)):
- `box-128-attacks` has **34, 23 and 5,409 misses, where `2a7fa1c` has 5, 27 and 28.** Of the first two runs' 57, 47 are under `overlap`, 6 under `forge` and 4 under `censor`. A node sends 348 kB a slot, for 195, and uses 510 ms of CPU, for 373.
- In the third run the machine's cores waited for their host at least seven times as long as in any other. It missed under seven of the nine attacks, and broke `late_spread` and `late_accepted` too. That is not traced, and the old code met no such run.
- `box-128-faults` has 2 misses in that same round, as the half split heals. It has none in the other two, and none on three fresh seeds. `2a7fa1c` has none in all six, so they do not show that its earlier misses are mended.
- `box-128-siege` has one miss in one run, as nodes crash, and sends 388 kB for 94. `box-128-thin` has none.

At `849333f`, `box-128-attacks` has **29, 40 and 12 misses, where `2a7fa1c` has 227 (short of CPU), 14 and 42** (measured). Of those 81, 71 are under `overlap` and 10 under `withhold`. A node sends 402 kB a slot, for 203.

**What it cost.** A healthy slot of 128 nodes has 445 frames for 443. Of 300 fresh small networks one missed, for none: seed 2210255, in which most nodes crash under a censor, and a region never gets six votes of the dead.
Three of the changes flip it each on its own, and it is not traced to its end.

**What failed,** on 7 seeds with about 110 misses. Asking one lead in each round, and ending trouble while many acks are only late, each saved about a tenth. Rounds that do not wait for checks more than doubled the misses, and asking a far merger in the first step added some.
Copies to only four witnesses halved them, but give up the margin against hostile gatherers. Totals 180 ms apart, or fewer straddling pieces in an answer, saved about 30% each, but would change repair at full size, which was not run.

**What is left.** Most remaining misses are of followers whose two near mergers are both hostile: on a quarter of a core their rounds come 300 ms apart, and too few fit.
Seed 156's shape had no miss in 70 fresh seeds before these mends. In one (7055), a node never counted some of its client's late singles, which is not traced.

**In 10,000 fresh small networks,** at `5d2422a`, six missed, and in five a vote never came (simulated). Seeds 4001483, 4002570 and 4003357 were [bug 404](404-a-lost-mergers-cells.md), and pass now. Seeds 4005000, 4008151 and 4009757 are not traced, and that sweep was not run again.

**On thin links.** The whole of `box-128-thin`, whose clocks are skewed in its second half, misses on 2 of 16 seeds at `9857cb7`, and did on 4 at `a71e6dc` (simulated). In seed 9 one node has 62 totals up to 600 ms late as the skew begins. It merges 14 committees, and uses about 510 ms of CPU in a slot, so it is probably short of that.
It is not traced further, and no fix was tried. That seed has since come to pass, and is the plain test `thin_links_deliver_on_seed_9`.

**Saved seed 534** has one vote 132 ms late at one node, at the first round's prices, since the fixes of bugs 348 and 404. They only moved it: of 140 other seeds of its shape, 9 missed before them and 10 do.
A follower had counted a sum of 25 votes from an attacker, and every honest piece with the missing vote cut across that. The witnesses that could cut it were hostile or cut off, and the one signer in reach that could was not the seat's operator.
We had a troubled merger ask its whole row for such votes. That passes the seed, but 8 of 100 fresh ones missed with it as without, so it was not kept. The seed is now an expected failure at those prices.

**Tests,** which are expected to fail: `known_issue_59_small_networks_repair_in_time` and `known_issue_59_a_realistic_day_is_delivered_under_attack`, in `lab/sim/src/known_issues.rs`.
All are simulated. `.ci/run boxes` runs the real nodes. It needs 32 quiet cores and does not fail every time, so it is not one of CI's steps.

**With [the lag](../lag.md),** three saved cases pass and are plain tests: `box-128-attacks`, seed 9 of `box-128-thin`, and seed 534 at the first round's prices. The last two are single seeds of shapes that still miss at times.
`box-128-day-attacks` misses on every seed tried, and is the expected failure now.

**After bugs 820 to 823,** two of 2,000 fresh small networks miss, and 17 lose a late vote; before, one and 19 did (simulated, from seed 9500000 on). Both have a partition and an attack. Seed 9500365 missed before, and 9501865 is new. Neither is traced.
