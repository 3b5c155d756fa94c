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

## The tests that came with the shared record, stated homes and a chain's own values

CI failed once in `test_no_vote_is_lost_with_one_signer_`, by a race in the product: a signer said ready just before it barred itself. `c70cab8d` mends that. We then repeated the tests that are new since `aec1ac97`.
All figures are measured, on five cores of a 32-core machine whose load was 30 to 120, at `b0f96032`. The first row, the test of that mend, and the other runs of `test_two_signers.py` on cores with room had the mend. *Crowded* means beside a build or so many other runs that the five cores were over 80% busy.

| what | failed, of the runs | failed, of further crowded runs |
| --- | --- | --- |
| `test_no_vote_is_lost_with_one_signer_` | 0 of 19 | 4 of 15 |
| the rest of `test_two_signers.py` | 0 of 10 | 3 of 20 |
| the guide `chain-team.md` | 0 of 3 | 4 of 21 |
| the guides `two-signers.md` and `homes.md`, and in the first column `operator.md` | 0 of 9 | 0 of 38 |
| `test_own_values.py` | 0 of 13 | 1 of 29, which hung |
| the new stories of `test_left_over.py`, `test_liveness.py` and `test_vouches.py` | | 0 of 16, 12 and 8 |
| `test_live_page.py` | 0 of 8 | |
| the signer's `shared` whole, in the README's profile | 0 of 7 | 1 of 3 |
| its test of the mend, with `members_may_restart_` | 0 of 71 | |
| its `mixed`, with fresh seeds. The least count was 137, where it demands over 20 | 0 of 13 | 0 of 8 |
| the operator's `homes`, long ones too | | 0 of 6 |
| the devnet's `with_no_arguments_`, `until_ctrl_c_` and `listed_operators_`, in the README's profile | 0 of 9, 22 and 41 | |
| the devnet's `a_chains_own_values_` | 0 of 4 | |
| `a_search_has_fresh_seeds_` | 0 of 152 | 0 of 31 |
| the core's unit tests, with a fresh seed for the property tests | 0 of 104 | 0 of 17 |
| those of `signer`, `bls` and `certificate` | 0 of 2 | |

| what failed | what its logs show | cure |
| --- | --- | --- |
| `test_own_values.py` hung for 22 minutes, until we stopped it | A stall of 2 s cost a slot its quorum. The test then waited for that event for ever, since the stream's comments reset its timeout | It fails after 60 s, and shows the events that came |
| `test_no_vote_is_lost_with_one_signer_` | The script that plays the chain makes twelve requests in a row before each head. Heads that are due 200 ms into the slot came up to 1,275 ms into it, and then node 2 had no aggregates to give for a slot, which shows as a `TypeError`. We did not record the requests, so the last step is a guess | None |
| `test_a_key_that_is_deleted_at_one_signer_` | Its block was refused as `not_yet`, just after the signers had taken 3 to 5 s over a slot, or a write 1.9 s | None |
| the chain of `chain-team.md` | Votes that take 250 ms took 500 to 1,000, in slots of 1 s. In the one run that we read, packets waited 0.9 s on their way through its relay | None |
| `more_keys_than_one_write_` | A write was not answered in 2.5 s. Alone, the whole test takes 1 s | None |

The last four are put down to our own crowding, from their logs and because they failed only then. **They are the first to fail on a crowded machine.** None showed a double vote or a wrong answer.
By reading we found one bad draw, of 1 in 3,000 (calculated): a node's API could be given a port of an etcd member. The planted bugs were not repeated.

**One more came from a random key.** The tests of copied keystores changed an epoch in a history by replacing the text `9000`. One key and root in about 400 hold those digits too, and the file was then no history (calculated). They now set the field.

**Nine stories of `test_faulty_beacon_nodes.py` failed together in one run of CI,** all within two minutes. A clone, a build and a scorecard had just been started on the machine's other cores. We put it down to those, from the times alone. On the quiet machine all passed, in the next run of CI.
