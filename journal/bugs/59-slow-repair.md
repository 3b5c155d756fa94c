# 59. Repair is too slow on 128 real nodes, and in some small networks

**Open,** and under attack the figures are worse than before. They are of `2a7fa1c` unless they say otherwise.

**How it shows.** On a quiet machine of 32 cores, `box-128-faults` had 32, 8 and 3 misses on three fresh seeds, and `box-128-attacks` had 331, 270 and 210 (measured). About one small random network in 300 misses too (simulated),
mostly with round trips of 210 to 360 ms and an attack or a cut.

**Since the fixes of the other bugs,** at `92d1a4b`, with three runs of each commit on the files' own seed (measured; [all figures](../../docs/performance.md#what-the-fixes-cost)):
- `box-128-faults` has no miss, but neither has `2a7fa1c` on that seed. The comparison had no fresh seeds.
- `box-128-attacks` has **209, 161 and 141 misses, where `2a7fa1c` has 10, 8 and 12.** Nearly all slots with misses are under `censor` or `overlap`, and none is under `forge` or `junk`.
  A node sends 440 kB a slot, for 195, and uses 516 ms of CPU, for 380. The checker has become stricter too, and we have not traced how much of the rise is its doing.

In small random networks, shortly before `22992a0` (simulated):
- None of 500 fresh seeds (600000 on) missed, but 5 broke `late_delivered` and 6 `delivered_from_attackers`. 500 are too few to show that 1 in 300 is mended.
- They send about 27 kB a node and slot, for about 15 before that commit's rules.
- **The shape of seed 156, which overloads its mergers, got worse.** One of 24 fresh seeds missed, and in another a client's late singles were not all counted. None did either before those rules.

**Cause.** It is not traced. That machine gives each node a quarter of a core, and earlier runs missed most under `forge` with `junk`, and as a half split begins. In the small networks, each step of repair takes a round trip, and we infer that too few fit.

**Left to try.** Trace `sealcast sim scenarios/box-128-attacks.toml --machines 1x32`, which simulates that machine, and at `2a7fa1c` has about 900 misses in the first two slots of `censor` and 190 in one of `forge` with `junk`. Several causes of [bug 57](57-full-size-under-faults.md) should hold at this size too.

**Tests,** which are expected to fail: `known_issue_59_128_nodes_deliver_under_attack` and `known_issue_59_small_networks_repair_in_time`, in `lab/sim/src/known_issues.rs`.
Both are simulated. `.ci/run boxes` runs the real nodes. It needs 32 quiet cores and does not fail every time, so it is not one of CI's steps.
