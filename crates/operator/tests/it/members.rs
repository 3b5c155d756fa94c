//! Real nodes that are on no roster and prove a validator key, where roster nodes have no place for a stranger.

mod places;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chain::RosterNode;
use rustix::process::Signal;
use serde_json::{Value, json};
use types::ValidatorIndex;

use crate::own_chain::{fed_from_outside, tell};
use crate::own_votes::{assert_says, doctor};
use crate::signer::{Apart, signer_command, start_signer};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

const ALL: u32 = 48;
const REFUSED: &str = "roster nodes refuse this node";

/// One roster node with the first 40 validators, and node 1 off the roster with the next `keys`.
fn closed_to_strangers(shape: Shape, keys: u32) -> Testnet {
    let mut net = Testnet::new(Shape { nodes: 1, ..shape });
    net.network.registry.operators[0].count = 40;
    net.configs[0].signer.interop_keys = (0..40).map(ValidatorIndex).collect();
    net.configs[0].guests.max_guests = 0;
    net.configs[1].signer.interop_keys = (40..40 + keys).map(ValidatorIndex).collect();
    net.begin_in(2);
    net
}

#[test]
fn members_vote_and_get_totals_through_restarts_and_a_stranger_is_told_why_it_does_not() {
    let (embedded, apart, spare, stranger) = (1, 2, 3, 4);
    let mut net = closed_to_strangers(Shape { builders: 4, ..Shape::default() }, 1);
    (0..5).for_each(|node| net.start(node));
    let _signer = start_signer(&net, "41-47", &[apart, spare]);
    for restarted in [vec![], vec![0], vec![embedded, apart]] {
        restarted.iter().for_each(|node| _ = net.stop(*node, Signal::KILL));
        restarted.iter().for_each(|node| net.start(*node));
        let from = if restarted.is_empty() { 0 } else { net.slot() + 1 };
        [0, embedded, apart, spare].into_iter().for_each(|node| _ = net.wait_for_votes(node, from, ALL));
    }
    assert!(net.metric(0, "sealcast_members") >= Some(3.0));
    assert_says(&doctor(&net, apart, None).1, &["a member is running", "none refuses it"]);
    assert_says(&doctor(&net, apart, Some(0)).1, &["-- reachability whether", "names only roster nodes"]);

    assert_eq!(net.logged(stranger, REFUSED).last().unwrap()["reason"], "no_room");
    let (code, report) = doctor(&net, stranger, None);
    assert_says(&report, &["1 of the roster's nodes refuse it: all places for strangers are taken"]);
    assert!(code == 1 && !report.contains("firewall"));
}

/// Plays a NAT in front of whoever sends to `inside`. It takes another port every so often, and closes the last.
fn translate(inside: &UdpSocket, node: SocketAddr, every: Duration, running: &Weak<()>) {
    let (mut member, mut bytes) = (None, [0; net::MAX_DATAGRAM]);
    inside.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    while running.strong_count() > 0 {
        let (outside, since) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        outside.set_nonblocking(true).unwrap();
        while since.elapsed() < every {
            if let Ok((len, from)) = inside.recv_from(&mut bytes) {
                member = Some(from);
                outside.send_to(&bytes[..len], node).unwrap();
            }
            while let Some((len, member)) = outside.recv(&mut bytes).ok().zip(member) {
                inside.send_to(&bytes[..len], member).unwrap();
            }
        }
    }
}

#[test]
#[ignore = "long"]
fn a_member_whose_address_changes_in_every_slot_loses_no_vote_and_lacks_none() {
    let mut net = closed_to_strangers(Shape { builders: 1, slot_ms: 4000, ..Shape::default() }, 8);
    let (inside, node) = (UdpSocket::bind("127.0.0.1:0").unwrap(), net.configs[0].listen.unwrap());
    let address = format!("/ip4/127.0.0.1/udp/{}", inside.local_addr().unwrap().port()).parse().unwrap();
    let mut through_nat = net.network.clone();
    through_nat.roster.upsert(RosterNode { address, ..net.network.roster.nodes()[0].clone() });
    net.configs[1].network = net.path("through-nat.toml");
    through_nat.save(&net.configs[1].network).unwrap();
    let running = Arc::new(());
    let is_running = Arc::downgrade(&running);
    std::thread::spawn(move || translate(&inside, node, Duration::from_millis(3200), &is_running));
    (0..2).for_each(|node| net.start(node));

    let first = net.wait_for_votes(1, 0, ALL);
    for (slot, node) in (first..=first + 5).flat_map(|slot| [(slot, 0), (slot, 1)]) {
        let ended = || net.logged(node, "slot ended").into_iter().find(|line| line["slot"] == slot);
        assert_eq!(wait_for("the slot's end", ended)["votes"], ALL, "node {node}, slot {slot}");
    }
    assert_eq!(net.metric(0, "sealcast_checked_credentials_total"), Some(1.0));
}

#[test]
fn no_api_ties_a_member_s_address_to_its_validators_and_a_false_credential_is_refused() {
    let mut net = closed_to_strangers(Shape { builders: 1, ..Shape::default() }, 8);
    let (token, address) = (net.path("token"), "127.0.0.77");
    std::fs::write(&token, "sesame").unwrap();
    net.configs[1].api.token_file = Some(token);
    net.configs[1].api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    net.configs[1].listen = Some(format!("{address}:0").parse().unwrap());
    (0..2).for_each(|node| net.start(node));
    let slot = net.wait_for_votes(1, 0, ALL);

    for path in
        ["/sealcast/v1/peers", "/sealcast/v1/node", "/sealcast/v1/status", "/eth/v1/node/peers", "/metrics"]
    {
        let (status, reply) = net.get(0, path).unwrap();
        assert!(status == 200 && !reply.contains(address), "{path}: {reply}");
    }
    let with_token = |path: &str| http().get(net.url(1, path)).bearer_auth("sesame").send().unwrap();
    for path in [&format!("/sealcast/v1/votes/{slot}?id=40"), "/sealcast/v1/events?topics=split"] {
        assert_eq!((net.get(1, path).unwrap().0, with_token(path).status().as_u16()), (403, 200), "{path}");
    }
    let path = "/sealcast/v1/validators";
    let listed = |reply: String| {
        serde_json::from_str::<Value>(&reply).unwrap()["data"]["validators"].as_array().unwrap().len()
    };
    assert_eq!([net.get(1, path).unwrap().1, with_token(path).text().unwrap()].map(listed), [0, 8]);

    let signature =
        types::SignatureBytes::from(bls::SecretKey::interop(40).sign(&bls::Message::hash([0; 32])));
    let body = json!({"validator_index": "40", "issued_ms": unix_time().as_millis().to_string(), "signature": signature});
    assert_eq!(with_token("/sealcast/v1/credential?hold=1").status(), 400);
    let status = |token| net.post(1, "/sealcast/v1/credential", token, &body).unwrap().0;
    assert_eq!([None, Some("sesame")].map(status), [401, 400]);
}

#[test]
fn keys_that_are_being_watched_for_make_their_nodes_members_and_then_vote() {
    let mut net = closed_to_strangers(Shape { builders: 2, ..Shape::default() }, 4);
    net.configs[1].signer.watch_epochs = 1;
    (0..3).for_each(|node| net.start(node));
    let _signer = Apart(signer_command(&net, "44-47", &[2]).args(["--watch-epochs", "1"]).spawn().unwrap());
    net.wait_for_votes(0, 0, ALL);
}

#[test]
fn a_node_whose_credentials_key_has_moved_gets_one_from_a_key_that_is_left() {
    for is_first_there in [false, true] {
        let mut net = closed_to_strangers(Shape { builders: 2, ..Shape::default() }, 0);
        (0..3).for_each(|node| net.start(node));
        let stays = is_first_there.then(|| start_signer(&net, "41", &[1]));
        let votes = 40 + u32::from(is_first_there);
        net.wait_for_votes(0, 0, votes);
        let moves = start_signer(&net, "40", &[1]);
        net.wait_for_votes(0, net.slot(), votes + 1);
        drop(moves);
        let _signers =
            [start_signer(&net, "40", &[2]), stays.unwrap_or_else(|| start_signer(&net, "41", &[1]))];
        net.wait_for_votes(0, net.slot() + 3, 42);
    }
}

#[test]
fn a_node_wants_another_credential_before_its_validators_exit_is_in_force() {
    let mut net = fed_from_outside(Shape { nodes: 1, builders: 1, ..Shape::default() });
    net.configs[1].signer.interop_keys = "47".parse().unwrap();
    net.start(1);
    let says = |what| net.get(1, "/sealcast/v1/credential").is_some_and(|(_, reply)| reply.contains(what));
    let slot = || net.network.spec.slot_at(unix_time()).map(|slot| slot.0);
    wait_for("a credential", || {
        tell(&net, &[1], slot(), &[]);
        says("\"wanted\":false").then_some(())
    });
    let last = slot().unwrap_or(0) + 2;
    net.wait_for_slot(last);
    tell(&net, &[1], Some(last), &[(last + 1, json!({"exits": ["47"]}))]);
    assert!(says("\"wanted\":true"));
}
