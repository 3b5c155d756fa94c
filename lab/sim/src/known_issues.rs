//! The open bugs that the simulator shows, each as a test of what should hold. `docs/known-issues.md` lists them.
//!
//! Each is expected to fail, and only by the clause that it names. If one "did not panic", all its cases keep that
//! clause now, as its output shows. Then see with fresh seeds whether the bug is mended or has only moved. If it is
//! mended, take the `should_panic` off, move the test to `tests`, and strike the issue from that page.
//! It also fails if its cases break a clause far more often than [they did](super::counts).

use check::Clause::{self, Delivered, DeliveredFromAttackers, LateDelivered, LateSpread};
use scenario::Scenario;

use super::suites::{Trial, run_all, small};
use super::tests::{FULL_SIZE, both_prices, trials};
use super::{Machines, Options, counts};

/// A scenario, by its path from `lab/sim/cases`.
macro_rules! case {
    ($path:literal) => {
        Scenario::parse(include_str!(concat!("../cases/", $path, ".toml"))).unwrap()
    };
}

fn assert_keeps(clause: Clause, cases: impl IntoIterator<Item = Scenario>) {
    assert!(!any_breaks(&Options::default(), clause, cases), "`{clause}` is broken");
}

/// Whether any case breaks the clause. If anything else is wrong, it fails with other words than a test expects.
fn any_breaks(options: &Options, clause: Clause, cases: impl IntoIterator<Item = Scenario>) -> bool {
    // Whatever is late for the deadline may be late for the slot's end too.
    let follows = (clause == Delivered).then_some(LateSpread);
    let allowed = Vec::from_iter(Clause::KNOWN_ISSUES.into_iter().chain([clause]).chain(follows));
    let mut is_broken = false;
    for trial in trials(cases, options) {
        let breaks = trial.broken().contains(&clause);
        println!(
            "seed {} {} {clause}: {trial}",
            trial.scenario.seed,
            if breaks { "breaks" } else { "KEEPS" }
        );
        assert!(trial.passed_but_for(&allowed), "this is not the known issue: {trial}");
        counts::note(&trial);
        is_broken |= breaks;
    }
    is_broken
}

#[test]
fn votes_cross_a_bridge() {
    assert_keeps(Delivered, [case!("49-bridge")]);
}

#[test]
fn late_votes_cross_a_bridge() {
    assert_keeps(LateDelivered, [case!("49-bridge-late")]);
}

#[test]
fn votes_cross_a_bridge_that_was_one_for_another_split_a_slot_before() {
    assert_keeps(Delivered, (1..=4).map(|seed| Scenario { seed, ..case!("49-one-cut-after-another") }));
}

#[test]
fn votes_cross_a_bridge_in_a_large_network() {
    let mut case = case!("49-bridge");
    case.protocol.insert("row_size".into(), 4.into());
    assert_keeps(Delivered, [case]);
}

/// The seeds that missed while a go-between gave the next only its first-hand votes.
#[test]
fn votes_cross_two_bridges_in_a_row() {
    assert_keeps(Delivered, [1, 3, 5, 6, 7, 1026].map(|seed| Scenario { seed, ..case!("49-two-bridges") }));
    assert_keeps(Delivered, [case!("49-two-far-bridges")]);
}

/// In the split's first slot some of these still get a vote late.
#[test]
#[ignore = "long"]
fn no_vote_is_lost_for_good_behind_two_bridges_in_a_row() {
    let cases = (1..=60).map(|seed| Scenario { seed, ..case!("49-two-bridges") });
    run_all(
        cases,
        |case| Trial::run(case, &Options::default()),
        |trial| {
            let report = trial.result.as_ref().unwrap().to_json();
            let slots = report["by_slot"].as_array().unwrap();
            let lost: u64 = slots.iter().filter_map(|slot| slot["misses"]["lost"].as_u64()).sum();
            assert_eq!(lost, 0, "seed {}: {trial}", trial.scenario.seed);
            counts::note(&trial);
        },
    );
}

#[test]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_49_votes_cross_two_bridges_in_a_row() {
    assert_keeps(Delivered, [Scenario { seed: 43, ..case!("49-two-bridges") }]);
}

/// No protocol can pass this.
#[test]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_49_votes_cross_a_line_of_nine() {
    assert_keeps(Delivered, [case!("49-line-of-nine")]);
}

#[test]
fn overlapping_batches_are_cut_by_whoever_can() {
    assert_keeps(Delivered, [case!("52-rival-batches-one-way"), small(142644)]);
}

#[test]
fn a_lost_mergers_cells_are_taken_apart() {
    assert_keeps(Delivered, [4001483, 4002570, 4003357].map(small));
}

#[test]
fn announced_batches_that_overlap_survive_a_split() {
    assert_keeps(Delivered, (1..=6).map(|seed| Scenario { seed, ..case!("52-shared-keys-split") }));
}

/// A saved seed, with batches that overlap. It breaks `late_delivered`.
#[test]
fn seed_149651_is_delivered() {
    assert_keeps(Delivered, [small(149651)]);
}

/// A saved seed. A node that nobody hears can count a cell only together with another sender's batch.
#[test]
#[ignore = "long"]
fn seed_6354_is_delivered() {
    for (_, options) in both_prices() {
        assert!(!any_breaks(&options, Delivered, [small(6354)]), "`delivered` is broken");
    }
}

/// Its shape on other seeds, of which about one in four fails.
#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_52_an_equivocators_batch_keeps_out_no_sum_beyond_a_one_way_cut() {
    assert_keeps(Delivered, (1..=24).map(|seed| Scenario { seed, ..small(6354) }));
}

#[test]
fn builders_that_are_cut_off_together_share_their_votes() {
    assert_keeps(Delivered, [case!("54-builders-cut-off")]);
    assert_keeps(Delivered, (1..=4).map(|seed| Scenario { seed, ..case!("54-many-builders-cut-off") }));
}

/// No protocol can pass this while a builder needs no setting.
#[test]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_54_a_builder_that_never_reached_the_roster_meets_another() {
    assert_keeps(Delivered, [case!("54-builder-starts-cut-off")]);
}

#[test]
fn votes_cross_a_builder() {
    assert_keeps(Delivered, [case!("54-builder-bridges")]);
}

#[test]
fn batches_that_overlap_cross_a_builder() {
    assert_keeps(Delivered, [case!("54-overlap-behind-a-builder")]);
}

#[test]
fn a_builder_behind_another_gets_the_votes() {
    assert_keeps(Delivered, [case!("54-builder-behind-a-builder")]);
}

#[test]
fn votes_cross_a_builder_between_the_sides_of_sixteen_rows() {
    assert_keeps(Delivered, (1..=3).map(|seed| Scenario { seed, ..case!("800-sixteen-rows") }));
}

#[test]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_800_a_lone_node_finds_a_builder_that_has_not_called_it() {
    let case = case!("800-lone-node-that-no-builder-calls");
    assert_keeps(Delivered, (10..=20).map(|seed| Scenario { seed, ..case.clone() }));
}

#[test]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_801_members_and_unnamed_builders_that_are_cut_off_share_their_votes() {
    assert_keeps(Delivered, [case!("801-members-cut-off")]);
}

#[test]
fn votes_cross_a_builder_against_a_one_way_cut() {
    assert_keeps(Delivered, (1..=3).map(|seed| Scenario { seed, ..case!("861-one-way-beside-a-builder") }));
}

#[test]
fn votes_cross_a_builder_to_a_few_nodes_that_hear_no_others() {
    assert_keeps(Delivered, [case!("861-few-deaf-nodes")]);
}

#[test]
fn a_merge_crosses_a_builder() {
    assert_keeps(Delivered, [case!("54-merge-behind-a-builder")]);
}

/// It has no crash and no attack, and its clocks are skewed for half of it. A miss there would fail this test.
#[test]
#[ignore = "long"]
#[should_panic(expected = "`late_delivered` is broken")]
fn known_issue_55_a_late_vote_is_at_every_node_by_the_end() {
    assert_keeps(
        LateDelivered,
        [4, 8].map(|seed| Scenario { seed, ..case!("../../../scenarios/box-128-thin") }),
    );
}

#[test]
fn late_votes_that_only_followers_were_sent_spread_beyond_a_one_way_cut() {
    assert_keeps(LateDelivered, [case!("55-one-way")]);
}

/// Bug 49 leaves about a hundred misses here. Detours through builders once added thousands.
#[test]
#[ignore = "long"]
fn builders_do_not_hold_up_the_go_betweens_of_a_large_roster() {
    let case = Scenario { seed: 81270102, ..case!("../../scorecard/cases/bridges") };
    let report = Trial::run(case, &Options::default()).result.unwrap();
    let misses = &report.to_json()["by_slot"][1]["misses"];
    assert!(misses["total"].as_u64().unwrap() < 1000, "{report}");
    counts::note_report("bridges", &report);
}

/// The roster's go-betweens would do.
#[test]
#[ignore = "long"]
fn a_builder_among_go_betweens_gets_its_totals_in_time() {
    assert_keeps(
        Delivered,
        [2, 3, 4].map(|seed| Scenario { seed, ..case!("347-builder-among-go-betweens") }),
    );
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "`late_delivered` is broken")]
fn known_issue_55_a_late_vote_is_at_every_node_of_a_random_network() {
    assert_keeps(LateDelivered, (0..100).chain([200115, 200572, 201083, 201662]).map(small));
}

#[test]
#[ignore = "long"]
fn a_full_network_delivers_as_a_tenth_is_cut_off() {
    let _turn = FULL_SIZE.lock();
    assert_keeps(Delivered, [case!("57-tenth-cut-off")]);
}

#[test]
#[ignore = "long"]
fn a_full_network_delivers_as_it_splits_in_half_on_a_realistic_day() {
    let _turn = FULL_SIZE.lock();
    assert_keeps(Delivered, [case!("57-half-split-on-a-day")]);
}

/// A member's first frame to a far node takes a round trip and a half.
#[test]
#[ignore = "long"]
fn the_votes_of_members_outlive_the_loss_of_their_column() {
    assert_keeps(Delivered, [case!("57-members-lose-a-column")]);
}

/// With half a core each, and on one machine of 32 cores.
#[test]
#[ignore = "long"]
fn a_tidy_day_of_128_nodes_is_delivered_under_attack() {
    let whole = case!("../../../scenarios/box-128-attacks");
    let start = Scenario { slots: 2, warmup_slots: 1, ..whole.clone() };
    let crowded = Options { machines: Some(Machines { count: 1, cores: 32.0 }), ..Options::default() };
    let broken =
        [any_breaks(&Options::default(), Delivered, [whole]), any_breaks(&crowded, Delivered, [start])];
    assert!(!broken.contains(&true), "`delivered` is broken");
}

/// Any change to the core moves some of these.
#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_59_small_networks_repair_in_time() {
    let seeds = [
        1115, 1212, 1593, 1777, 1801, 140434, 142839, 143026, 143029, 143847, 145467, 148949, 200840, 201085,
        201521, 201576,
    ];
    assert_keeps(Delivered, seeds.map(small));
}

#[test]
fn votes_that_are_late_only_by_most_clocks_are_delivered() {
    let cases = [case!("970-fast-majority"), case!("970-fast-majority-far-apart")];
    assert_keeps(Delivered, (1..=4).flat_map(|seed| cases.clone().map(|case| Scenario { seed, ..case })));
}

/// A saved seed, with skewed clocks.
#[test]
#[ignore = "long"]
fn thin_links_deliver_on_seed_9() {
    assert_keeps(Delivered, [Scenario { seed: 9, slots: 11, ..case!("../../../scenarios/box-128-thin") }]);
}

/// A fifth of the nodes censor a realistic day.
#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_59_a_realistic_day_is_delivered_under_attack() {
    let whole = case!("../../../scenarios/box-128-day-attacks");
    assert_keeps(Delivered, [Scenario { slots: 1, warmup_slots: 1, ..whole }]);
}

#[test]
#[ignore = "long"]
fn the_first_three_seeds_of_a_censoring_fifth_are_delivered() {
    assert_keeps(Delivered, [1, 2, 3].map(|seed| Scenario { seed, ..case!("60-censor") }));
}

/// With 250 nodes few seeds miss, so the scorecard's 800 are played too.
#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_60_a_censoring_fifth_causes_no_miss() {
    let few = [105, 112, 119, 120].map(|seed| Scenario { seed, ..case!("60-censor") });
    let many = Scenario { seed: 840200, ..case!("../../scorecard/cases/censor") };
    assert_keeps(Delivered, few.into_iter().chain([many]));
}

#[test]
#[should_panic(expected = "`delivered_from_attackers` is broken")]
fn known_issue_61_an_attackers_honest_validators_are_delivered() {
    assert_keeps(DeliveredFromAttackers, [case!("61-overlap")]);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered_from_attackers` is broken")]
fn known_issue_61_they_are_delivered_to_128_nodes_under_siege() {
    assert_keeps(DeliveredFromAttackers, [case!("../../../scenarios/box-128-siege")]);
}

/// Delivery collapses too, so only the signers are judged.
#[test]
#[should_panic(expected = "`votes_when_asked` is broken")]
fn known_issue_510_a_signer_that_is_short_of_cpu_votes_when_asked() {
    let (machines, costs) =
        (Some(Machines { count: 1, cores: 2.0 }), super::Costs::named("crowded").unwrap());
    let trial = Trial::run(case!("510-starved-signers"), &Options { machines, costs, ..Options::default() });
    counts::note(&trial);
    assert!(!trial.broken().contains(&Clause::VotesWhenAsked), "`votes_when_asked` is broken");
}
