# Tests that failed by chance

One test that fails now and then can refuse all other work. So we ran those with real processes or real time over and over, as [once before](hardening.md), and read them for races.
All figures are measured, on six cores of a 32-core machine whose load from other work was 20 to 110. Each run had a network namespace of its own. CI gives one network eight cores, and these ran 10 to 20 at once, some beside a loop that wrote and synced 64 MB.

## The runs

They were made while the fixes landed, on five versions from `956593b` to the core of bug 69, with debug builds.

| what | runs | failed |
| --- | --- | --- |
| one test of the operator's binary or of the devnet, alone, long ones too | 5,265 | 4 |
| either of those two suites whole, on eight threads | 15 | 0 |
| a crate's unit tests whole, with a fresh seed for the property tests; not those of `protocol`, `bls` or `sim` | 420 | 0 |
| a planted bug or a control on real processes | 187 | 0 |
| `test_faulty_beacon_nodes.py`, of 38 to 55 stories | 23 | 2 |
| `test_signing_api.py` | 77 | 11 |
| each other file of `interop` | 2 to 5 | 0 |

Left out are runs that our own loop spoilt, by a binary that was missing or older than its tests.

## What failed

| test | odds | cause | cure |
| --- | --- | --- | --- |
| `three_hosts_run_one_network_...` | 1 of 5; none of 67 since | The launcher dated a loss of power before a reply that it had recorded | [Bug 68](bugs/68-host-taken-for-dead-too-soon.md) |
| `on_a_chain_that_is_not_justifying_...` | 1 of 20; none of 59 since | The test read of a slot's end, and had 50 ms to stop the chain justifying before the next vote. When late, it took back a source that had been voted on, and the signer rightly refused that for ever | It stops at the running slot |
| `a_key_that_moves_to_and_fro_...` | not counted; none of 80 since | It demands a seal from each node, but removed the key as soon as it had voted, which is just before its first seal | It waits for those seals |
| `validators_and_nodes_join_leave_and_move_...` | 1 of 38 | With 16 other runs on its cores, the votes of slot 0 came 1.4 s into a slot of 1.5 s at every node. The test's one client posted twelve epochs in a row before the first head, and each post waits for the disk. With 60 ms added to each sync it failed in that way, and with 40 ms it passed | Each node has a client of its own. A machine that stalls for a second still fails any test of a deadline |
| `datagrams_are_delayed_cut_off_...` | 1 of 19; none of 105 since | The core | Bug 69 |
| the story of `test_signing_api.py` | 11 of 77, most in three bursts that hit all copies at once | Its slots last 1 s, and its client asks for three blocks and up to eight votes in each. Starved, it got a 400 for its vote, or the signer had voted for another head. The replies were not kept; the logs' times suggest that the slot was over | None. **It is the first to fail on a crowded machine** |
| `test_36_without_events_...` and `test_66_...` | 1 of 23 each | Each fell in the same second as a failure of that story. In the second, the node also took 0.7 s to follow its beacon node again, which leaves little room | Each judges a real deadline, with 0.7 to 1 s to spare (measured for the second in eight runs, calculated for the first), and a vote's sync lies within that. For a while they kept their folders in memory, and they are back on disk. With 400 ms added to each sync both pass, and with 1 s, a third of their slot, both fail (measured). No vote may leave before its sync, so there was nothing to mend |
| `test_a_dead_signers_duties_are_missed` | none of 12; 2 of 3 with the peer paused for 150 ms, and none of 12 so since | It read the metrics 100 ms after a slot's end. Duties are counted only once the peers have answered about that slot | It first asks for the slot, which waits for them. The node now counts before it lets such a reader go on |

CI now also calls `sync` between its builds and its tests, so that no vote waits for gigabytes of builds to reach the disk. That is a precaution: no failure was traced to it.

## What we still distrust

- The last three kinds of failure are put down to starvation from their logs alone. They were not run again on idle cores.
- Several stories of `test_faulty_beacon_nodes.py` read a node a fixed 0.3 to 1 s after a fault ends.
- The planted bug `batch-spans-homes` is caught by one probe, which is posted 360 ms before its slot ends.
- The operator's tests were not repeated in a release build, which CI also runs.

## The dependency check failed once

CI's step `dependencies` failed in one fresh clone, and passed in every other run. **The cause is not known.** Only the run's last 110 lines were kept, and none was of that step.

| tried since | result |
| --- | --- |
| cold caches, and index files that were emptied or cut short | passed |
| `cargo-deny` 30 times with `--locked` and 30 with `--frozen`, four at once, beside other builds | 60 passed |
| the new step in a fresh clone with no standard input, and once with no network | passed |

Two guesses remain, and neither has evidence. The old step could reach the registry, which may have failed for a moment. And `cargo-deny` reads Cargo's index with no lock, while `.ci/packages` rewrote 540 of its files, though damaged files did it no harm above.
The step now runs first, alone and with `--frozen`, which rules out both. If the cause is another, it is still there, and the end of the run will now show it.

| what else can fail for a reason outside the code | now |
| --- | --- |
| Cargo reached the registry to package the crates, and could in any test step | offline. The first fetch, a first install of `cargo-deny` and the install from a git URL still need it, and try ten more times |
| `apt-get` gave up at once on a held lock | it waits, and retries downloads |
| `pip` and `npm` need their registries in every fresh clone, and Python's indirect dependencies are not pinned | unchanged |
| A commit in the checkout during a run makes the next Cargo command link `sealcast` again, under the tests that start it | unchanged: do not commit there |
| Any change to a Rust file gives the property tests a new seed | by design. A run speaks only for the sources that it ran on |

`test_signing_api.py` is now traced. Its client checked schemas and pairings inside the slot, and voted key after key; and a signer that starts under 1.5 s before genesis sits out the first epoch. With 8 copies and 24 busy loops on 3 cores, 24 of 24 runs failed before, and none of 16 now (measured). Once the whole machine stood still for 31 s, and 17 tests in three separate runs failed together.
