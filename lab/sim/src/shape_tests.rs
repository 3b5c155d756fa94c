//! Shapes that miss now and then, held to the [saved count](super::counts) of all their seeds together.
//!
//! A core can be fitted to a saved seed, so that its pass shows little. It cannot be fitted to twenty.

use scenario::Scenario;

use super::suites::small;
use super::tests::{assert_only_misses, changed, trials};
use super::{Costs, Machines, Options};

fn assert_no_worse_on_twenty_seeds(shapes: impl IntoIterator<Item = Scenario>) {
    let seeded = |shape: Scenario| (101..=120).map(move |seed| Scenario { seed, ..shape.clone() });
    trials(shapes.into_iter().flat_map(seeded), &Options::default()).iter().for_each(assert_only_misses);
}

/// `no_vote_is_lost_for_good_behind_two_bridges_in_a_row` counts the near ones, on sixty seeds.
#[test]
#[ignore = "long"]
fn two_far_bridges_miss_no_more_than_they_did() {
    assert_no_worse_on_twenty_seeds([changed(include_str!("../cases/49-two-far-bridges.toml"), &[])]);
}

#[test]
#[ignore = "long"]
fn a_small_networks_late_block_loses_no_more_than_it_did() {
    assert_no_worse_on_twenty_seeds(super::late_tests::small_cases());
}

#[test]
#[ignore = "long"]
fn the_shapes_of_seeds_156_and_534_miss_no_more_than_they_did() {
    assert_no_worse_on_twenty_seeds(
        [156, 534].map(|it| Scenario { name: format!("shape of {it}"), ..small(it) }),
    );
}

/// Half of all votes are late, and a row's mergers die just before they come, or after their acks.
#[test]
fn a_late_burst_outlives_both_mergers_of_a_row() {
    let sizes = [
        ["operators.nodes=192", "fault.0.nodes.ids=[9, 21]"],
        ["operators.nodes=64", "fault.0.nodes.ids=[1, 5]"],
    ];
    let cases = sizes.into_iter().flat_map(|size| {
        ["fault.0.at=0.73", "fault.0.at=0.78"].map(|at| {
            let changes = [&size[..], &[at, "votes.late.share=0.5"]].concat();
            Scenario {
                name: format!("{} {at}", size[0]),
                ..changed(include_str!("../cases/1312-acked-then-dead.toml"), &changes)
            }
        })
    });
    trials(cases, &Options::default()).iter().for_each(|trial| assert!(trial.passed(), "{trial}"));
}

/// The scorecard's rows that have got worse in a release, with a fifth of their nodes.
/// `known_issue_722_` plays `bridges/ample`, and `known_issue_59_a_realistic_day_` begins `day-attacks/ample`.
#[test]
#[ignore = "long"]
fn the_scorecards_weak_rows_are_no_worse_in_a_small_network() {
    let (ample, machines) = (Options::default(), Some(Machines { count: 4, cores: 8.0 }));
    let short = |factor| Options {
        machines,
        costs: Costs::named("crowded").unwrap().times(factor),
        ..Options::default()
    };
    for (row, text, options) in [
        ("heal/short", include_str!("../../scorecard/cases/heal.toml"), short(1.0)),
        ("fifth-crash/short", include_str!("../../scorecard/cases/fifth-crash.toml"), short(1.0)),
        ("tidy/headroom", include_str!("../../scorecard/cases/tidy.toml"), short(1.3)),
        ("censor/ample", include_str!("../../scorecard/cases/censor.toml"), ample.clone()),
        ("day-2s/ample", include_str!("../../scorecard/cases/day-2s.toml"), ample),
    ] {
        let case = Scenario {
            name: row.into(),
            ..changed(text, &["operators.nodes=160", "chain.validators=25600"])
        };
        trials((1..=2).map(|seed| Scenario { seed, ..case.clone() }), &options)
            .iter()
            .for_each(assert_only_misses);
    }
}
