# Packages, and the README's two commands

## One name for two builds

Operators built `sealcast-operator`, and the guides type `sealcast`.

| option | |
| --- | --- |
| two packages whose programs are both `sealcast` | They overwrite each other in every build of the workspace. |
| a package outside the workspace | A second lock file, and a second copy of the profiles. |
| a `lab` feature that is off by default | A plain `cargo build --release` must give `devnet`. |
| **a `lab` feature that is on by default** | Chosen, against [the earlier choice](layout.md#two-binaries). A forgotten flag adds commands, but `sealcast node` can reach no attacker. Nothing in `crates/` depends on `lab/`, as before. |

Cargo leaves a workspace's profiles out of its members' packages, so an install from one would have lost `overflow-checks`. The program's manifest is therefore the root's.
Three scenarios that are compiled in are linked into their crates. A search for them found two, and the first real install the third.

Only the program's package has a build script that looks for the commit. The libraries learn it at run time, so a commit rebuilds none of them.
The container file has not been built: no engine was at hand.

## The first build

All measured, from an empty `target` with the sources downloaded, on virtual AMD EPYC cores. Machines differed by up to a third, so compare only within a table.

| seconds of CPU to build `sealcast`, once each, on a full machine | |
| --- | --- |
| `release` | 1,725 |
| `release` at level 2 with no LTO | 1,227 |
| `dev` | 1,203 |
| `dev` at level 1 | 1,056 |
| only 21 hot crates optimised | 759 |
| nothing optimised | 514 |

Six minutes on two cores allow about 630. So nearly everything must stay unoptimised, and the profile `quick` optimises 13 crates.

| optimised beside the cryptography, once each | CPU to build | tests of `net` | of the checker | `safety` | of the simulator |
| --- | --- | --- | --- | --- | --- |
| `types` | 348 s | 91 s | 163 s | over 200 s | not reached |
| and `protocol`, `net`, `check`, all at level 1 | 401 s | 39 s | 150 s | 120 s | not reached |
| **those four at level 2** | 420 s | under 6 s | 16 s | 57 s | over 250 s |
| and `sim` and the checker's curve library | 471 s | under 6 s | 17 s | 56 s | 135 s |

With `protocol` unoptimised, two of its tests of CPU time fail. We had guessed that level 1 would do. It calls the generic code of unoptimised dependencies, where level 2 makes its own copy.
We had also guessed that unoptimised nodes would miss their deadlines. In the small devnet they take 160 to 200 ms of CPU a slot, and pass. Optimising `redb` or the signer did not shorten the signer's tests, which take 110 s.

`dev` stays as it was, so the long tests, the planted bugs and `interop/` run the same code as before. The README's test command leaves out the simulator's tests, which would add about four minutes (calculated), and the operator's, which wait for slots one network at a time.
CI runs both commands as the README prints them, and then what they leave out.

| on two cores | before | after, three runs side by side |
| --- | --- | --- |
| the first command | 14 min 8 s, one run | 5 min 26 s to 5 min 31 s |
| the second, after the first | not run again | 10 min 52 s to 11 min 0 s, for 1,360 tests |

Another machine had taken 21 minutes for the old first command. There the new one would take about 8 (calculated). What is left is the front end's time for 380 crates, so only fewer dependencies can shorten it much.
