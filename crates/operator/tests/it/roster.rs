//! Editing the roster of a network that is running.

use std::fs;

use node::identity::{self, Identity};
use rustix::process::Signal;
use serde_json::Value;
use types::{Bitlist, Slot};

use crate::support::{sealcast, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

pub(crate) fn edit(net: &Testnet, action: &str, rest: &str) {
    let mut command = sealcast();
    command.args(["network", action]).arg(&net.configs[0].network).args(rest.split(' '));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn place(net: &Testnet, node: usize) -> Option<u64> {
    let status = net.get(node, "/sealcast/v1/status").unwrap().1;
    serde_json::from_str::<Value>(&status).unwrap()["data"]["node"].as_u64()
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

#[test]
fn a_node_moves_to_its_new_port_whether_it_started_before_the_edit_or_after() {
    let mut net = Testnet::new(Shape { slot_ms: 600, ..Shape::default() });
    let old_ports = [1, 2].map(|node| net.configs[node].listen.take().unwrap());
    (0..2).for_each(|node| net.start(node));
    net.wait_for_votes(1, 0, 32);
    let epoch = net.slot() + 6;
    for node in [1, 2] {
        let (id, port) = (net.network.roster.nodes()[node].peer_id, free_address().port());
        edit(
            &net,
            "add-node",
            &format!("--peer-id {id} --address /ip4/127.0.0.1/udp/{port} --from-epoch {epoch}"),
        );
    }
    net.start(2);
    (0..3).for_each(|node| _ = net.wait_for_votes(node, epoch + 1, 48));
    for address in old_ports {
        wait_for("the old port to be free", || std::net::UdpSocket::bind(address).ok());
    }
}

#[test]
fn a_node_starts_though_the_port_that_it_is_about_to_leave_has_been_taken_over() {
    // It is 70% into slot 1, which outlasts the test.
    let mut net = Testnet::new(Shape { nodes: 2, slot_ms: 600_000, ..Shape::default() });
    net.network.spec.genesis_time += 3600;
    net.network.save(&net.configs[0].network).unwrap();
    let (id, new) = (net.network.roster.nodes()[1].peer_id, free_address());
    edit(
        &net,
        "add-node",
        &format!("--peer-id {id} --address /ip4/127.0.0.1/udp/{} --from-epoch 2", new.port()),
    );
    net.network = node::load_network(&net.configs[0].network).unwrap();
    net.network.spec.genesis_time = unix_time().as_secs() - 1020;
    net.network.save(&net.configs[0].network).unwrap();
    let _taken = std::net::UdpSocket::bind(net.configs[1].listen.take().unwrap()).unwrap();
    (0..2).for_each(|node| net.start(node));
    wait_for("it to be heard", || net.metric(0, "sealcast_peers").filter(|peers| *peers > 0.0));
}

#[test]
#[ignore = "long"]
fn a_node_that_learns_late_that_it_has_left_is_heard_in_the_first_slot_that_it_prepares() {
    let mut net = Testnet::new(Shape { slot_ms: 3000, ..Shape::default() });
    let late = net.path("late.toml");
    fs::copy(&net.configs[0].network, &late).unwrap();
    net.configs[2].network = late.clone();
    (0..3).for_each(|node| net.start(node));
    net.wait_for_votes(0, 0, 48);
    let epoch = net.slot() + 3;
    edit(&net, "remove-node", &format!("2 --leave-validators --from-epoch {epoch}"));
    net.wait_for_slot(epoch + 1);
    fs::copy(&net.configs[0].network, &late).unwrap();
    wait_for("the news", || net.logged(2, "a roster change came late").pop());
    // If this thread or that node was held up, the next slot may have been prepared already.
    let spec = &net.network.spec;
    let first =
        spec.slot_at(unix_time() + spec.slot_duration().mul_f64(1.0 - node::PREPARE_AT)).unwrap().0 + 1;
    std::thread::sleep(spec.aggregates_due(Slot(first)).saturating_sub(unix_time()));
    let (_, body) = net.get(0, &format!("/sealcast/v1/aggregates/{first}")).unwrap();
    let aggregates: Value = serde_json::from_str(&body).unwrap();
    let votes =
        |it: &Value| serde_json::from_value::<Bitlist>(it["aggregation_bits"].clone()).unwrap().count();
    assert_eq!(aggregates["data"].as_array().unwrap().iter().map(votes).sum::<usize>(), 48);
}

#[test]
fn running_nodes_that_the_file_adds_open_their_ports_and_hear_each_other() {
    let mut net = Testnet::new(Shape { nodes: 1, builders: 2, slot_ms: 600, ..Shape::default() });
    net.configs[0].signer.interop_keys = "0-15".parse().unwrap();
    let joiners = [(1, "16-31"), (2, "32-47")].map(|(node, keys)| {
        let (key, file) = (Identity::generate(), net.path(&format!("{node}.key")));
        identity::save(&key, net.configs[node].identity.insert(file)).unwrap();
        net.configs[node].signer.interop_keys = keys.parse().unwrap();
        format!("--peer-id {} --validators {keys} --take-over", identity::peer_id(&key))
    });
    (0..3).for_each(|node| net.start(node));
    (0..3).for_each(|node| _ = net.wait_for_votes(node, 0, 48));
    let epoch = net.slot() + 8;
    for joiner in joiners {
        let port = free_address().port();
        edit(&net, "add-node", &format!("{joiner} --address /ip4/127.0.0.1/udp/{port} --from-epoch {epoch}"));
    }
    net.wait_for_slot(epoch);
    net.stop(0, Signal::KILL);
    let first = net.slot() + 1;
    (1..3).for_each(|node| _ = net.wait_for_votes(node, first, 32));
    let other = identity::peer_id(&identity::load(&net.path("2.key")).unwrap()).to_string();
    wait_for("it to list the other", || net.get(1, "/eth/v1/node/peers").filter(|it| it.1.contains(&other)));
}
