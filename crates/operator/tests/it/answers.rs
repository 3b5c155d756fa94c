//! What a node says of slots that it was not there for, and of its own health.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use bls::SecretKey;
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{PublicKeyBytes, SingleAttestation, Slot, ValidatorIndex};

use crate::signer::{held, without_keys};
use crate::support::{http, wait_for};
use crate::testnet::{Shape, Testnet};

/// Validator 0 votes through node 0, and validator 1 nowhere. Node 1 has no keys.
fn pair() -> Testnet {
    let mut net = without_keys(Shape { nodes: 2, validators: 8, committees: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = [ValidatorIndex(0)].into_iter().collect();
    net
}

/// Nodes early in a slot that outlasts the test.
fn in_a_long_slot(nodes: u32) -> Testnet {
    let mut net =
        without_keys(Shape { nodes, validators: 8, committees: 1, slot_ms: 600_000, ..Shape::default() });
    net.network.spec.genesis_time -= 601;
    net.network.save(&net.configs[0].network).unwrap();
    net
}

/// Submits a validator's vote as a client would, in a network of one committee.
fn vote(net: &Testnet, node: usize, validator: u32) {
    let spec = &net.network.spec;
    wait_for("a vote to be taken", || {
        let data = net.network.development.value(spec, Slot(net.slot()), 0);
        let signature = SecretKey::interop(validator).sign(&bls::Message::hash(spec.vote_root(&data))).into();
        let single =
            SingleAttestation { committee_index: 0, attester_index: validator.into(), data, signature };
        let reply = http().post(net.url(node, "/eth/v2/beacon/pool/attestations")).json(&[single]).send();
        reply.ok().filter(|reply| reply.status() == 200)
    });
}

fn status(net: &Testnet, node: usize, path: &str) -> Option<u16> {
    net.get(node, path).map(|(status, _)| status)
}

fn is_syncing(net: &Testnet, node: usize) -> Option<bool> {
    serde_json::from_str::<Value>(&net.get(node, "/eth/v1/node/syncing")?.1).ok()?["data"]["is_syncing"]
        .as_bool()
}

/// Whether node 1 says that the validator voted, by `liveness`, `voted` and `votes`. None where it does not know.
fn has_voted(net: &Testnet, slot: u64, validator: u32) -> [Option<bool>; 3] {
    wait_for("the slot's end", || net.metric(1, "sealcast_slot").filter(|ended| *ended >= slot as f64));
    let ask = |path: String, body| {
        let (status, mut reply) = net.post(1, &path, None, &json!([body])).unwrap();
        assert!([200, 503].contains(&status), "{reply}");
        (status == 200).then(|| reply["data"].take())
    };
    let live = ask(format!("/eth/v1/validator/liveness/{slot}"), json!(validator.to_string()));
    let key = PublicKeyBytes::from(&SecretKey::interop(validator).public_key());
    let voted = ask(format!("/sealcast/v1/voted/{slot}"), json!(key));
    let fate = net.get(1, &format!("/sealcast/v1/votes/{slot}?id={validator}")).unwrap().1;
    [
        live.map(|live| live[0]["is_live"] == true),
        voted.map(|voted| voted != json!([])),
        (!fate.contains("\"unknown\"")).then(|| fate.contains("\"counted\"")),
    ]
}

/// A node that refused everything would pass the rest.
fn wait_for_a_plain_answer(net: &Testnet) {
    wait_for("a slot that node 1 has seen", || {
        let slot = net.slot();
        ([0, 1].map(|validator| has_voted(net, slot, validator)) == [[Some(true); 3], [Some(false); 3]])
            .then_some(())
    });
}

#[test]
fn a_node_that_was_paused_through_a_slot_neither_serves_it_nor_says_who_did_not_vote() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    wait_for_a_plain_answer(&net);
    // The next slot is prepared by then, which used to be taken for having run it.
    let slot =
        wait_for("the next slot", || Some(net.slot() + 1).filter(|next| held(&net, 1, *next).is_some()));
    net.signal(1, Signal::STOP);
    let slot = slot.max(net.slot());
    net.wait_for_slot(slot + 2);
    net.signal(1, Signal::CONT);
    assert_eq!(has_voted(&net, slot, 1), [None; 3]);
    for path in ["aggregates", "attestations"] {
        assert_eq!(status(&net, 1, &format!("/sealcast/v1/{path}/{slot}")), Some(503));
    }
    wait_for_a_plain_answer(&net);
}

#[test]
fn a_node_that_loses_its_peers_is_not_ready_and_says_of_nobody_that_they_did_not_vote() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    net.wait_until_ready(1);
    net.stop(0, Signal::KILL);
    wait_for("a 206", || status(&net, 1, "/eth/v1/node/health").filter(|status| *status == 206));
    wait_for("it to be syncing", || is_syncing(&net, 1).filter(|is| *is));
    assert_eq!(net.metric(1, "sealcast_ready"), Some(0.0));
    // What it is owed, it serves all the same.
    let slot =
        wait_for("an ended slot", || Some(net.slot() - 1).filter(|slot| held(&net, 1, *slot) == Some(0)));

    net.start(0);
    net.wait_until_ready(1);
    wait_for_a_plain_answer(&net);
    assert_eq!(has_voted(&net, slot, 1), [None; 3]);
}

#[test]
fn a_node_that_has_not_caught_up_takes_votes_and_serves_no_part_of_the_slot() {
    let mut net = in_a_long_slot(2);
    net.start(1);
    vote(&net, 1, 1);
    let stream =
        http().get(net.url(1, "/sealcast/v1/events")).timeout(Duration::from_secs(1)).send().unwrap();
    assert_eq!(BufReader::new(stream).lines().map_while(Result::ok).find(|it| it.starts_with("data")), None);
    assert_eq!(status(&net, 1, "/sealcast/v1/aggregates/1"), Some(503));
    assert_eq!((status(&net, 1, "/eth/v1/node/health"), is_syncing(&net, 1)), (Some(206), Some(true)));
}

#[test]
fn a_node_that_starts_before_the_votes_are_due_takes_them_as_soon_as_it_hears_a_peer() {
    let mut net = in_a_long_slot(2);
    (0..2).for_each(|node| net.start(node));
    wait_for("it to stop syncing", || is_syncing(&net, 1).filter(|is| !is));
}

#[test]
fn a_vote_that_was_confirmed_outlives_a_kill() {
    // On a roster of one, no peer can have saved it.
    let mut net = in_a_long_slot(1);
    net.start(0);
    for validator in 0..3 {
        vote(&net, 0, validator);
        net.stop(0, Signal::KILL);
        net.start(0);
        wait_for("the confirmed votes", || held(&net, 0, 1).filter(|votes| *votes == validator + 1));
    }
}

#[test]
fn votes_count_though_nothing_can_be_written() {
    let mut net = in_a_long_slot(1);
    net.configs[0].data_dir = net.path("network.toml/data");
    net.start(0);
    vote(&net, 0, 0);
    wait_for("the vote", || held(&net, 0, 1).filter(|votes| *votes == 1));
    wait_for("a warning", || net.logged(0, "cannot write").pop());
}

#[test]
fn ended_slots_are_served_after_a_restart_and_one_that_was_cut_short_is_not() {
    let mut net = pair();
    (0..2).for_each(|node| net.start(node));
    let slot = wait_for("a final slot", || {
        Some(net.slot().checked_sub(1)?).filter(|it| held(&net, 1, *it) == Some(1))
    });
    let served = |net: &Testnet, path| net.get(1, &format!("/sealcast/v1/{path}/{slot}"));
    let before = ["aggregates", "attestations"].map(|path| served(&net, path));
    // One thread writes both, in order, and a vote is written before its reply.
    vote(&net, 1, 2);
    net.stop(1, Signal::KILL);
    let missed = net.slot();
    net.wait_for_slot(missed + 1);
    net.start(1);
    wait_for("the slot", || held(&net, 1, slot));
    assert_eq!(["aggregates", "attestations"].map(|path| served(&net, path)), before);
    assert_eq!(status(&net, 1, &format!("/sealcast/v1/aggregates/{missed}")), Some(503));
}
