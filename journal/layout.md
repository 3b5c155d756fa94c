# The layout: a product, and a laboratory that depends on it

## The problem

At `457e566` the one binary that an operator could build held the simulator, the attackers, a disk that fails on demand, a second BLS
library and gossipsub. `protocol`, which does no I/O, stood on 138 crates, with a thread pool, temporary files and memory maps among
them. Slots, seats, validators and nodes were bare integers, and files imported each other in circles.

All figures here are measured. Crates are counted by `cargo tree -p PACKAGE -e normal`, each once, with procedural macros.

| | before | after |
| --- | --- | --- |
| crates in `protocol` and beneath it | 138 | 81 (58 without macros and what only they need) |
| crates in the operator's binary | those of `sealcast`, now 332 | 287 |
| the operator's binary | `sealcast`, now 31.6 MB | 17.4 MB |
| crates with circles of imports, once the laboratory was split | 10 | 0 |

`cargo test --test layout` holds the rules. Each step was checked against the commit before it: eight simulated runs (`devnet`, `bench-32`,
`small-faults`, `small-attacks`, six slots of three `box-128` scenarios, and naive merging) gave the same reports and traces, byte for byte.

## Two binaries

| option | |
| --- | --- |
| one binary with a `lab` feature | The product's crate would depend on the laboratory, and a forgotten flag would ship the attackers. |
| two binaries named `sealcast` | They overwrite each other in `target/release`. |
| **`sealcast-operator`, and `sealcast` built on its library** | Chosen. The product's own tests run the smaller binary. |

Cargo merges features over all that one command builds, so `--workspace` gives `sealcast-operator` a signer with the faulty disk compiled
in. That is why a bare `cargo build` makes only `sealcast`, and why operators build with `-p sealcast-operator`.

## One seam for the baselines

`flat` and `subnets` should get the product's calendar, signer, signature checks and API, or the comparison is not fair. A
[`Stack`](../crates/node/src/stack.rs) replaces only the core, its rows and its transport. The question was how such a core reaches gossipsub.

| option | |
| --- | --- |
| a type parameter on `Input` and `Output` | Every core and driver would carry it, for the baselines' sake. |
| a queue shared by core and transport | The core would no longer be a function of its inputs, and an attacker round it would not see its gossip. |
| **frames to and from a reserved peer** | Chosen. The product knows nothing of it. A tap that decodes frames must skip that peer. |

`Links` lets one other libp2p protocol share its connections, and that is all that is left of the baselines in the product. If the product
leaves libp2p, `links/` moves to the baselines as it is. `flat` also repairs with the grid's frames, and needs a copy when those change.

Aggregators' signatures used to join the votes' joint check, and now have one of their own, on another thread. We expected that to cost
`subnets` up to a tenth more CPU, which would have flattered the grid. It does not show. `sealcast devnet scenarios/bench-32.toml --strategy subnets --slots 4`,
in alternate runs on a machine that was busy with other work:

| | CPU for a node and slot, ms | settle p99, ms |
| --- | --- | --- |
| one joint check | 466, 440, 451 | 978, 996, 984 |
| two | 441, 451, 469 | 977, 974, 968 |

## Ids

`Slot` can be moved by a number of slots. `Seat`, `ValidatorIndex` and `NodeId` are places in lists, with no arithmetic. Their numbers are
public, since codecs and the checker's records need them: the types stop mix-ups, and hide nothing. `check` keeps its plain types, and a
scenario numbers its nodes with plain integers, as they include builders, which have no `NodeId`. Epochs and committees are still integers.

The compiler found no bug, but it did find constants of type `Slot` that were counts of slots, and tests that passed an epoch for a slot.

## Circles

Searching for `use` lines misses most circles, since they run through re-exports. [The test](../lab/sealcast/tests/layout/files.rs) parses each
crate, and follows every name to the file that defines it. Nearly all circles were a type that lay beside its first user, and ended when it moved down.

**What it cannot see.** A method call names no file. The grid's `Round` and the simulator's `Node` each have methods in several files, which
still call each other in circles. Only their imports are in order. Mending that means splitting their state, and the grid is to be replaced.
