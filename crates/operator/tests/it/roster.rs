//! Editing the roster of a network that is running.

use std::fs;

use node::identity::{self, Identity};
use rustix::process::Signal;

use crate::support::{sealcast, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

fn edit(net: &Testnet, action: &str, rest: &str) {
    let mut command = sealcast();
    command.args(["network", action]).arg(&net.configs[0].network).args(rest.split(' '));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn place(net: &Testnet, node: usize) -> Option<u64> {
    let status = net.get(node, "/sealcast/v1/status").unwrap().1;
    serde_json::from_str::<serde_json::Value>(&status).unwrap()["data"]["node"].as_u64()
}

#[test]
fn a_running_network_takes_a_new_roster_from_the_named_epoch_and_loses_no_vote() {
    let mut net = Testnet::new(Shape { builders: 1, ..Shape::default() });
    let (newcomer, identity_file) = (Identity::generate(), net.path("3.key"));
    identity::save(&newcomer, net.configs[3].identity.insert(identity_file)).unwrap();
    (0..3).for_each(|node| net.start(node));
    let first = (0..3).map(|node| net.wait_for_votes(node, 0, 48)).max().unwrap();

    // Node 3 takes node 1's place. It is given no --listen, and so must find its port in the change.
    let (epoch, port) = (net.slot() + 4, free_address().port());
    let joiner = format!("--peer-id {} --address /ip4/127.0.0.1/udp/{port}", identity::peer_id(&newcomer));
    edit(&net, "add-node", &format!("{joiner} --from-epoch {epoch}"));
    edit(&net, "remove-node", &format!("1 --move-to 3 --from-epoch {epoch}"));
    net.start(3);
    for node in 0..3 {
        assert_eq!(wait_for("the news", || net.logged(node, "the roster will change").pop())["epoch"], epoch);
    }
    net.wait_for_slot(epoch - 1);
    assert_eq!([0, 1, 2, 3].map(|node| place(&net, node)), [Some(0), Some(1), Some(2), None]);

    // A file with an entry deleted is refused, and so is one that rewrites genesis.
    let (path, good) = (net.configs[0].network.clone(), fs::read_to_string(&net.configs[0].network).unwrap());
    let entry = good.find("[[node]]\nid = 1").unwrap()..good.find("[[node]]\nid = 2").unwrap();
    let deleted = good.replace(&good[entry], "");
    for (text, why) in
        [(deleted, "no [[node]] has id = 1"), (good.replacen("localhost", "moved", 1), "--from-epoch")]
    {
        fs::write(&path, text).unwrap();
        let warnings = || net.logged(0, "the network file has changed and was not taken").into_iter();
        wait_for(why, || warnings().find(|line| line["problem"].as_str().unwrap().contains(why)));
    }
    fs::write(&path, good).unwrap();

    net.wait_for_slot(epoch + 2);
    assert_eq!([0, 1, 2, 3].map(|node| place(&net, node)), [Some(0), None, Some(2), Some(3)]);
    // Node 1 still signs, and hands its votes in as a builder.
    for (node, slot) in (0..4).flat_map(|node| (first..epoch + 2).map(move |slot| (node, slot))) {
        if node < 3 || slot >= epoch {
            assert_eq!(net.wait_for_votes(node, slot, 48), slot, "node {node}");
        }
    }

    net.stop(3, Signal::KILL);
    net.start(3);
    net.wait_for_votes(3, net.slot(), 48);
    assert_eq!(place(&net, 3), Some(3));
}
