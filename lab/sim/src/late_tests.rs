//! Slots whose block is late, so that many votes come after one-third slot.

use scenario::{Overrides, Scenario};

use super::Options;
use super::tests::trials;

const LATE: &str = include_str!("../../../scenarios/box-160-late.toml");
const SMALL: [&str; 3] = ["operators.nodes=32", "chain.validators=5120", "operators.sizes.max=1000"];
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
fn nor_do_160_nodes_with_either_kind_of_homes() {
    let votes = MOMENTS.iter().map(|moment| vec![*moment]).chain([HALF_ON_TIME.into()]);
    let homes = ["chain.homes=index", "chain.homes=operator"];
    assert_none_is_lost(votes.flat_map(|votes| homes.map(|homes| [&votes[..], &[homes]].concat())));
}

/// With a fifth of a core, a burst takes these nodes nearly the second that is left.
#[test]
#[ignore = "long"]
#[should_panic(expected = "LateDelivered")]
fn known_issue_55_slow_nodes_count_a_burst_that_comes_just_before_three_quarters_slot() {
    assert_none_is_lost([vec!["votes.release_ms=[2930, 2990]"]]);
}
