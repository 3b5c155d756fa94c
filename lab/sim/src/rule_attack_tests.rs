//! Whole networks under the attacks on single rules, and under attackers who know all their followers.
//!
//! Open bugs let them cause some misses, which the [saved counts](super::counts) bound. Nothing else may break.

use check::Clause::Delivered;
use scenario::{Attack, AttackKind, Scenario};

use super::causes::Cause;
use super::suites::{Trial, small};
use super::tests::{assert_only_misses, changed, trials};
use super::{Machines, Options, simulate};

const RULES: &str = include_str!("../../../scenarios/rules-500.toml");

/// Four rows of sixteen columns, which is the fewest in which requests to follow stand.
fn network(changes: &[&str]) -> Scenario {
    let size =
        ["operators.nodes=128", "protocol.row_size=32", "chain.validators=8192", "chain.committees=16"];
    let attack = ["slots=2", "attack.0.for=2", "attack.0.knows_followers=true"];
    changed(RULES, &[&size[..], &attack, changes].concat())
}

/// How many things the attackers recorded whose names begin so.
fn deeds(trial: &Trial, name: &str) -> u64 {
    let (report, name) = (trial.result.as_ref().unwrap().to_json(), format!("attacks/{name}"));
    let counters = report["counters"].as_object().unwrap();
    counters.iter().filter(|(it, _)| it.starts_with(&name)).filter_map(|(_, count)| count.as_u64()).sum()
}

/// Plays each variant of it.
fn assert_withstands(kind: AttackKind, changes: &[&str]) {
    let cases = kind.variants().iter().map(|variant| {
        let mut case = Scenario { name: format!("{variant} {kind}"), ..network(changes) };
        (case.attacks[0].kind, case.attacks[0].variant) = (kind, Some(*variant));
        case
    });
    for trial in trials(cases, &Options::default()) {
        assert_only_misses(&trial);
        assert!(deeds(&trial, &format!("{kind}/")) > 0, "nobody attacked: {trial}");
    }
}

macro_rules! withstands {
    ($($test:ident: $kind:ident $changes:expr;)*) => {
        const KINDS: &[AttackKind] = &[$(AttackKind::$kind),*];
        $(
            #[test]
            #[ignore = "long"]
            fn $test() {
                assert_withstands(AttackKind::$kind, &$changes);
            }
        )*
    };
}

withstands! {
    a_network_withstands_false_calls: Call [];
    a_network_withstands_false_counts: Count [];
    a_network_withstands_false_stands: Stand [];
    a_network_withstands_false_volunteers: Volunteer [];
    a_network_withstands_false_takeovers: Takeover [];
    a_network_withstands_hostile_patrons: Patron ["operators.nodes=160", "operators.unlisted=0.6", "chain.homes=stated"];
    a_network_withstands_outbidding: Outbid [];
    a_network_withstands_false_waves: Wave [];
    a_network_withstands_attackers_who_take_turns: Turns [];
}

/// Those of a new range of seeds that have both a fault and an attack.
#[test]
#[ignore = "long"]
fn random_networks_withstand_those_attacks_beside_faults() {
    let drawn = (5_000_000..).map(small).filter(|it| !it.attacks.is_empty() && !it.faults.is_empty());
    let cases = drawn.zip(KINDS.iter().cycle().take(8 * KINDS.len())).map(|(mut case, &kind)| {
        let variant = Some(kind.variants()[case.seed as usize % kind.variants().len()]);
        case.attacks
            .iter_mut()
            .for_each(|it| *it = Attack { kind, variant, knows_followers: true, ..it.clone() });
        case
    });
    trials(cases, &Options::default()).iter().for_each(assert_only_misses);
}

#[test]
fn a_censor_who_knows_its_followers_reaches_those_whose_requests_stand() {
    let [blind, knowing] = ["false", "true"].map(|it| {
        let small = [
            "protocol.row_size=64",
            "chain={ validators = 2048, committees = 32 }",
            "slots=1",
            "attack.0.kind=censor",
        ];
        let case = network(&[&small[..], &[&format!("attack.0.knows_followers={it}")]].concat());
        deeds(&Trial::run(case, &Options::default()), "censor/padded totals")
    });
    assert!(blind > 0 && 10 * knowing > 11 * blind, "{blind} and {knowing}");
}

/// The censors' slots of `a_tidy_day_of_128_nodes_is_delivered_under_attack`, on both its kinds of machine.
#[test]
#[ignore = "long"]
#[should_panic(expected = "`delivered` is broken")]
fn known_issue_1381_a_tidy_day_is_delivered_under_censors_who_know_their_followers() {
    let text = include_str!("../../../scenarios/box-128-attacks.toml");
    let day = changed(text, &["slots=2", "warmup_slots=1", "attack.0.knows_followers=true"]);
    let crowded = Options { machines: Some(Machines { count: 1, cores: 32.0 }), ..Options::default() };
    let seeded = || (1..=2).map(|seed| Scenario { seed, ..day.clone() });
    let all = Vec::from_iter([Options::default(), crowded].iter().flat_map(|it| trials(seeded(), it)));
    all.iter().for_each(assert_only_misses);
    assert!(!all.iter().any(|it| it.broken().contains(&Delivered)), "`delivered` is broken");
}

/// The guard acts from 28 rows on, and this has 31.
#[test]
#[ignore = "long"]
fn a_censoring_fifth_puts_a_network_of_many_rows_on_guard() {
    let changes = ["operators.nodes=496", "chain.validators=40000", "attack.0.knows_followers=true"];
    let scenario = changed(include_str!("../cases/60-censor.toml"), &changes);
    let run = simulate(scenario.clone(), Options { breakdown: true, ..Options::default() }, |_| {});
    let warnings = run.usage.frames_of(Cause::Warnings, 0..u64::MAX);
    assert!(warnings > u64::from(scenario.operators.nodes), "only {warnings} warnings");
    assert_only_misses(&Trial { scenario, result: Ok(run.report) });
}
