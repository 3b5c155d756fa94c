//! The devnet's own parts, over datagrams: its shaper, meter, made-up identities and listener.

use super::*;
use crate::support::exclusive;

const SHAPED_AND_ATTACKED: &str = r#"
[votes]
release_ms = [100, 200]
[network]
regions = { here = 1.0 }
rtt_ms = { here-here = 60 }
node_mbit_s = 10
[[fault]]
kind = "partition"
at = 2
for = 1
nodes = { ids = [1] }
[[attack]]
kind = "sybil"
at = 0
for = 2
nodes = { ids = [3] }
per_second = 40
k = 4
[[attack]]
kind = "junk"
at = 0
for = 2
nodes = { ids = [3] }
per_second = 50
"#;

#[test]
fn datagrams_are_delayed_cut_off_and_measured_and_their_shaping_is_priced_apart() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny(SHAPED_AND_ATTACKED, &["--slots", "4"]);
    let report = devnet.passes();
    assert_held(&report, &["counting", "forwarding", "delivery", "lateness", "signing"]);
    let figure = |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap_or(0.0);
    for path in [
        "/per_node_slot/shaper_cpu_ms/mean",
        "/clauses/counts_agree/checked",
        "/clauses/wire_is_traced/checked",
        "/blame/checked",
    ] {
        assert!(figure(path) > 0.0, "{path}");
    }
    assert!(figure("/settle_ms/p50") >= 30.0, "no vote can cross in less");
    let run = std::fs::read_to_string(devnet.out.path().join("run.json")).unwrap();
    assert!(run.contains(r#""datagrams""#));

    // Scored slot 2 is slot 3, and each of the four nodes has 16 validators.
    let log = std::fs::read_to_string(devnet.out.path().join("node-1/log")).unwrap();
    assert!(log.contains("slot=3 votes=16 of=64"), "{log}");
}

/// Nodes 2 and 3 are members, and node 3 is behind a NAT. Both move, between their votes and their totals.
const OPEN: &str = r#"
unlisted = 0.5
unreachable = 0.25
[votes]
release_ms = [100, 200]
[[fault]]
kind = "new-address"
at = 0.35
every = 1
nodes = { ids = [2, 3] }
"#;

#[test]
fn members_keep_the_promises_behind_a_nat_and_while_their_addresses_change() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny(OPEN, &["--slots", "2", "--set", "chain.slot_ms=4000"]);
    assert_held(&devnet.passes(), &["counting", "forwarding", "delivery", "signing"]);
    let log = std::fs::read_to_string(devnet.out.path().join("node-3/log")).unwrap();
    assert!(log.contains("not on the roster") && log.contains("slot=2 votes=64 of=64"), "{log}");
}

/// The checker seats each committee by the plan, so the nodes must have found the same homes in the network file.
#[test]
fn listed_operators_and_members_that_state_their_homes_keep_the_promises() {
    let _turn = exclusive();
    let rows = "unlisted = 0.34\n[protocol]\nrow_size = 2\n";
    let flags = ["slots=2", "chain.homes='stated'", "operators.stating=0.84", "operators.nodes=6"]
        .map(|it| ["--set", it]);
    assert_held(
        &Devnet::tiny(rows, flags.as_flattened()).passes(),
        &["counting", "forwarding", "delivery", "signing"],
    );
}

/// Two of the four nodes are drawn to merge in each slot, and one leaves its roster address.
const DRAWN: &str = r#"
[protocol]
row_size = 2
max_rows = 1
[[fault]]
kind = "new-address"
at = 0.2
nodes = { ids = [1] }
"#;

#[test]
fn drawn_mergers_keep_the_promises_while_a_listed_node_s_address_changes() {
    let _turn = exclusive();
    let mut devnet = Devnet::tiny(DRAWN, &["--slots", "2", "--set", "chain.slot_ms=4000"]);
    assert_held(&devnet.passes(), &["counting", "forwarding", "delivery", "signing"]);
}
