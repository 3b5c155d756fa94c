//! A chain corrects what it has told a node.

mod midway;

use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::{Value, json};
use types::{Epoch, Slot};

use super::{CHAIN, TOKEN, fed_from_outside, post_slot, tell, tell_epochs};
use crate::signer::{held, is_prepared};
use crate::stake::{certificate, subscribe};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

const READS: [&str; 3] = ["aggregates", "attestations", "certificates"];

fn give(net: &Testnet, node: usize, epoch: Epoch, seed: u64, mut body: Value) -> (u16, Value) {
    (body["epoch"], body["seed"]) = (json!(epoch.to_string()), json!(CHAIN.shuffling_seed(seed)));
    body["changes_before"] = json!("0");
    wait_for("the API", || net.post(node, "/sealcast/v1/chain/epochs", Some(TOKEN), &body))
}

fn statuses(net: &Testnet, node: usize, slot: u64) -> [u16; 3] {
    READS.map(|what| wait_for("the API", || net.get(node, &format!("/sealcast/v1/{what}/{slot}"))).0)
}

fn feed_folder(net: &Testnet) -> PathBuf {
    std::fs::read_dir(net.configs[0].data_dir.join("chain")).unwrap().next().unwrap().unwrap().path()
}

/// Each node's client tells it the running slot, until `is_done` of one that has ended. Gives that one.
fn run_until(net: &Testnet, changes: &[&[(Epoch, Value)]], is_done: impl Fn(u64) -> bool) -> u64 {
    let mut slot = net.network.spec.slot_at(unix_time()).map_or(0, |it| it.0 + 1);
    wait_for("a slot as it should be", || {
        net.wait_for_slot(slot);
        changes.iter().enumerate().for_each(|(node, changes)| tell(net, &[node], Some(slot), changes));
        slot += 1;
        net.wait_for_slot(slot);
        Some(slot - 1).filter(|slot| is_done(*slot))
    })
}

#[test]
fn a_node_that_missed_a_change_is_corrected_and_serves_nothing_of_the_wrong_committees() {
    let mut net = fed_from_outside(Shape { nodes: 2, slot_ms: 1500, ..Shape::default() });
    (0..2).for_each(|node| net.start(node));
    tell(&net, &[0, 1], None, &[]);
    let before = run_until(&net, &[&[], &[]], |slot| held(&net, 0, slot) == Some(48));
    let truth = [(before + 3, json!({"exits": ["30"], "stakes": [{"validator": "0", "stake": "5"}]}))];
    let epoch = truth[0].0;
    let wrong = run_until(&net, &[&[], &truth], |slot| slot >= epoch && held(&net, 0, slot) == Some(24));
    assert_eq!(statuses(&net, 0, wrong), [200; 3]);

    let (status, reply) = give(&net, 0, epoch, epoch, truth[0].1.clone());
    assert_eq!((status, &reply["data"]["changes"]), (200, &json!("1")), "{reply}");
    assert_eq!(give(&net, 0, epoch, epoch, json!({})).0, 409, "a delayed post does not undo it");
    assert_eq!(statuses(&net, 0, wrong), [503; 3]);
    (epoch..=wrong).for_each(|slot| tell_epochs(&net, &[0], Some(slot), &truth));
    assert_eq!(statuses(&net, 0, wrong), [503; 3]);
    for validator in ["3", "30", "40"] {
        let path = format!("/eth/v1/validator/liveness/{wrong}");
        assert_eq!(net.post(0, &path, None, &json!([validator])).unwrap().0, 503);
    }

    let healed =
        run_until(&net, &[&truth, &truth], |slot| (0..2).all(|node| held(&net, node, slot) == Some(47)));
    assert_eq!(certificate(&net, 0, healed).stake.0, 51);
    assert!(subscribe(&net, 0, Some(epoch - 1)).next().is_some_and(|slot| slot > wrong && slot <= healed));
    assert_eq!([0, 1].map(|node| net.metric(node, "sealcast_bans_total")), [Some(0.0); 2]);

    net.stop(0, Signal::KILL);
    net.start(0);
    wait_for("the stored slots", || (held(&net, 0, before) == Some(48)).then_some(()));
    assert_eq!((statuses(&net, 0, wrong), certificate(&net, 0, before).stake.0), ([503; 3], 48));
}

#[test]
fn a_slot_whose_epoch_is_replaced_after_its_seals_gets_all_its_votes_under_the_new_committees() {
    let mut net = fed_from_outside(Shape { nodes: 2, slot_ms: 4000, ..Shape::default() });
    (0..2).for_each(|node| net.start(node));
    tell(&net, &[0, 1], None, &[]);
    net.wait_for_slot(0);
    tell(&net, &[0, 1], Some(0), &[]);
    wait_for("the next slot", || (0..2).all(|node| is_prepared(&net, node, 1)).then_some(()));
    net.wait_for_slot(1);
    (0..2).for_each(|node| assert!(give(&net, node, 1, 99, json!({})).0 < 300));
    let head = json!({"slot": "1", "values": [CHAIN.value(&net.network.spec, Slot(1), 0)]});
    (0..2).for_each(|node| assert_eq!(post_slot(&net, node, &head).unwrap().0, 200));
    net.wait_for_slot(2);
    assert_eq!([0, 1].map(|node| certificate(&net, node, 1).stake.0), [48; 2]);
}

#[test]
fn a_slot_is_weighed_anew_if_only_its_stakes_are_replaced() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = "0-39".parse().unwrap();
    net.start(0);
    tell(&net, &[0], None, &[]);
    let slot = run_until(&net, &[&[]], |slot| slot > 0 && held(&net, 0, slot) == Some(40));
    assert_eq!(subscribe(&net, 0, Some(slot - 1)).next(), Some(slot));

    let heavy = [(slot, json!({"stakes": [{"validator": "47", "stake": "100"}]}))];
    assert_eq!(give(&net, 0, slot, slot, heavy[0].1.clone()).0, 200);
    assert_eq!(held(&net, 0, slot), Some(40));
    let light = [heavy[0].clone(), (slot + 3, json!({"stakes": [{"validator": "47", "stake": "1"}]}))];
    run_until(&net, &[&light], |later| later >= slot + 3 && held(&net, 0, later) == Some(40));
    assert!(subscribe(&net, 0, Some(slot - 1)).next() >= Some(slot + 3));
}

#[test]
fn a_stored_slot_is_served_only_while_it_verifies_under_an_epoch_that_the_node_has() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.configs[0].signer.interop_keys = "0-23".parse().unwrap();
    net.start(0);
    tell(&net, &[0], None, &[]);
    let slot = run_until(&net, &[&[]], |slot| held(&net, 0, slot) == Some(24));
    net.stop(0, Signal::TERM);
    std::fs::remove_file(feed_folder(&net).join("epochs.json")).unwrap();
    net.start(0);
    tell_epochs(&net, &[0], Some(slot + 1), &[]);
    tell_epochs(&net, &[0], Some(net.slot()), &[]);
    net.wait_until_ready(0);
    assert_eq!(statuses(&net, 0, slot), [503; 3]);
    for (seed, status) in [(slot, 200), (99, 503), (slot, 200)] {
        assert!(give(&net, 0, slot, seed, json!({})).0 < 300);
        assert_eq!(statuses(&net, 0, slot), [status; 3], "seed {seed}");
    }
}

#[test]
fn a_change_is_dropped_only_on_request() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    assert_eq!(give(&net, 0, 1, 1, json!({"exits": ["0"]})).0, 200);
    let (status, reply) = give(&net, 0, 1, 1, json!({"exits": ["1"]}));
    assert!(status == 409 && reply.to_string().contains("DELETE /sealcast/v1/chain/epochs/1"), "{reply}");
    for (token, status) in [("guess", 401), (TOKEN, 200)] {
        let request = http().delete(net.url(0, "/sealcast/v1/chain/epochs/1")).bearer_auth(token);
        assert_eq!(request.send().unwrap().status(), status);
    }
    assert_eq!(give(&net, 0, 1, 1, json!({"exits": ["1"]})).0, 200);
    let duties = net.post(0, "/eth/v1/validator/duties/attester/1", None, &json!(["0", "1"])).unwrap().1;
    assert_eq!(
        Vec::from_iter(duties["data"].as_array().unwrap().iter().map(|it| &it["validator_index"])),
        ["0"]
    );
}

#[test]
fn an_epoch_gets_its_200_only_once_it_is_on_the_disk() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    tell_epochs(&net, &[0], None, &[]);
    let in_the_way = feed_folder(&net).join("epochs.draft");
    wait_for("the last save", || std::fs::create_dir(&in_the_way).ok());
    let (status, reply) = give(&net, 0, 2, 2, json!({}));
    assert_eq!((status, &reply["data"]["epoch"]), (202, &json!("2")), "{reply}");
    std::fs::remove_dir(in_the_way).unwrap();
    wait_for("a 200", || (give(&net, 0, 2, 2, json!({})).0 == 200).then_some(()));
}
