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

## The operator's tests, side by side

A later run took 2,400 s on 32 cores (measured, with warm caches): 270 s of builds, and then lanes of 1,650, 2,127 and 846 s. In the longest, the operator's 206 tests took turns under one lock, for 833 s in the test profile and 1,096 s in release.
Their long ones took 266 s of the first lane too.

| option | |
| --- | --- |
| several turns of the lock, in one process | A process that one test forks holds the others' sockets for a moment. Not tried. |
| `cargo nextest` | One more tool to build, and it would still need a wrapper for the namespaces. Not tried. |
| **a runner that gives each test a process and a namespace** | 218 tests in 301 s, four at once on three cores, of which they used 0.45 (measured once, in the test profile). No test or rig changes. |

They now run once, against the release build, which is what operators get. So no debug assertion is checked in these tests; the devnet's and `interop`'s nodes still have them.
The failover stories moved to the lane that this frees, and the planted bugs take whichever half of the cores is free first. Every step has as many cores as before.

By that run's times, the second half is free after about 700 s and has caught the planted bugs at 1,000 s, and `long` ends at 1,080 s. So the tests take 18 minutes in place of 35 (calculated).
The aim of 20 minutes with the builds is missed, and the simulator's long tests, 911 s, are what is left to cut. The failover stories still run in real time, and the rigs are not yet one.

## The long tests, and four lanes

A run in a fresh clone took 1,607 s: about 360 of builds, 303 of planted bugs, and so 940 until either half of the cores was free. We had blamed `long` alone, but the lane of `tests` and `interop` was no shorter.
Figures are measured once each, on four cores of a busy machine.

| change | gain by itself |
| --- | --- |
| the simulator's tests use mimalloc, as the program does | CPU of two tests with small networks 33 → 30 and 44 → 42 s. Of two with 128 nodes 13 → 9 and 38 → 21 s, and in an earlier pair 22 → 15 and 39 → 31 s |
| networks of 500 nodes or more run on all threads, and smaller ones on one | Not measured by itself. One of 800 nodes and one of 2,500 had one thread, the second while it held the turn that three other tests wait for |
| the memory test runs beside the other long tests | its 100 s, in which it had 16 cores and used one (calculated) |
| `interop` has a lane of its own | It takes 559 s and a quarter of a core. `failover` and `operator` take 329 s and half a core each |

Twenty-five of the simulator's long tests now take 3,060 s of CPU and keep four cores full. One of the other three takes 570 s. On 16 cores that makes about 350 s, and 500 s for all of `long` (calculated).
The planted bugs then end at 800 s, after the lane of `operator` and `tests`, which took 329 and 404 s. With the builds that is 19 to 20 minutes (calculated; the whole was not run for this page).

Not taken: running the simulator's tests on all cores at idle priority, beside those with deadlines. `operator` and `failover` passed beside builds and simulations at that priority, but one run does not show that they always would.
Nor were the long tests put in order. The full-size ones use every core, so they can come last.
