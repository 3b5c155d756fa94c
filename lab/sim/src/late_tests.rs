//! Slots whose block is late, so that many votes come after one-third slot.

use scenario::{Overrides, Scenario};

use super::Options;
use super::tests::trials;

const LATE: &str = include_str!("../../../scenarios/box-160-late.toml");
const SMALL: [&str; 3] = ["operators.nodes=32", "chain.validators=5120", "operators.sizes.max=1000"];
const HOMES: [&str; 2] = ["chain.homes=index", "chain.homes=operator"];
const MOMENTS: [&str; 3] =
    ["votes.release_ms=[1600, 1650]", "votes.release_ms=[2400, 2450]", "votes.release_ms=[1400, 2200]"];
const HALF_ON_TIME: [&str; 2] =
    ["votes.release_ms=[400, 1280]", "votes.late={ share = 0.5, release_ms = [2000, 2400] }"];

/// Two slots of that scenario for each list of changes. No clause may break, not even one of the known issues.
fn assert_none_is_lost(cases: impl IntoIterator<Item = Vec<&'static str>>) {
    let case = |changes: Vec<&str>| {
        let set = ["slots=1", "warmup_slots=1"].iter().chain(&changes).map(ToString::to_string).collect();
        let case = Scenario::parse(LATE).unwrap().with(&Overrides { set, ..Overrides::default() }).unwrap();
        Scenario { name: changes.join(" "), ..case }
    };
    for trial in trials(cases.into_iter().map(case), &Options::default()) {
        assert!(trial.passed_but_for(&[]), "{trial}");
    }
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
    let votes = MOMENTS.iter().map(|moment| vec![*moment]).chain([HALF_ON_TIME.into()]);
    let cases =
        votes.flat_map(|votes| HOMES.map(|homes| [&votes[..], &[homes, "operators.cores=0.5"]].concat()));
    assert_none_is_lost(cases);
}

/// A wave that leaves at the deadline or later takes these nodes nearly all the time that is left.
#[test]
#[ignore = "long"]
#[should_panic(expected = "LateDelivered")]
fn known_issue_55_nor_do_they_on_a_fifth() {
    assert_none_is_lost([MOMENTS[1], MOMENTS[2], "votes.release_ms=[2930, 2990]"].map(|it| vec![it]));
}
