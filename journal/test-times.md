# How long the tests and CI take

## The problem

On two cores, `cargo test --workspace` took 15 minutes to build and 16 to run. `.ci/run` took 28 minutes on 32 cores, most of it with one
small network running and the other cores idle. No test's limits, timing, workload or seed could change, and no test could be lost.

All figures are measured, once each, on cores held by `taskset` while the machine's other cores were busy.

## The result

| `cargo test --workspace` on two cores | at `bca48ce` | after | aim |
| --- | --- | --- | --- |
| build, from an empty `target` | 15 min 16 s | 9 min 13 s | half, which is missed |
| run | 16 min 29 s | 4 min 32 s | 5 min |
| tests run, and left to CI's step `long` | 753, 0 | 742, 28 | |

By name, all 753 are among the 770, one of them renamed by another change. The other 17 are new.
The final build took 1,098 s of CPU, where the table below has 956 for the older code on three cores. Why is not known.

## The build

`cargo test --workspace --no-run` from an empty `target`, in seconds of CPU:

| profile | CPU |
| --- | --- |
| at `bca48ce`: level 2 with line tables, and dependencies at level 3 | 1,777 |
| no debug information, dependencies at level 2, procedural macros unoptimised, nine of our crates at level 1 or less | 1,184 |
| **and one codegen unit, and six dependencies that no hot path uses unoptimised** | **956** |

`opt-level` under `[profile.dev.package."*"]` also applies to procedural macros and what they use. That was a fifth of the build.

`sealcast-node` alone took 124 s before, 86 at level 1, 75 with no ThinLTO, 64 with one codegen unit, 93 at level `s`, and 15 unoptimised.
We had guessed that level 1 would halve it, and that a few generic functions made most of its code. Neither holds: the largest part, `BTreeMap`'s,
is an eighth. Level 0 was not taken, since it would slow the nodes and the floods that tests send at them.

The price is that a rebuild of one crate uses one core. [CONTRIBUTING.md](../CONTRIBUTING.md#test) has the override.

## The run

Of 989 s, 668 were real networks waiting for their slots, one at a time, and 253 were simulated sweeps. More cores help only the sweeps.

| option | |
| --- | --- |
| shorter slots, fewer seeds | It would change the tests. |
| several networks at once | On two cores they would starve each other. |
| a Cargo feature for the long tests | A second build of every crate that has one. |
| **`#[ignore = "long"]` on 28 tests, and `--ignored` in CI** | Chosen. One build, and the two commands cannot leave a test out between them. |

## CI

Builds, lints and the dependency check have no deadlines, and run at once. Only when all have ended do the tests begin. On 32 cores, and with the right to make network
namespaces, they run in three lanes, each with cores and ports of its own. The lanes still share the disk and the memory bus. Anywhere else they run one step at a time.

The copy with the planted bugs was built twice, once for its binary and once for its tests. It is now built once.
