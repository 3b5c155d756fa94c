//! Slots whose block is late, so that many votes come after one-third slot.

use check::Clause;
use scenario::{Overrides, Scenario};

use super::Options;
use super::suites::Trial;
use super::tests::trials;

const LATE: &str = include_str!("../../../scenarios/box-160-late.toml");
const SMALL: [&str; 3] = ["operators.nodes=32", "chain.validators=5120", "operators.sizes.max=1000"];
const HOMES: [&str; 2] = ["chain.homes=index", "chain.homes=operator"];
const MOMENTS: [&str; 3] =
    ["votes.release_ms=[1600, 1650]", "votes.release_ms=[2400, 2450]", "votes.release_ms=[1400, 2200]"];
const HALF_ON_TIME: [&str; 2] =
    ["votes.release_ms=[400, 1280]", "votes.late={ share = 0.5, release_ms = [2000, 2400] }"];

/// Two slots of that scenario for each list of changes.
fn play(cases: impl IntoIterator<Item = Vec<&'static str>>) -> Vec<Trial> {
    let case = |changes: Vec<&str>| {
        let set = ["slots=1", "warmup_slots=1"].iter().chain(&changes).map(ToString::to_string).collect();
        let case = Scenario::parse(LATE).unwrap().with(&Overrides { set, ..Overrides::default() }).unwrap();
        Scenario { name: changes.join(" "), ..case }
    };
    trials(cases.into_iter().map(case), &Options::default())
}

/// No clause may break, not even one of the known issues.
fn assert_none_is_lost(cases: impl IntoIterator<Item = Vec<&'static str>>) {
    for trial in play(cases) {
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
    assert_none_is_lost(MOMENTS.map(|moment| [&SMALL[..], &[moment]].concat()));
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
fn on_a_fifth_they_lose_few_and_break_nothing_else() {
    for trial in play(all_moments("operators.cores=0.2")) {
        let lost = trial.figure("clauses.late_delivered.broken").unwrap();
        assert!(trial.passed_but_for(&[Clause::LateDelivered]) && lost <= 20.0, "{lost} lost: {trial}");
    }
}

/// A wave that leaves at the deadline or later takes these nodes nearly all the time that is left.
#[test]
#[ignore = "long"]
fn on_a_fifth_they_lose_none_of_the_last_waves() {
    assert_none_is_lost([MOMENTS[1], MOMENTS[2], "votes.release_ms=[2930, 2990]"].map(|it| vec![it]));
}
