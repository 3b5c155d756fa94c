//! Every fault and every attack, on real processes. The networks are small enough for two cores.

use super::*;
use crate::support::exclusive;

const ATTACKS: [&str; 9] =
    ["harvest", "overlap", "forge", "junk", "equivocate", "replay", "withhold", "censor", "sybil"];

/// Each of these networks needs under a core, so a large machine runs them beside the other tests.
fn turn() -> Option<impl Drop> {
    (std::thread::available_parallelism().map_or(1, usize::from) < 16).then(exclusive)
}

fn assert_every_attack_struck(report: &Value) {
    for kind in ATTACKS {
        let counters = report["counters"].as_object().unwrap();
        let sent = counters.iter().filter(|(name, _)| name.starts_with(&format!("attacks/{kind}/")));
        assert!(sent.filter_map(|(_, count)| count.as_u64()).sum::<u64>() > 0, "{kind} did nothing");
    }
}

/// Flat gossip makes no claim to deliver in time.
fn flat_is_safe(name: &str) -> Value {
    let _turn = turn();
    let mut devnet = Devnet::start(&[&scenario(name), "--strategy", "flat"]);
    assert!(matches!(devnet.exit_code(), Some(0 | 1)));
    let report = report(devnet.out.path());
    assert_held(&report, &["counting", "forwarding", "lateness", "signing"]);
    assert_eq!(report["records"]["broken"], 0);
    report
}

fn grid_passes(name: &str) -> Value {
    let _turn = turn();
    let report = Devnet::start(&[&scenario(name), "--strategy", "grid"]).passes();
    assert_held(&report, &["counting", "forwarding", "delivery", "lateness", "signing"]);
    report
}

#[test]
#[ignore = "long"]
fn flat_is_safe_under_every_fault() {
    flat_is_safe("small-faults");
}

#[test]
#[ignore = "long"]
fn flat_is_safe_under_every_attack() {
    assert_every_attack_struck(&flat_is_safe("small-attacks"));
}

#[test]
#[ignore = "long"]
fn the_grid_keeps_every_promise_under_every_fault() {
    grid_passes("small-faults");
}

#[test]
#[ignore = "long"]
fn a_chains_own_values_keep_every_promise_under_every_fault() {
    let (_turn, folder) = (turn(), TempDir::new().unwrap());
    let (file, usual) =
        (folder.path().join("own.toml"), std::fs::read_to_string(scenario("small-faults")).unwrap());
    std::fs::write(&file, usual.replace("[chain]", "[chain]\nown_values = true")).unwrap();
    let mut devnet = Devnet::start(&[file.to_str().unwrap()]);
    assert_held(&devnet.passes(), &["counting", "forwarding", "delivery", "lateness", "signing"]);
    assert!(
        std::fs::read_to_string(devnet.out.path().join("network.toml"))
            .unwrap()
            .contains("own_values = true")
    );
}

#[test]
#[ignore = "long"]
fn the_grid_keeps_every_promise_under_every_attack() {
    assert_every_attack_struck(&grid_passes("small-attacks"));
}

#[test]
#[ignore = "long"]
fn subnets_breaks_only_what_its_design_must() {
    let _turn = turn();
    let mut devnet = Devnet::start(&["--strategy", "subnets", "--slots", "2"]);
    assert_eq!(devnet.exit_code(), Some(1));
    let report = report(devnet.out.path());
    let by_design = ["merge_turn", "forward_adds_vote", "forward_bound", "delivered", "late_delivered"];
    for (name, clause) in report["clauses"].as_object().unwrap() {
        assert!(clause["broken"] == 0 || by_design.contains(&name.as_str()), "{name}: {clause}");
    }
    // Most nodes hear of most committees only from aggregators.
    assert!(report["slot_end_coverage"]["mean"].as_f64().unwrap() > 0.9);
}
