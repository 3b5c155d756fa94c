//! A node with no `listen` holds a roster's port only while the roster gives it that one.

use std::net::UdpSocket;

use node::identity::{self, Identity};
use rustix::process::Signal;
use serde_json::json;

use crate::own_chain::{fed_from_outside, tell};
use crate::roster::edit;
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet, free_address};

#[test]
fn a_node_that_its_chain_has_moved_starts_again_though_its_first_port_is_taken() {
    let mut net = fed_from_outside(Shape { nodes: 2, ..Shape::default() });
    let (first, mover) = (net.configs[1].listen.take().unwrap(), net.network.roster.nodes()[1].peer_id);
    let address = format!("/ip4/127.0.0.1/udp/{}", free_address().port());
    let changes = [(1, json!({"nodes": [{"peer_id": mover, "address": address}]}))];
    (0..2).for_each(|node| net.start(node));
    tell(&net, &[0, 1], None, &changes);
    net.wait_for_slot(1);
    let _taken = wait_for("the first port to be free", || {
        tell(&net, &[0, 1], Some(net.slot()), &changes);
        UdpSocket::bind(first).ok()
    });
    // The second time it has been down for longer than its epochs were given ahead.
    for slots_down in [0, 4] {
        net.stop(1, Signal::TERM);
        net.wait_for_slot(net.slot() + slots_down);
        net.start(1);
        let started = net.slot();
        wait_for("its votes at its peer", || {
            tell(&net, &[0, 1], Some(net.slot()), &changes);
            let mut ended = net.logged(0, "slot ended").into_iter();
            ended.find(|line| line["slot"].as_u64() > Some(started) && line["votes"] == 48)
        });
    }
}

#[test]
fn the_only_nodes_port_goes_to_its_heir_and_either_can_start_while_the_other_has_it() {
    let mut net = Testnet::new(Shape { nodes: 1, builders: 1, ..Shape::default() });
    let (port, heir, file) =
        (net.configs[0].listen.take().unwrap().port(), Identity::generate(), net.path("1.key"));
    identity::save(&heir, net.configs[1].identity.insert(file)).unwrap();
    for (node, keys) in [(0, "0-23"), (1, "24-47")] {
        net.configs[node].signer.interop_keys = keys.parse().unwrap();
    }
    net.start(0);
    net.wait_for_votes(0, 0, 24);
    let epoch = net.slot() + 6;
    let at = |port: u16| {
        format!(
            "--peer-id {} --address /ip4/127.0.0.1/udp/{port} --from-epoch {epoch}",
            identity::peer_id(&heir)
        )
    };
    edit(&net, "add-node", &at(free_address().port()));
    edit(&net, "remove-node", &format!("0 --leave-validators --from-epoch {epoch}"));
    edit(&net, "add-node", &at(port));
    net.start(1);
    (0..2).for_each(|node| assert_eq!(net.wait_for_votes(node, epoch, 48), epoch, "node {node}"));

    net.stop(0, Signal::TERM);
    net.start(0);
    net.wait_for_votes(1, net.slot() + 1, 48);
}
