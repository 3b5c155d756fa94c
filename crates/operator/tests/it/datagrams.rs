//! Real nodes over datagrams: every way to be in a network, a flood of strangers, and files that differ.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use chain::{Network, Roster, RosterNode};
use net::{Batch, Socket};
use node::identity::{self, Identity};
use rand::Rng;
use rustix::process::Signal;
use types::{Fork, NodeId, ValidatorIndex};

use crate::support::{refuses, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

const ALL: u32 = 48;
const DIFFERS: &str = "a peer's network file differs";

fn set_address(net: &mut Testnet, node: u32, address: String) {
    let entry = net.network.roster.get(NodeId(node)).unwrap().clone();
    net.network.roster.upsert(RosterNode { address: address.parse().unwrap(), ..entry });
}

/// Gives one node a network file of its own.
fn give_file(net: &mut Testnet, node: usize, network: &Network) {
    net.configs[node].network = net.path(&format!("network-{node}.toml"));
    network.save(&net.configs[node].network).unwrap();
}

fn dropped(net: &Testnet, node: usize, reason: &str) -> f64 {
    net.metric(node, &format!("sealcast_dropped_datagrams_total{{reason=\"{reason}\"}}")).unwrap_or(0.0)
}

fn wait_for_difference(net: &Testnet, node: usize, words: &str) {
    let says_so = |line: &serde_json::Value| line["differences"] == words;
    wait_for(words, || net.logged(node, DIFFERS).into_iter().find(says_so));
}

#[test]
fn ipv6_a_name_no_inbound_port_a_builder_and_a_voter_off_the_roster_share_every_vote_through_a_restart() {
    let (hidden, builder, voter) = (3, 4, 5);
    let mut net = Testnet::new(Shape { nodes: 4, builders: 2, ..Shape::default() });
    let mut hosts = ["/ip6/::1", "/dns4/localhost", "/ip4/127.0.0.1"];
    if UdpSocket::bind("[::1]:0").is_err() {
        eprintln!("SKIPPED: this machine has no IPv6");
        hosts[0] = hosts[2];
    }
    for (node, host) in (0..).zip(hosts) {
        // Each must find its port on the roster.
        let port = net.configs[node as usize].listen.take().unwrap().port();
        set_address(&mut net, node, format!("{host}/udp/{port}"));
    }
    // As behind a NAT: what is sent to its roster address is lost, and it sends from another.
    let closed_door = UdpSocket::bind(free_address()).unwrap();
    set_address(
        &mut net,
        hidden as u32,
        format!("/ip4/127.0.0.1/udp/{}", closed_door.local_addr().unwrap().port()),
    );
    net.configs[hidden].inbound_port = false;
    net.configs[hidden].listen =
        Some(if hosts[0] == hosts[2] { "0.0.0.0:0" } else { "[::]:0" }.parse().unwrap());
    net.configs[2].signer.interop_keys = (24..30).map(ValidatorIndex).collect();
    net.configs[voter].signer.interop_keys = (30..36).map(ValidatorIndex).collect();
    net.begin_in(2);
    (0..6).for_each(|node| net.start(node));

    let slots = [0, 1, 2, hidden, builder, voter].map(|node| net.wait_for_votes(node, 0, ALL));
    let path = format!("/sealcast/v1/aggregates/{}", slots[builder]);
    assert_eq!(net.get(builder, &path), net.get(0, &path));
    assert!(net.metric(0, "sealcast_peers") >= Some(2.0));
    assert!((0..3).any(|node| net.metric(node, "sealcast_guests") > Some(0.0)));

    // They forget every return path, and the callers must find that out by themselves.
    (0..3).for_each(|node| _ = net.stop(node, Signal::KILL));
    (0..3).for_each(|node| net.start(node));
    let back = net.slot() + 1;
    (0..6).for_each(|node| _ = net.wait_for_votes(node, back, ALL));
    (0..6).for_each(|node| assert_eq!(net.metric(node, "sealcast_bans_total"), Some(0.0)));
}

#[test]
fn two_roster_nodes_with_no_inbound_port_hear_each_other_through_a_third() {
    let mut net = Testnet::new(Shape::default());
    let _closed_doors = [1, 2].map(|node| {
        let door = UdpSocket::bind(free_address()).unwrap();
        set_address(&mut net, node, format!("/ip4/127.0.0.1/udp/{}", door.local_addr().unwrap().port()));
        net.configs[node as usize].inbound_port = false;
        door
    });
    net.begin_in(1);
    (0..3).for_each(|node| net.start(node));
    for node in [1, 2] {
        wait_for("both peers", || net.metric(node, "sealcast_peers").filter(|peers| *peers == 2.0));
    }
}

/// Takes every place at node 0 with real strangers, and sends it ten thousand hellos a second in made-up names.
fn besiege(network: &Network, target: SocketAddr, stop: &AtomicBool) {
    let key = net::PublicKey(identity::public_key(&network.roster.nodes()[0].peer_id).unwrap());
    let roster = [net::Contact { node: NodeId(0), key, address: Some(target.to_string()) }];
    let stranger = |_| {
        let setup = node::datagrams::Setup::guest(&Identity::generate(), network).unwrap();
        let mut socket = Socket::bind(setup.listen, setup.config, Default::default()).unwrap();
        socket.set_roster(&roster).unwrap();
        socket.keep_open(NodeId(0), Duration::MAX);
        socket
    };
    let mut strangers: Vec<Socket> = (0..100).map(stranger).collect();
    let (forger, mut rng) = (UdpSocket::bind("127.0.0.1:0").unwrap(), rand::rng());
    while !stop.load(Ordering::Relaxed) {
        for socket in &mut strangers {
            socket.wait(Duration::ZERO, &mut Batch::default()).unwrap();
            while socket.poll_event().is_some() {}
            let (key, stamp): ([u8; 32], _) = (rng.random(), (unix_time().as_micros() as u64).to_be_bytes());
            let _ = forger.send_to(&[&[0x13; 4], &key[..4], &stamp, &key, &[0; 32]].concat(), target);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_flood_of_strangers_keeps_out_another_stranger_but_not_a_named_builder() {
    /// Ends the siege even if the test fails.
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    let (named, unnamed) = (1, 2);
    let mut net = Testnet::new(Shape { nodes: 1, builders: 2, ..Shape::default() });
    let (key, file) = (Identity::generate(), net.path("builder.key"));
    identity::save(&key, net.configs[named].identity.insert(file)).unwrap();
    net.configs[0].guests.named.push(identity::peer_id(&key));
    net.configs[0].guests.max_guests = 4;
    net.begin_in(0);
    net.start(0);
    net.wait_until_ready(0);

    let (network, target, stop) =
        (net.network.clone(), net.configs[0].listen.unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = Stop(&stop);
        scope.spawn(|| besiege(&network, target, &stop));
        wait_for("a full house", || {
            (dropped(&net, 0, "no_room") > 0.0 && dropped(&net, 0, "over_quota") > 0.0).then_some(())
        });
        net.start(unnamed);
        net.start(named);
        let slot = net.wait_for_votes(named, 0, ALL);
        net.wait_for_votes(unnamed, slot, 0);
        assert_eq!(net.metric(0, "sealcast_guests"), Some(5.0));
    });
}

#[test]
#[ignore = "long"]
fn nodes_whose_files_differ_name_the_constant_ban_nobody_and_join_once_it_is_mended() {
    let mut net = Testnet::new(Shape::default());
    net.begin_in(0);
    let mut other = net.network.clone();
    other.spec.committees_per_slot = 3;
    give_file(&mut net, 2, &other);
    (0..3).for_each(|node| net.start(node));
    wait_for_difference(&net, 2, "chain.committees_per_slot is 3 here and 2 there");
    wait_for_difference(&net, 0, "chain.committees_per_slot is 2 here and 3 there");
    (0..3).for_each(|node| assert_eq!(net.metric(node, "sealcast_bans_total"), Some(0.0)));

    // What does not matter may differ, and so may a fork until it comes.
    net.stop(2, Signal::TERM);
    let (mut other, fork_slot) = (net.network.clone(), net.slot() + 8);
    other.name = "another name".into();
    let nodes = other.roster.nodes().iter().map(|node| RosterNode {
        address: format!("/ip4/127.0.0.1/udp/{}", node.port().unwrap()).parse().unwrap(),
        ..node.clone()
    });
    other.roster = Roster::try_from(nodes.collect::<Vec<_>>()).unwrap();
    other.spec.forks = vec![Fork {
        name: "next".into(),
        epoch: fork_slot,
        version: [6, 0, 0, 0].into(),
        deadlines: <_>::default(),
    }]
    .into();
    give_file(&mut net, 2, &other);
    net.start(2);
    (0..3).for_each(|node| assert!(net.wait_for_votes(node, 0, ALL) < fork_slot));
    wait_for_difference(&net, 2, "chain.fork is 0x06000000 here and 0x05000000 there");
    wait_for_difference(&net, 0, "chain.fork is 0x05000000 here and 0x06000000 there");
    (0..3).for_each(|node| assert_eq!(net.metric(node, "sealcast_bans_total"), Some(0.0)));
}

#[test]
fn bad_settings_and_a_taken_port_are_named() {
    let mut net = Testnet::new(Shape::default());
    net.begin_in(0);
    refuses(net.command(0).args(["--uplink-mbit-s", "0"]), &["uplink_mbit_s", "0.1"]);
    let hashed = "QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N";
    refuses(net.command(0).args(["--guest", hashed]), &[hashed, "sealcast identity show"]);

    let taken = UdpSocket::bind(net.configs[0].listen.unwrap()).unwrap();
    let output = net.command(0).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        [&taken.local_addr().unwrap().to_string(), "UDP", "--listen"]
            .iter()
            .all(|word| message.contains(word)),
        "{message}"
    );
    assert_eq!(output.status.code(), Some(75));
}
