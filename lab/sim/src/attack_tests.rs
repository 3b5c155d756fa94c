//! The first slot of single attacks on a realistic day.

use scenario::{AttackKind, Scenario};

use crate::suites::Trial;
use crate::{Options, counts};

fn first_slot_of(kind: AttackKind, seed: u64) -> Trial {
    let day = Scenario::parse(include_str!("../../../scenarios/box-128-day-attacks.toml")).unwrap();
    let mut case = Scenario { seed, slots: 1, warmup_slots: 1, phases: Vec::new(), ..day };
    case.attacks.retain(|it| it.kind == kind);
    case.attacks[0].at = 0.0;
    let trial = Trial::run(case, &Options::default());
    counts::note(&trial);
    trial
}

/// On this seed many rows have two mergers that withhold. Bug 59 leaves some misses.
#[test]
#[ignore = "long"]
fn a_source_does_not_take_withheld_rows_for_a_slow_network() {
    let trial = first_slot_of(AttackKind::Withhold, 8);
    assert!(trial.figure("clauses.delivered.broken").unwrap() < 120.0, "{trial}");
}

/// A forger that many have banned sees a split, and complains of it to those who have yet to catch it.
#[test]
#[ignore = "long"]
fn honest_nodes_do_not_go_between_forgers_and_those_who_banned_them() {
    let trial = first_slot_of(AttackKind::Forge, 3);

    assert!(trial.figure("clauses.delivered.broken").unwrap() < 30.0, "{trial}");
}
