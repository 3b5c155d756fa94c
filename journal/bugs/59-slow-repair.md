# 59. Repair is too slow on 128 real nodes, and in some small networks

**Open.** Figures are of `2a7fa1c`.

**How it shows.** On a quiet machine of 32 cores, `box-128-faults` had 32, 8 and 3 misses on three fresh seeds, and `box-128-attacks` had 331, 270 and 210 (measured). About one small random network in 300 misses too (simulated),
mostly with round trips of 210 to 360 ms and an attack or a cut.

**Cause.** It is not traced. That machine gives each node a quarter of a core, and earlier runs missed most under `forge` with `junk`, and as a half split begins. In the small networks, each step of repair takes a round trip, and we infer that too few fit.

**Left to try.** Trace `sealcast sim scenarios/box-128-attacks.toml --machines 1x32`, which simulates that machine, and has about 900 misses in the first two slots of `censor` and 190 in one of `forge` with `junk`. Several causes of [bug 57](57-full-size-under-faults.md) should hold at this size too.

**Tests,** which are expected to fail: `known_issue_59_128_nodes_deliver_under_attack` and `known_issue_59_small_networks_repair_in_time`, in `lab/sim/src/known_issues.rs`.
Both are simulated. `.ci/run boxes` runs the real nodes. It needs 32 quiet cores and does not fail every time, so it is not one of CI's steps.
