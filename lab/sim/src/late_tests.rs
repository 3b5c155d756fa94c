//! Slots whose block is late, so that many votes come after one-third slot.

use scenario::Scenario;

use super::Options;
use super::tests::{changed, trials};

const LATE: &str = include_str!("../../../scenarios/box-160-late.toml");
const SMALL: [&str; 3] = ["operators.nodes=32", "chain.validators=5120", "operators.sizes.max=1000"];
const HOMES: [&str; 2] = ["chain.homes=index", "chain.homes=operator"];
const MOMENTS: [&str; 3] =
    ["votes.release_ms=[1600, 1650]", "votes.release_ms=[2400, 2450]", "votes.release_ms=[1400, 2200]"];
const HALF_ON_TIME: [&str; 2] =
    ["votes.release_ms=[400, 1280]", "votes.late={ share = 0.5, release_ms = [2000, 2400] }"];

/// Two slots of that scenario, with these changes.
fn case(changes: Vec<&str>) -> Scenario {
    Scenario {
        name: changes.join(" "),
        ..changed(LATE, &[&["slots=1", "warmup_slots=1"], &changes[..]].concat())
    }
}

pub(crate) fn small_cases() -> [Scenario; 3] {
    MOMENTS.map(|moment| case([&SMALL[..], &[moment]].concat()))
}

/// No clause may break, not even one of the known issues.
fn assert_none_is_lost(cases: impl IntoIterator<Item = Vec<&'static str>>) {
    for trial in trials(cases.into_iter().map(case), &Options::default()) {
        assert!(trial.passed_but_for(&[]), "{trial}");
    }
}

/// Each kind of late votes with each kind of homes, on so many cores.
fn all_moments(cores: &'static str) -> impl Iterator<Item = Vec<&'static str>> {
    let votes = MOMENTS.iter().map(|moment| vec![*moment]).chain([HALF_ON_TIME.into()]);
    votes.flat_map(move |votes| HOMES.map(|homes| [&votes[..], &[homes, cores]].concat()))
}

#[test]
fn a_small_network_loses_no_vote_of_a_late_block() {
    for trial in trials(small_cases(), &Options::default()) {
        assert!(trial.passed_but_for(&[]), "{trial}");
    }
}

#[test]
#[ignore = "long"]
fn nor_do_160_nodes_on_a_fifth_of_a_core() {
    assert_none_is_lost(HOMES.map(|homes| vec![homes]));
}

#[test]
#[ignore = "long"]
fn on_half_a_core_they_lose_none_whenever_the_votes_come() {
    assert_none_is_lost(all_moments("operators.cores=0.5"));
}

/// Of 10,000 nodes and committees. Without the rules for late blocks, most of these cases lose hundreds or thousands.
#[test]
#[ignore = "long"]
fn on_a_fifth_they_lose_none_whenever_the_votes_come() {
    assert_none_is_lost(all_moments("operators.cores=0.2"));
}

/// A wave that leaves at the deadline or later takes these nodes nearly all the time that is left.
#[test]
#[ignore = "long"]
fn on_a_fifth_they_lose_none_of_the_last_waves() {
    assert_none_is_lost([MOMENTS[1], MOMENTS[2], "votes.release_ms=[2930, 2990]"].map(|it| vec![it]));
}
