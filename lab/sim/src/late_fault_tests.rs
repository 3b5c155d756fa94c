//! Faults and clocks that meet late votes, or come after the first totals. No clause should break in any of them.

use scenario::Scenario;

use super::Options;
use super::tests::trials;

macro_rules! case {
    ($name:literal) => {
        Scenario::parse(include_str!(concat!("../cases/", $name, ".toml"))).unwrap()
    };
}

fn assert_nothing_breaks(case: Scenario, seeds: impl IntoIterator<Item = u64>) {
    for trial in trials(seeds.into_iter().map(|seed| Scenario { seed, ..case.clone() }), &Options::default())
    {
        assert!(trial.passed_but_for(&[]), "{trial}");
    }
}

#[test]
fn a_witness_that_has_caught_up_with_a_total_pushes_only_one_rows_votes() {
    assert_nothing_breaks(case!("1310-witness-restarts"), 1..=3);
}

#[test]
#[should_panic(expected = "BROKEN [LateDelivered]")]
fn known_issue_1311_followers_get_late_totals_from_mergers_that_have_restarted() {
    assert_nothing_breaks(case!("1311-mergers-restart"), 1..=8);
}

#[test]
fn a_late_vote_outlives_both_mergers_that_acknowledged_it() {
    assert_nothing_breaks(case!("1312-acked-then-dead"), [1]);
}

#[test]
#[should_panic(expected = "BROKEN [LateDelivered]")]
fn known_issue_1312_so_does_one_that_waits_with_them_for_the_deadline() {
    assert_nothing_breaks(case!("1312-acked-before-the-deadline"), [1]);
}

#[test]
#[should_panic(expected = "BROKEN [LateDelivered]")]
fn known_issue_1322_a_late_vote_spreads_when_a_lone_rows_mergers_fail() {
    assert_nothing_breaks(case!("1322-one-row-loses-its-mergers"), [48]);
}

#[test]
fn many_singles_turn_from_dead_mergers_as_soon_as_one_would() {
    assert_nothing_breaks(case!("1313-many-singles"), [1]);
}

#[test]
#[ignore = "long"]
fn a_region_whose_clocks_are_ahead_loses_no_late_vote() {
    assert_nothing_breaks(case!("1315-fast-region"), [1]);
}

#[test]
#[ignore = "long"]
fn a_long_slot_has_room_for_all_its_totals() {
    assert_nothing_breaks(case!("1319-long-slot"), 1..=3);
}
