//! A network fed by a chain of its own, whose validators and nodes come and go.

mod replaced;

use std::net::UdpSocket;
use std::time::Duration;

use bls::SecretKey;
use chain::{Deposit, DevChain, RosterNode};
use node::identity::{self, Identity};
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{Epoch, FeedKind, Slot, ValidatorIndex};

use crate::signer::{held, start_signer};
use crate::support::{http, refuses, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

pub(crate) const TOKEN: &str = "chain-secret";
/// Nothing that a node could work out from its network file.
pub(crate) const CHAIN: DevChain = DevChain { seed: 77, values: 1, own_values: false };

pub(crate) fn fed_from_outside(shape: Shape) -> Testnet {
    let mut net = Testnet::new(shape);
    let token_file = net.path("chain.token");
    std::fs::write(&token_file, TOKEN).unwrap();
    net.configs.iter_mut().for_each(|config| config.api.chain_token_file = Some(token_file.clone()));
    net.network.spec.feed = FeedKind::External;
    net.begin_in(4);
    net
}

fn post(node: usize, body: &Value, mut send: impl FnMut() -> Option<(u16, Value)>) {
    let (status, reply) = wait_for("the API", &mut send);
    let is_unsaved = reply["data"]["unsaved_epochs"].as_array().is_some_and(|it| it.contains(&body["epoch"]));
    assert!(status == 200 || (status == 202 && is_unsaved), "node {node}: {body}: {status} {reply}");
}

/// A fresh one, if the node answers.
pub(crate) fn nonce(net: &Testnet, node: usize) -> Option<Value> {
    let client = http();
    let reply = client.get(net.url(node, "/sealcast/v1/chain")).bearer_auth(TOKEN).send().ok()?;
    Some(reply.json::<Value>().ok()?["data"]["nonce"].take())
}

/// Posts a slot with a fresh nonce. The status and the reply, if the node answers.
pub(crate) fn post_slot(net: &Testnet, node: usize, body: &Value) -> Option<(u16, Value)> {
    let mut body = body.clone();
    body["nonce"] = nonce(net, node)?;
    net.post(node, "/sealcast/v1/chain/slots", Some(TOKEN), &body)
}

pub(crate) fn tell_epochs(net: &Testnet, up: &[usize], slot: Option<u64>, changes: &[(Epoch, Value)]) {
    for &node in up {
        for epoch in slot.unwrap_or(0)..=slot.map_or(1, |slot| slot + 2) {
            let mut body =
                changes.iter().find(|(at, _)| *at == epoch).map_or(json!({}), |(_, body)| body.clone());
            body["epoch"] = json!(epoch.to_string());
            body["seed"] = json!(CHAIN.shuffling_seed(epoch));
            body["changes_before"] = json!(changes.iter().filter(|(at, _)| *at < epoch).count().to_string());
            post(node, &body, || net.post(node, "/sealcast/v1/chain/epochs", Some(TOKEN), &body));
        }
    }
}

/// What a chain's client does at the start of `slot`, for each node that is up.
pub(crate) fn tell(net: &Testnet, up: &[usize], slot: Option<u64>, changes: &[(Epoch, Value)]) {
    tell_epochs(net, up, slot, changes);
    for (&node, slot) in up.iter().filter_map(|node| Some((node, slot?))) {
        let body =
            json!({"slot": slot.to_string(), "values": [CHAIN.value(&net.network.spec, Slot(slot), 0)]});
        post(node, &body, || post_slot(net, node, &body));
    }
}

#[test]
#[ignore = "long"]
fn validators_and_nodes_join_leave_and_move_with_no_vote_missed() {
    let mut net = fed_from_outside(Shape { builders: 1, slot_ms: 1500, ..Shape::default() });
    // Node 3 runs from the start with eight keys, but neither it nor they are known to the chain.
    let newcomer = Identity::generate();
    let identity_file = net.path("3.key");
    identity::save(&newcomer, net.configs[3].identity.insert(identity_file)).unwrap();
    net.configs[3].signer.interop_keys = (48..56).map(ValidatorIndex).collect();
    let (joiner, port) = (identity::peer_id(&newcomer), net.configs[3].listen.insert(free_address()).port());
    let at = |port| format!("/ip4/127.0.0.1/udp/{port}");
    let deposit = |index| {
        let mut deposit = json!(Deposit::new(&SecretKey::interop(index)));
        deposit["operator"] = json!(joiner);
        deposit
    };
    let [_, mover, leaver] = [0, 1, 2].map(|node| net.network.roster.nodes()[node].clone());
    let new_home = free_address();
    let changes = [
        (
            3,
            json!({
                "nodes": [{"peer_id": joiner, "address": at(port)}],
                "deposits": (48..56).map(deposit).collect::<Vec<_>>(),
            }),
        ),
        (
            5,
            json!({
                "nodes": [RosterNode { active: false, ..leaver }],
                "exits": (32..48).map(|validator| validator.to_string()).collect::<Vec<_>>(),
                "moves": [{"validator": "0", "operator": joiner}],
            }),
        ),
        (8, json!({"nodes": [{"peer_id": mover.peer_id, "address": at(new_home.port())}]})),
    ];

    (0..4).for_each(|node| net.start(node));
    let mut up = vec![0, 1, 2, 3];
    tell(&net, &up, None, &changes);
    let mut doorbell = UdpSocket::bind(new_home).ok();
    doorbell.as_ref().unwrap().set_nonblocking(true).unwrap();
    for slot in 0..=13 {
        net.wait_for_slot(slot);
        if slot == 6 || slot == 7 {
            let node = if slot == 6 { 2 } else { 1 };
            net.wait_for_votes(node, slot - 1, 40);
            net.stop(node, Signal::KILL);
            up.retain(|&other| other != node);
        } else if slot == 10 {
            assert!(
                doorbell.take().unwrap().recv(&mut [0; 1500]).is_ok(),
                "nobody looked for node 1 at its new address"
            );
            // It is not told of the three changes again, so it must have kept them.
            net.configs[1].listen = Some(new_home);
            net.start(1);
            up.push(1);
        }
        // Each node has a client of its own. One for all would wait for every node's disk before it gave the first head.
        let (net, changes) = (&net, &changes);
        std::thread::scope(|clients| {
            up.iter().for_each(|&node| _ = clients.spawn(move || tell(net, &[node], Some(slot), changes)));
        });
    }

    // Node 1 and its 16 validators are down from early in slot 7, and barred in the slot of its restart.
    let expected = [(0..=2, 48), (3..=4, 56), (5..=6, 40), (7..=9, 24), (12..=12, 40)];
    for (slot, votes) in expected.into_iter().flat_map(|(slots, votes)| slots.map(move |slot| (slot, votes)))
    {
        let present = [true, !(7..12).contains(&slot), slot < 6, true];
        for node in (0..4).filter(|&node| present[node]) {
            let ended = || net.logged(node, "slot ended").into_iter().find(|line| line["slot"] == slot);
            assert_eq!(wait_for("the slot's end", ended)["votes"], votes, "node {node}, slot {slot}");
        }
    }
}

#[test]
#[ignore = "long"]
fn a_node_that_joins_or_leaves_the_roster_loses_no_vote_that_it_holds() {
    let mut net = fed_from_outside(Shape { nodes: 2, builders: 1, slot_ms: 2000, ..Shape::default() });
    let (newcomer, identity_file) = (Identity::generate(), net.path("2.key"));
    identity::save(&newcomer, net.configs[2].identity.insert(identity_file)).unwrap();
    let address = format!("/ip4/127.0.0.1/udp/{}", net.configs[2].listen.insert(free_address()).port());
    let leaver = RosterNode { active: false, ..net.network.roster.nodes()[1].clone() };
    let exits: Vec<_> = (24..48).map(|validator| validator.to_string()).collect();
    let changes = [
        (2, json!({"nodes": [{"peer_id": identity::peer_id(&newcomer), "address": address}]})),
        (3, json!({"nodes": [leaver], "exits": exits})),
    ];

    (0..3).for_each(|node| net.start(node));
    tell(&net, &[0, 1, 2], None, &changes);
    for (slot, votes) in (0..).zip([48, 48, 48, 24, 24]) {
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2], Some(slot), &changes);
        let mut most = [0; 3];
        wait_for("the slot's end", || {
            let is_over = net.slot() > slot;
            for (node, most) in most.iter_mut().enumerate() {
                let now = held(&net, node, slot).unwrap_or(0);
                assert!(now >= *most, "node {node} fell from {most} votes to {now} in slot {slot}");
                *most = now;
            }
            is_over.then_some(())
        });
        assert_eq!(most, [votes; 3], "slot {slot}");
    }
    assert_eq!(net.logged(2, "on the roster").len(), 1);
}

#[test]
fn only_the_chain_can_feed_a_node() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    let epoch = json!({"epoch": "0", "seed": CHAIN.shuffling_seed(0), "changes_before": "1"});
    for (token, status) in [(None, 401), (Some("guess"), 401), (Some(TOKEN), 409)] {
        assert_eq!(wait_for("the API", || net.post(0, "/sealcast/v1/chain/epochs", token, &epoch)).0, status);
    }
    net.configs[0].api.chain_token_file = None;
    refuses(&mut net.command(0), &["external", "--chain-token-file"]);
}

#[test]
fn a_slot_is_taken_only_with_a_nonce_of_the_nodes_present_life() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.begin_in(0);
    net.start(0);
    let old = wait_for("the API", || nonce(&net, 0));
    net.stop(0, Signal::KILL);
    net.start(0);
    let new = wait_for("the API", || nonce(&net, 0));
    for (nonce, status) in [(Value::Null, 400), (old, 409), (new, 200)] {
        let body = json!({"nonce": nonce, "slot": "0"});
        let (got, reply) = net.post(0, "/sealcast/v1/chain/slots", Some(TOKEN), &body).unwrap();
        assert!(got == status && reply.to_string().contains("nonce"), "{got}: {reply}");
    }
}

/// To open a named pipe that nobody reads never ends, as a write to a disk that hangs does not.
#[test]
fn a_node_follows_its_chain_and_counts_votes_while_its_disk_hangs() {
    let mut net = fed_from_outside(Shape { nodes: 2, slot_ms: 2000, ..Shape::default() });
    (0..2).for_each(|node| net.start(node));
    tell(&net, &[0, 1], None, &[]);
    let mut folders = std::fs::read_dir(net.configs[0].data_dir.join("chain")).unwrap();
    let draft = folders.next().unwrap().unwrap().path().join("recent.draft");
    let make_pipe =
        || std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success().then_some(());
    wait_for("the last save", make_pipe);
    for slot in 0..=5 {
        net.wait_for_slot(slot);
        tell(&net, &[0, 1], Some(slot), &[]);
    }
    // A busy machine may cost those slots a vote, so the chain goes on until one is whole.
    wait_for("all votes", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1], Some(slot), &[]);
        let mut ends = net.logged(0, "slot ended").into_iter();
        ends.find(|end| end["votes"] == 48 && end["slot"].as_u64() >= Some(3))
    });
}

#[test]
fn a_node_that_its_chain_has_never_fed_says_that_nobody_can_vote_there() {
    let mut net = fed_from_outside(Shape { nodes: 2, slot_ms: 500, ..Shape::default() });
    net.start(0);
    wait_for("a 503", || net.get(0, "/eth/v1/node/health").filter(|(status, _)| *status == 503));
}

#[test]
fn signers_in_a_node_and_apart_vote_for_the_first_of_two_heads_that_came_before_the_slot() {
    let mut net =
        fed_from_outside(Shape { nodes: 1, validators: 8, committees: 1, slot_ms: 2000, ..Shape::default() });
    net.configs[0].signer.interop_keys = (0..4).map(ValidatorIndex).collect();
    net.start(0);
    let (_apart, spec) = (start_signer(&net, "4-7", &[0]), &net.network.spec);
    let is_whole = |slot: u64| {
        tell_epochs(&net, &[0], Some(slot), &[]);
        let early = spec.slot_start(Slot(slot)) - Duration::from_millis(240);
        std::thread::sleep(early.saturating_sub(unix_time()));
        for head in 0..2 {
            let body = json!({"slot": slot.to_string(), "values": [CHAIN.value(spec, Slot(slot), head)]});
            post(0, &body, || post_slot(&net, 0, &body));
        }
        let Some(last) = slot.checked_sub(1) else { return false };
        let second = CHAIN.value(spec, Slot(last), 1).beacon_block_root.to_string();
        assert!(!net.get(0, &format!("/sealcast/v1/aggregates/{last}")).unwrap().1.contains(&second));
        held(&net, 0, last) == Some(8)
    };
    assert!((0..20).any(is_whole));
}

#[test]
fn nodes_notice_that_their_chain_has_told_them_other_stakes_nodes_or_keys_and_ban_nobody() {
    let mut net = fed_from_outside(Shape { nodes: 2, ..Shape::default() });
    net.configs[0].signer.interop_keys = "0-23,48".parse().unwrap();
    (0..2).for_each(|node| net.start(node));
    let (mut changes, mut slot) = ([Vec::new(), Vec::new()], 0);
    let first = &net.network.roster.nodes()[0];
    for (differences, votes, given) in [
        ("stakes", 48, [0, 1].map(|it| json!({"stakes": [{"validator": "0", "stake": it.to_string()}]}))),
        (
            "stakes and nodes",
            48,
            [0, 1].map(|stake| json!({"nodes": [RosterNode { stake, ..first.clone() }]})),
        ),
        (
            "keys and stakes and nodes",
            24,
            [48, 49].map(|it| json!({"deposits": [Deposit::new(&SecretKey::interop(it))]})),
        ),
    ] {
        changes.iter_mut().zip(given).for_each(|(all, new)| all.push((slot + 2, new)));
        wait_for(differences, || {
            net.wait_for_slot(slot);
            slot = net.slot();
            (0..2).for_each(|node| tell(&net, &[node], Some(slot), &changes[node]));
            slot += 1;
            let words = format!("its chain has given it other {differences}");
            let has_noticed =
                |node| net.get(node, "/sealcast/v1/node").is_some_and(|it| it.1.contains(&words));
            ((0..2).all(has_noticed) && net.logged(1, "slot ended").pop()?["votes"] == votes).then_some(())
        });
    }
    assert_eq!([0, 1].map(|node| net.metric(node, "sealcast_bans_total")), [Some(0.0); 2]);
}
