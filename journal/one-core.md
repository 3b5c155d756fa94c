# One core

**The problem.** There were two cores: the first grid over libp2p TCP links, and `column` over [datagrams](transport.md). On 2,500 real nodes
`column` settled `larchmont` with a p99 of 329 ms and 158 kB, where the first grid took 583 ms and 543 kB (measured). Yet the first grid was the default, so most
tests, every guide and the audit ran the core that had lost.

| option | |
| --- | --- |
| keep both, and change the default | each attacker, checker rule and test keeps two branches, and operators keep building libp2p |
| delete the links too | `flat` and `subnets` are gossipsub, which needs them |
| **the first grid to [`experiments/`](../experiments/first-grid/README.md), the links to [`lab/baselines`](../lab/baselines/links.md)** | chosen |

Of libp2p the product keeps only `libp2p-identity` and `multiaddr`, for the way that a roster writes keys and addresses. A [test](../lab/sealcast/tests/layout/crates.rs) holds it to that.

An old network file could have been read as it stood, with `tcp` meaning the same port for UDP. Its node would then have started behind a firewall that is open only
for TCP, and heard nobody. So it is refused, with what to change; and so is each setting that no longer does anything.

The simulator lost its model of TCP, since it never ran `flat` or `subnets`; naive merging now runs on datagrams. `flat` asked for votes with the first grid's `Ask`, which
named a value. It now sends a `Want`, which is answered under each value that holds one of its seats. That differs only where a validator has equivocated.

**Wrong guesses.** We expected only the tests of delivery to differ. But the tests of harvesting and of rivals start "the default core", so they had never met `column`, and
two of them failed on it. The audit had not met it either, and its first run found late votes that did not spread. Five planted bugs went uncaught: they lay in a tally
that we took for shared, and that only the first grid and the yardsticks used. It is in `lab/baselines` now.

## What became of each test

The first grid last ran at `96033d9`, the tag `first-grid`. `git diff first-grid -- PATH` shows each change.

### Carried over with no change to the test

These ran the default core, which was the first grid.

| where | what |
| --- | --- |
| `crates/operator/tests/it`, `interop/` | all that is not named below. Addresses are written with `udp` |
| `lab/sealcast/tests/it` | every devnet: the same scenarios, seeds and limits |
| `lab/sim` | all that is not named below |
| `lab/adversary/src/tests.rs` | the cases for the grid, but for the censor's |
| `lab/plant/bugs/1` to `4` | the same bugs, scenarios and prices, but for `trusts-its-disk`. Five are now in `5-core.toml` |
| `lab/baselines/src/links`, `tests/tally.rs` | The tests of the links and of the first grid's tally moved with them. The core counts in `column/pool.rs`, which `tally.rs` does not test |

### Carried over with a change

| test | change |
| --- | --- |
| `sim`: `networks_of_every_shape…`, `three_hundred_random_networks…`, `seeds_that_ever_failed…`, `memory_is_flat…`, `batches_overlap_in_the_first_slot_only…`, all of `variant_tests` | the shipped signer, for a model of it. Seeds, scenarios, prices and limits are the same |
| `sim`: `a_patient_stranger_brings_in_no_unsealed_bundle` | as before, and it also demands that the bundle was pushed |
| `sim`: `the_second_core_keeps_its_quota…`, `no_variant…_of_the_second_core` | now the same as the four others in `variant_tests`, and deleted |
| `sim`: `datagrams_that_are_lost_stay_lost` | It showed loss by the first grid's coverage falling under 90% at 50% loss, as that core never sent again. Now 45% to 55% of the frames must arrive, and over 99% with no loss. Safety in both and full coverage with no loss are demanded as before |
| `sim`: `the_prices_of_shared_machines…` | starts from `quiet` with those four prices at 0, as they were in `first-round` |
| `sim`: `harvest_tests` | answers probes for pings. A cell to the column counts as a forward too |
| `sim`: `rival_tests` | an empty frame for a pong. The bench gives the core a second turn if it asks to be woken at once, as `Strategy` says that a driver must |
| `protocol`: `value_names` | starts `Column` |
| `protocol`: `wire::tests` | four items are gone. The pinned bytes of runs and bitmaps are those of an `Offer`, for an `Ask` |
| `adversary`: `a_censors_valid_sum…`, `a_subtle_censors_valid_sum…` | That censor now attacks only gossip, so they run under `subnets` with the same assertions. The grid's censor has its own in `column/tests.rs` |
| `baselines`: `an_answer_is_not_repeated_on_one_connection` | asks with a `Want` |
| `node`: `names_paths_addresses…` | changes the address, and no longer to `tcp`, which is refused |
| `operator`: `junk_on_the_peers_port_does_no_harm` | sends the same junk by UDP, and also waits until it is counted |
| `operator`: `validators_and_nodes_join_leave_and_move…` | listens at the moved node's new address by UDP |
| `operator`: `votes_that_reach_nobody…` | had a twin for `column`, which began a second later, and is deleted |
| `operator`: the `siege` benchmark | its strangers come by datagrams |
| `check`: `Story::healthy` | rows get their cells as answers, and not pushed |
| `check`, `counting`: `the_identity_point_on_the_wire…`, `connecting_again_renews_no_quota_of_merges`, `one_merge_too_many…`, `a_held_signature…`, `a_merge_that_straddles…`; `delivery`: `a_vote_that_came_only_inside_a_hostile_merge…`; `forwarding`: `a_forward_that_adds_no_validator…`, `a_finer_cut…` | the same violation, between two mergers, since no other push is allowed |
| `check`, `counting`: `an_unasked_merge_is_taken_only…` | a merger's push to its own row passed, and is now caught |
| `check`, `forwarding`: the five on answers and requests, `checking_a_message_with_nothing_unseen…`; `taps`: `an_answer_that_is_sent_more_often…` | the same, between two nodes that the story has not made ask each other. Keeping a merge that was not asked for also breaks `no_idle_check` now |
| `check`, `forwarding`: `sending_the_same_message…`, `more_forwards_than_seats…` | a merger forwards once in the story, not twice: so the most is 1, and one more forward is needed to pass the bound |
| `check`, `forwarding`: `accepting_a_message_with_nothing_unseen…` | checks it as evidence first, so that only one clause breaks |
| `interop`: tests that chose `column` in their network file | no longer need to |
| fuzz: `cores`, `link` | `cores` plays `Column`, with its items. `link` is now `port`, by UDP |
| `audit/` | Its peers use datagrams. Only mergers are pushed to, so the two clauses on pushes hear two mergers for a slot each, where they heard all twelve nodes throughout: **that is less.** A pushed merge must now be a cell. An answer may come once for each request that it fits, as the promise has it for datagrams. No vote is excused for want of an open link |

### Of only what has left

| test | what it tested |
| --- | --- |
| `grid/strain.rs`, three tests | the first grid's lag |
| `sim`: `tcp_has_prices_of_its_own…` | the model of TCP |
| `check`: `a_builder_follows_one_row…` | which row might push to a builder. None may now, which `only_a_merger_takes_a_merge_unasked…` shows |
| the 14 bugs of `lab/plant/bugs/5-grid.toml`; `identity-signature`, `counted-twice`, `one-tally-for-all-values`, `accepts-duplicates`, `seen-for-each-value` | They were anchored in the first grid's files, or in its tally. The rules that they break still hold, so all are planted anew in `5-core.toml` |

## The review

Someone who made none of these changes read each against `96033d9`. What is not named here is at least as strict as it was.

| what | verdict |
| --- | --- |
| the simulator's prices | **Timing had changed**: the fault tests and planted trials had moved to `quiet`, which changes with each measurement. They have `first-round` again, and the shapes, random networks and variants run with both. Seeds 534, 3191 and 4920 then failed with `first-round` alone (simulated). The model signer may go: its own file said so, once a core passed with the shipped one |
| 19 planted bugs | **Lost.** Planted anew. A run catches 17 by their old clauses in their old scenarios (one run each), `never-asks` only twice. Two only a test catches |
| `a_patient_stranger…` | The core no longer asks a stranger for what it claims, so the test has its first demand back. A stranger is still asked to split a batch, and **nothing tried a merge in answer to that**. [A test](../lab/sim/src/rival_tests/merges.rs) does now |
| `connecting_again_renews_no_quota` | **It passes with its bug in**, since a simulated victim is never told of a new link. A test beside the last one tells it |
| `trusts-its-disk` | Its new scenario shows a second value, but the old one was left without it. `trusts-its-disk-in-a-node` is the same bug in `restarts`, caught by `barred` |
| `however_keys_move…` | The same seeds, draws and assertions. Its new retry took any error, and now takes only `NotCaughtUp` |
| `a_forgotten_vote_is_not_surrounded` | as strict: the same vote is refused, and the test pins the floor too |
| the checker's `votes_when_asked`, `late_accepted`, and its two readings after a slot | Each excuses a new case: a second signer that starts later, a refusal that promise 4 demands, or a clock that is set back. No promise asks for more there, and a test shows that the nearest true violation is still caught |
| the audit's two clauses on pushes | **Looser, and not mended**: they hear two mergers for a slot each, as the core pushes nothing to a follower. The checker judges every node's pushes, but it is not independent |
| the pool with real signatures | `tally.rs` left with the first grid. The pool's own property test has stand-in signatures and one value; with real ones only the devnets try it |
