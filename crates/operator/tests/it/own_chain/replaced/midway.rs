//! What a node answers between the steps of a correction, and what its clients are left with.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use bls::SecretKey;
use chain::Deposit;
use types::{Bitlist, SingleAttestation};

use super::*;
use crate::signer::start_signer;

/// Long enough for a stream to have looked at every slot.
const BETWEEN_STEPS: Duration = Duration::from_millis(400);

/// Nodes of eight keys that they do not hold, early in a slot 1 that outlasts the test. They have its epoch and its value.
fn in_a_long_slot(nodes: u32) -> Testnet {
    let shape = Shape { nodes, validators: 8, committees: 1, slot_ms: 600_000, ..Shape::default() };
    let mut net = fed_from_outside(shape);
    net.configs.iter_mut().for_each(|config| config.signer = ::signer::Settings::default());
    net.network.spec.genesis_time = unix_time().as_secs() - 601;
    net.network.protocol = toml::toml! { row_size = 4 };
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    tell(&net, &[0], None, &[]);
    net
}

fn give_head(net: &Testnet) {
    let head = json!({"slot": "1", "values": [CHAIN.value(&net.network.spec, Slot(1), 0)]});
    assert_eq!(post_slot(net, 0, &head).unwrap().0, 200);
    net.wait_until_ready(0);
}

fn vote(net: &Testnet, validator: u32) -> (u16, Value) {
    let (spec, attester_index) = (&net.network.spec, validator.into());
    let data = CHAIN.value(spec, Slot(1), 0);
    let signature = SecretKey::interop(validator).sign(&bls::Message::hash(spec.vote_root(&data))).into();
    let single = SingleAttestation { committee_index: 0, attester_index, data, signature };
    let reply = http().post(net.url(0, "/eth/v2/beacon/pool/attestations")).json(&[single]).send().unwrap();
    (reply.status().as_u16(), reply.json().unwrap_or_default())
}

fn read(net: &Testnet, path: &str) -> Value {
    let (status, body) = net.get(0, &format!("/sealcast/v1/{path}")).unwrap();
    assert_eq!(status, 200, "{body}");
    serde_json::from_str(&body).unwrap()
}

fn forget(net: &Testnet, epoch: Epoch) {
    let request = http().delete(net.url(0, &format!("/sealcast/v1/chain/epochs/{epoch}")));
    assert_eq!(request.bearer_auth(TOKEN).send().unwrap().status(), 200);
}

#[test]
fn the_quorum_stream_waits_for_a_dropped_epoch() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    tell(&net, &[0], None, &[]);
    let slot = run_until(&net, &[&[]], |slot| slot > 0 && held(&net, 0, slot) == Some(48));
    let later = run_until(&net, &[&[]], |slot| held(&net, 0, slot) == Some(48));
    forget(&net, slot);
    (slot + 1..=later).for_each(|slot| tell_epochs(&net, &[0], Some(slot), &[]));
    let mut quorums = subscribe(&net, 0, Some(slot - 1));
    std::thread::sleep(BETWEEN_STEPS);
    tell_epochs(&net, &[0], Some(slot), &[]);
    assert_eq!(quorums.next(), Some(slot));
}

#[test]
fn the_aggregate_stream_tells_of_a_dropped_epoch_once_that_is_back() {
    let net = in_a_long_slot(1);
    give_head(&net);
    wait_for("a vote", || (vote(&net, 0).0 == 200).then_some(()));
    forget(&net, 1);
    let events = BufReader::new(http().get(net.url(0, "/sealcast/v1/events")).send().unwrap());
    std::thread::sleep(BETWEEN_STEPS);
    tell(&net, &[0], None, &[]);
    // The third comment comes after half a minute.
    let lines = events.lines().map(Result::unwrap).take(6);
    let told =
        lines.filter_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data:")?).ok()).next();
    let bits: Bitlist = serde_json::from_value(told.expect("no event")["aggregation_bits"].take()).unwrap();
    assert_eq!(bits.count(), 1);
}

#[test]
fn a_slot_that_is_dropped_or_replaced_takes_no_vote_and_a_replaced_one_has_the_true_root() {
    let net = in_a_long_slot(1);
    give_head(&net);
    wait_for("a vote", || (vote(&net, 0).0 == 200).then_some(()));
    let reason = |validator| vote(&net, validator).1["failures"][0]["reason"].take();
    forget(&net, 1);
    assert_eq!(reason(1), "too_early");
    assert_eq!(give(&net, 0, 1, 1, json!({"exits": ["7"]})).0, 200);
    assert_eq!(reason(1), "other_committees");
    assert_eq!(read(&net, "validator_sets/1")["data"]["validators"], "7");

    forget(&net, 1);
    tell(&net, &[0], None, &[]);
    assert_eq!((vote(&net, 1).0, held(&net, 0, 1)), (200, Some(2)));
}

#[test]
fn a_slot_that_has_begun_with_no_vote_takes_the_homes_of_a_correction() {
    let net = in_a_long_slot(8);
    wait_for("the slot", || (net.get(0, "/sealcast/v1/homes?id=0&slot=1")?.0 == 200).then_some(()));
    let homes = || read(&net, "homes?id=0,7&slot=1")["data"].take();
    assert_ne!(homes()[0]["home"], homes()[1]["home"]);
    let moves = json!({"moves": [{"validator": "0", "operator": net.network.roster.nodes()[7].peer_id}]});
    assert_eq!(give(&net, 0, 1, 1, moves).0, 200);
    assert_eq!(homes()[0]["home"], homes()[1]["home"]);
}

#[test]
fn a_slot_that_ran_without_one_of_the_chains_nodes_is_not_witnessed() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    tell(&net, &[0], None, &[]);
    let is_witnessed = |net: &Testnet, slot| read(net, &format!("aggregates/{slot}"))["witnessed"] == true;
    let slot = run_until(&net, &[&[]], |slot| held(&net, 0, slot) == Some(48) && is_witnessed(&net, slot));
    let peer_id = node::identity::peer_id(&node::identity::Identity::generate());
    let joined = json!({"nodes": [{"peer_id": peer_id, "address": "/ip4/127.0.0.1/udp/1"}]});
    assert_eq!(give(&net, 0, slot, slot, joined).0, 200);
    assert_eq!((held(&net, 0, slot), is_witnessed(&net, slot)), (Some(48), false));
    net.stop(0, Signal::TERM);
    net.start(0);
    wait_for("the stored slot", || (held(&net, 0, slot) == Some(48)).then_some(()));
    assert!(!is_witnessed(&net, slot));
}

#[test]
fn a_remote_signer_follows_a_key_to_its_true_index() {
    let mut net = fed_from_outside(Shape { nodes: 1, validators: 8, committees: 1, ..Shape::default() });
    net.configs[0].signer = ::signer::Settings::default();
    net.start(0);
    let _signer = start_signer(&net, "0-8", &[0]);
    let deposits = |keys: &[u32]| json!({"deposits": Vec::from_iter(keys.iter().map(|key| Deposit::new(&SecretKey::interop(*key))))});
    let wrong = [(1, deposits(&[8]))];
    tell(&net, &[0], None, &wrong);
    run_until(&net, &[&wrong], |slot| held(&net, 0, slot) == Some(9));
    forget(&net, 1);
    net.stop(0, Signal::TERM);
    net.start(0);
    let truth = [(1, deposits(&[9, 8]))];
    tell(&net, &[0], None, &truth);
    let first = net.slot() + 3;
    run_until(&net, &[&truth], |slot| slot >= first && held(&net, 0, slot) == Some(9));
}

#[test]
fn a_remote_signer_reads_its_duties_again_if_the_running_epoch_is_replaced() {
    let mut net = fed_from_outside(Shape { nodes: 1, committees: 1, ..Shape::default() });
    (net.configs[0].signer, net.network.spec.slots_per_epoch) = (::signer::Settings::default(), 8);
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    let _signer = start_signer(&net, "0-47", &[0]);
    assert!(give(&net, 0, 0, 0, json!({})).0 < 300);
    let run = |slot: u64| {
        net.wait_for_slot(slot);
        let head = json!({"slot": slot.to_string(), "values": [format!("0x{slot:064x}")]});
        assert_eq!(post_slot(&net, 0, &head).unwrap().0, 200);
        net.wait_for_slot(slot + 1);
        held(&net, 0, slot).unwrap_or(0)
    };
    let first = (0..4).find(|slot| run(*slot) > 0).expect("no vote");
    assert_eq!(give(&net, 0, 0, 0, json!({"exits": ["0", "1", "2", "3", "4", "5", "6", "7"]})).0, 200);
    // Only the six that have voted in this epoch may not do so again.
    let most = (first + 1..8).map(run).max();
    assert_eq!(most, Some(5));
}
