//! More [known issues](super::known_issues), with no attacker. Most also show that it takes its cause to miss.

use check::Clause::{self, Delivered, LateDelivered, LateSpread};
use scenario::Scenario;

use super::suites::Trial;
use super::tests::{changed, trials};
use super::{Costs, Machines, Options, counts};

fn misses(options: &Options, case: &str, changes: &[&str]) -> bool {
    breaks(Delivered, &[], options, case, changes)
}

/// Whether the case breaks it with these keys changed. If anything else is wrong that does not `follow` from the same cause,
/// it fails with other words than a test expects.
fn breaks(clause: Clause, follow: &[Clause], options: &Options, case: &str, changes: &[&str]) -> bool {
    let trial = Trial::run(changed(case, changes), options);
    println!("{changes:?}: {trial}");
    let allowed = [&Clause::KNOWN_ISSUES[..], &[Delivered, LateSpread], follow].concat();
    assert!(trial.passed_but_for(&allowed), "this is not the known issue");
    counts::note(&trial);
    trial.broken().contains(&clause)
}

const STALLED: &str = include_str!("../cases/880-stalled-machines.toml");
/// What breaks if a machine starves its signer, as in bug 510.
const STARVED: [Clause; 2] = [Clause::VotesWhenAsked, Clause::LateAccepted];

/// Machines of which some lose this share of their time.
fn losing(stolen: f64) -> Options {
    Options {
        machines: Some(Machines { count: 4, cores: 8.0 }),
        costs: Costs { stolen, ..Costs::named("busy-cluster").unwrap() },
        ..Options::default()
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_880_machines_that_lose_half_their_time_miss_nothing() {
    for seed in (1..=20).map(|it| format!("seed={it}")) {
        // The next test judges their signers. Without stalls, none of that may break.
        let misses_by_stalls = breaks(Delivered, &STARVED, &losing(0.5), STALLED, &[&seed])
            && !misses(&losing(0.0), STALLED, &[&seed]);
        assert!(!misses_by_stalls, "`delivered` is broken");
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "votes are lost at their source")]
fn known_issue_510_machines_that_lose_half_their_time_lose_no_vote_at_its_source() {
    let all = trials((1..=4).map(|seed| Scenario { seed, ..changed(STALLED, &[]) }), &losing(0.5));
    all.iter().for_each(counts::note);
    let is_starved = |trial: &Trial| STARVED.iter().any(|it| trial.broken().contains(it));
    assert!(!all.iter().any(is_starved), "votes are lost at their source");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_880_a_lost_frame_is_repaired_in_a_slot_of_two_seconds() {
    let (options, case) = (Options::default(), include_str!("../../scorecard/cases/day-2s.toml"));
    for seed in (1..=20).map(|it| format!("seed={it}")) {
        let with =
            |loss| misses(&options, case, &["operators.nodes=160", "chain.validators=25600", &seed, loss]);
        let misses_by_loss = with("network.loss=0.01") && !with("network.loss=0");
        assert!(!misses_by_loss, "`delivered` is broken");
    }
}

#[test]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_800_many_builders_behind_one_get_the_votes() {
    let (options, case) = (Options::default(), include_str!("../cases/800-many-behind-a-builder.toml"));
    assert!(!misses(&options, case, &["fault.0.nodes.ids=[33]"]));
    assert!(!misses(&options, case, &[]), "`delivered` is broken");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_802_votes_cross_builders_as_a_large_roster_splits() {
    let (options, case) =
        (Options::default(), include_str!("../cases/802-only-builders-bridge-a-large-roster.toml"));
    assert!(!misses(&options, case, &["operators.nodes=128"]));
    assert!(!misses(&options, case, &[]), "`delivered` is broken");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "`late_delivered` is broken")]
fn known_issue_722_late_votes_cross_the_bridges_of_a_large_roster() {
    let (options, case) = (Options::default(), include_str!("../../scorecard/cases/bridges.toml"));
    for seed in (1..=5).map(|it| format!("seed={it}")) {
        let changes = ["operators.nodes=200", "chain.validators=32000", &seed];
        assert!(!breaks(LateDelivered, &[], &options, case, &changes), "`late_delivered` is broken");
    }
}
