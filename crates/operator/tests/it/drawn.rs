//! Real nodes that list themselves by signed records, and are more than the grid has places.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use chain::{Network, Roster};
use node::identity::{self, Identity};
use serde_json::{Value, json};

use crate::own_chain::{CHAIN, TOKEN, fed_from_outside};
use crate::support::{refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

fn record(net: &Testnet, identity: &Path, port: u16) -> String {
    let mut command = sealcast();
    command.args(["network", "record"]).arg(&net.configs[0].network).arg("--identity").arg(identity);
    let output = command.args(["--address", &format!("/ip4/127.0.0.1/udp/{port}")]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[test]
fn nodes_list_themselves_and_those_with_stake_take_turns_to_merge_with_no_vote_lost() {
    let mut net = Testnet::new(Shape { nodes: 6, ..Shape::default() });
    (net.network.roster, net.network.registry.operators) = (Roster::default(), Vec::new());
    net.network.protocol = "row_size = 2\nmax_rows = 1".parse().unwrap();
    net.begin_in(3);
    let signed = |node: usize, port| record(&net, net.configs[node].identity.as_ref().unwrap(), port);
    let outdated = signed(0, 1);
    let line = |(node, stake)| format!("{}{stake}", signed(node, net.configs[node].listen.unwrap().port()));
    let mut lines = Vec::from_iter((0..).zip(["", " 0", " 9", "\t9 # ours", " 9", " 9"]).map(line));
    lines.extend([String::new(), outdated, "enr:junk".into()]);
    fs::write(net.path("records"), lines.join("\r\n")).unwrap();
    let mut admit = sealcast();
    admit.args(["network", "admit"]).arg(&net.configs[0].network).arg(net.path("records"));
    refuses(&mut admit, &["line 8: it is no newer", "line 9: it is no signed node record", "2 refused"]);
    assert_eq!(Network::load(&net.configs[0].network).unwrap().roster.active().count(), 6);

    (0..6).for_each(|node| net.start(node));
    let first = (0..6).map(|node| net.wait_for_votes(node, 0, 48)).max().unwrap();
    let (mut draws, mut slot) = (BTreeSet::new(), first);
    while draws.len() < 3 {
        assert!(slot < first + 20, "the mergers were always among {draws:?}");
        let ended = |node| net.logged(node, "slot ended").into_iter().find(|line| line["slot"] == slot);
        let ends: Vec<Value> = (0..6).map(|node| wait_for("the slot's end", || ended(node))).collect();
        assert!(ends.iter().all(|end| end["votes"] == 48), "{ends:?}");
        let is_drawn =
            |node: &usize| net.logged(*node, "drawn to merge").iter().any(|it| it["epoch"] == slot);
        let mergers = Vec::from_iter((0..6).filter(is_drawn));
        assert!(matches!(mergers[..], [2..6, 2..6]), "slot {slot}: {mergers:?}");
        draws.insert(mergers);
        slot += 1;
    }
}

#[test]
fn a_chain_lists_a_node_by_its_record_and_a_bad_one_refuses_only_itself() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    identity::save(&Identity::generate(), &net.path("new.key")).unwrap();
    let good = record(&net, &net.path("new.key"), crate::testnet::free_address().port());
    let nodes = json!([{"enr": good[..good.len() - 4]}, {"enr": good, "stake": "32"}, {"enr": 7}]);
    let epoch = json!({"epoch": "0", "seed": CHAIN.shuffling_seed(0), "changes_before": "0", "nodes": nodes});
    net.begin_in(600);
    net.start(0);
    let (status, reply) =
        wait_for("the API", || net.post(0, "/sealcast/v1/chain/epochs", Some(TOKEN), &epoch));
    let refused = [0, 1, 2].map(|at| reply.to_string().contains(&format!("nodes[{at}]")));
    assert_eq!((status, refused), (200, [true, false, true]), "{reply}");
    let about = || net.get(0, "/sealcast/v1/node");
    wait_for("the new roster", || about().filter(|(_, about)| about.contains(r#""roster_size":2"#)));
}
