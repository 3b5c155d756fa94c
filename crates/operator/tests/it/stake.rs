//! Quorums by stake, as a subscriber sees them while nodes die and come back.

use std::io::{BufRead, BufReader};

use bls::SecretKey;
use certificate::Certificate;
use chain::{Deposit, Network};
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{Slot, ValidatorIndex};

use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell, tell_epochs};
use crate::signer::held;
use crate::support::{http, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

const QUORUMS: &str = "/sealcast/v1/events?topics=quorum";

/// The ids of the events, which are their slots.
pub(crate) fn subscribe(net: &Testnet, node: usize, after: Option<u64>) -> impl Iterator<Item = u64> + use<> {
    let request =
        || after.iter().fold(http().get(net.url(node, QUORUMS)), |it, id| it.header("Last-Event-ID", *id));
    let reply = wait_for("the API", || request().send().ok()).error_for_status().unwrap();
    BufReader::new(reply).lines().filter_map(|line| line.unwrap().strip_prefix("id:")?.trim().parse().ok())
}

fn data(net: &Testnet, node: usize, path: &str) -> Value {
    let (status, body) = net.get(node, &format!("/sealcast/v1/{path}")).unwrap();
    assert_eq!(status, 200, "{body}");
    serde_json::from_str::<Value>(&body).unwrap()["data"].take()
}

/// That with the most stake, checked against the root that node 1 gives.
pub(crate) fn certificate(net: &Testnet, node: usize, slot: u64) -> Certificate {
    let root =
        serde_json::from_value(data(net, 1, &format!("validator_sets/{slot}"))["root"].take()).unwrap();
    let best = data(net, node, &format!("certificates/{slot}?proofs=true"))[0].take();
    let certificate: Certificate = serde_json::from_value(best).unwrap();
    certificate.verify(&root).map(|()| certificate).unwrap()
}

#[test]
fn each_quorum_is_told_once_and_only_while_two_thirds_of_the_stake_votes() {
    const BUILDER: usize = 3;
    let mut net = Testnet::new(Shape { builders: 1, slot_ms: 2000, ..Shape::default() });
    // Nodes 1 and 2 have two thirds of the validators, and under 2% of the stake.
    net.network.registry.stake = vec![(ValidatorIndex(0), 16, 128).into()];
    net.begin_in(3);
    (0..4).for_each(|node| net.start(node));
    let first = subscribe(&net, BUILDER, None).next().unwrap();
    [BUILDER, 0].into_iter().for_each(|node| _ = net.stop(node, Signal::KILL));
    let without_stake = net.slot() + 1;

    net.start(BUILDER);
    let mut resumed = subscribe(&net, BUILDER, Some(first));
    net.wait_for_slot(without_stake + 1);
    assert!(certificate(&net, BUILDER, first).is_quorum(), "what it has announced, it can still prove");
    let of_the_small = certificate(&net, 2, without_stake);
    assert_eq!(
        (of_the_small.signers.count(), of_the_small.stake.0, of_the_small.total_stake.0),
        (32, 32, 2080)
    );

    net.start(0);
    let mut told = vec![first];
    while told[told.len() - 1] < without_stake {
        told.extend(resumed.next());
    }
    assert!(told.is_sorted_by(|a, b| a < b) && !told.contains(&without_stake), "{told:?}");

    // One that comes late to another node is told what it has missed.
    let last = told[told.len() - 1];
    net.wait_for_slot(last + 1);
    assert_eq!(subscribe(&net, 2, Some(last - 1)).next(), Some(last));
    assert!(subscribe(&net, 2, None).next() > Some(last));
}

#[test]
fn our_own_endpoints_refuse_by_name_what_they_do_not_know() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    let mut value = json!(CHAIN.value(&net.network.spec, Slot(0), 0));
    value["round"] = json!("2");
    let slot = wait_for("the API", || post_slot(&net, 0, &json!({"slot": "0", "values": [value]})));
    let homes = net.post(0, "/sealcast/v1/homes", None, &json!({"ids": ["1"], "epoch": "0"})).unwrap();
    let resumed = http().get(net.url(0, QUORUMS)).header("Last-Event-ID", u64::MAX).send().unwrap();
    for ((status, message), name) in [
        ((slot.0, slot.1.to_string()), "`values.0.round`"),
        ((homes.0, homes.1.to_string()), "`epoch`"),
        (net.get(0, "/sealcast/v1/events?topic=quorum").unwrap(), "`topic`"),
        ((resumed.status().as_u16(), resumed.text().unwrap()), "Last-Event-ID"),
    ] {
        assert!(status == 400 && message.contains(name), "{message}");
    }
    let proposer = json!([{"validator_index": "1", "fee_recipient": format!("0x{:040x}", 1), "extra": "1"}]);
    let standard = http().post(net.url(0, "/eth/v1/validator/prepare_beacon_proposer")).json(&proposer);
    assert_eq!(standard.send().unwrap().status(), 200);
}

#[test]
fn a_new_network_takes_the_stake_of_its_deposits() {
    let folder = tempfile::tempdir().unwrap();
    let mut deposits = [0, 1, 2, 3].map(|index| json!(Deposit::new(&SecretKey::interop(index))));
    (deposits[1]["stake"], deposits[3]["stake"]) = (json!("2048"), json!(32));
    for (name, half) in ["a.json", "b.json"].into_iter().zip(deposits.chunks(2)) {
        std::fs::write(folder.path().join(name), json!(half).to_string()).unwrap();
    }
    let arguments = ["network", "new", "network.toml", "--deposits", "a.json", "b.json"];
    assert!(sealcast().current_dir(&folder).args(arguments).output().unwrap().status.success());
    let validators = Network::load(&folder.path().join("network.toml")).unwrap().validators();
    assert!(ValidatorIndex::all(4).map(|it| validators.stakes().of(it)).eq([1, 2048, 1, 32]));
}

#[test]
fn the_quorums_of_slots_in_which_a_node_started_or_stopped_outlast_later_restarts() {
    let mut net = Testnet::new(Shape { nodes: 1, builders: 1, slot_ms: 1500, ..Shape::default() });
    net.begin_in(3);
    net.start(0);
    net.wait_for_slot(1);
    let mut told = Vec::new();
    for events in [2, 6] {
        net.start(1);
        told.extend(subscribe(&net, 1, told.last().copied()).take(events));
        net.stop(1, Signal::TERM);
    }
    net.start(1);
    let again = Vec::from_iter(subscribe(&net, 1, Some(0)).take_while(|slot| Some(slot) <= told.last()));
    assert!(told.iter().all(|slot| again.contains(slot)), "first {told:?}, and then {again:?}");
    assert!(told.iter().all(|slot| certificate(&net, 1, *slot).is_quorum()));
}

#[test]
fn a_quorum_is_told_again_when_the_chain_no_longer_has_its_epoch() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    tell(&net, &[0], None, &[]);
    let has_all_votes = |slot: &u64| {
        net.wait_for_slot(*slot);
        tell(&net, &[0], Some(*slot), &[]);
        net.wait_for_slot(slot + 1);
        held(&net, 0, *slot) == Some(48)
    };
    let [told, between, last] = Vec::from_iter((0..30).filter(has_all_votes).take(3))[..] else {
        panic!("no votes")
    };
    let first = Vec::from_iter(subscribe(&net, 0, Some(told)).take_while(|slot| *slot < last));
    assert!(first.contains(&between), "{first:?} lacks slot {between}");
    net.stop(0, Signal::KILL);
    std::fs::remove_dir_all(net.configs[0].data_dir.join("chain")).unwrap();
    net.start(0);
    tell_epochs(&net, &[0], Some(last), &[]);
    assert_eq!(Vec::from_iter(subscribe(&net, 0, Some(told)).take_while(|slot| *slot < last)), first);
}
