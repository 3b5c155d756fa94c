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
| `lab/plant/bugs/1` to `4` | but for five, the same bugs and scenarios. Simulated trials have the `quiet` prices, where they had `first-round` |
| `lab/baselines/src/links`, `tests/tally.rs` | The tests of the links and of the first grid's tally moved with them. The core counts in `column/pool.rs`, which `tally.rs` does not test |

### Carried over with a change

| test | change |
| --- | --- |
| `sim`: `networks_of_every_shape…`, `three_hundred_random_networks…`, `seeds_that_ever_failed…`, `memory_is_flat…`, `batches_overlap_in_the_first_slot_only…`, all of `variant_tests` | the shipped signer and `quiet` prices, for a model signer and `first-round` prices. Seeds, scenarios and limits are the same |
| `sim`: `a_patient_stranger_brings_in_no_unsealed_bundle` | It demanded that a stranger is never asked for anything. The core does ask one for its own originals, so it now demands that the bundle really came as an answer, and that the run passes, `merge_from_roster` included. That is what its twin for `column` demanded |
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
| the 14 bugs of `lab/plant/bugs/5-grid.toml`; `identity-signature`, `counted-twice`, `one-tally-for-all-values`, `accepts-duplicates`, `seen-for-each-value` | They were anchored in the first grid's files, or in its tally. The rules that they break still hold, so each must be planted in the core anew |
