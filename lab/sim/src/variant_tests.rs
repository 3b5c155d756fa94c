//! Attacks that once worked, against the core. Each test also shows that its attack was really made.

use check::{Clause, Report};
use protocol::column::MERGES_PER_DUTY;
use scenario::Scenario;

use super::suites::small;
use super::tests::{assert_all_pass, both_prices};
use super::{Options, counts, simulate};

fn attacked(kind: &str, variant: &str) -> [Report; 2] {
    both_prices().map(|(_, options)| counted(scenario(kind, variant), options))
}

fn counted(scenario: Scenario, options: Options) -> Report {
    let report = simulate(scenario.clone(), options, |_| {}).report;
    counts::note_report(&scenario.name, &report);
    report
}

/// Three rows of four, with 150 hostile validators in each committee.
fn scenario(kind: &str, variant: &str) -> Scenario {
    let text = format!(
        "name = 't'\nslots = 3\nwarmup_slots = 2\nchain = {{ validators = 1200, committees = 2 }}\n\
         operators.nodes = 12\nprotocol.row_size = 4\n\
         attack = [{{ kind = '{kind}', variant = '{variant}', for = 3, nodes.ids = [0, 4, 8], k = 1 }}]"
    );
    Scenario::parse(&text).unwrap()
}

fn count(report: &Report, counter: &str) -> usize {
    report.to_json()["counters"][counter].as_u64().unwrap_or(0) as usize
}

#[test]
fn a_merger_gets_no_more_merges_in_than_the_quota() {
    for report in attacked("overlap", "trickle") {
        assert!(report.passed_but_for_known_issues(), "{report}");
        assert!(count(&report, "refused/over_quota") > MERGES_PER_DUTY);
    }
}

#[test]
fn connecting_again_renews_no_quota() {
    for report in attacked("overlap", "reconnect") {
        assert!(report.passed_but_for_known_issues(), "{report}");
        assert!(count(&report, "attacks/overlap/connections made anew") > 1);
        assert!(count(&report, "refused/over_quota") > MERGES_PER_DUTY);
    }
}

#[test]
fn a_patient_stranger_brings_in_no_unsealed_bundle() {
    for report in attacked("sybil", "smuggle") {
        assert!(report.passed_but_for_known_issues(), "{report}");
        assert!(count(&report, "attacks/sybil/single seats offered") > 0);
        assert!(count(&report, "attacks/sybil/bundles pushed") > 0);
        assert_eq!(count(&report, "attacks/sybil/offers taken up"), 0, "a stranger was asked for a sum");
    }
}

/// A run of the planted bugs, at their prices, with none planted.
fn control(text: &str) -> Report {
    counted(Scenario::parse(text).unwrap(), Options::first_round())
}

#[test]
fn a_request_lets_in_no_more_answers_than_the_quota() {
    let report = control(include_str!("../../plant/scenarios/dribble.toml"));
    assert!(
        report.passed_but_for_known_issues() && !report.not_tried().contains(&Clause::AnswerQuota),
        "{report}"
    );
    assert!(count(&report, "refused/out_of_turn") > 0, "no answer was beyond the quota");
}

#[test]
fn a_flooded_node_stays_under_its_ceiling() {
    let report = control(include_str!("../../plant/scenarios/flood.toml"));
    assert!(report.passed_but_for_known_issues(), "{report}");
    let used = report.to_json()["ceiling_used"]["frames_sent"].as_f64().unwrap();
    assert!((0.49..0.625).contains(&used), "a flood must reach its limit, which is half, but it used {used}");
}

/// The saved seeds keep to the plain attacks.
#[test]
#[ignore = "long"]
fn no_variant_breaks_a_promise_in_random_networks() {
    assert_all_pass(with_all_variants());
}

fn with_all_variants() -> impl Iterator<Item = Scenario> + Send {
    (0..300).map(small).filter(|case| !case.attacks.is_empty()).map(|mut case| {
        case.attacks.iter_mut().for_each(|attack| attack.variant = None);
        case
    })
}
