//! Votes that clients give to a node which is a stranger to the roster.

use bls::SecretKey;
use serde_json::json;
use types::{SingleAttestation, Slot};

use crate::signer::without_keys;
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

/// Gives the `stranger` all the singles of slot after slot, until node 0 has ended one with all of them.
fn deliver(net: &Testnet, stranger: usize, validators: u32) {
    let (spec, keys) = (&net.network.spec, Vec::from_iter((0..validators).map(SecretKey::interop)));
    wait_for("all of a stranger's votes at the roster", || {
        let slot = net.slot() + 2;
        let data = net.network.development.value(spec, Slot(slot), 0);
        let message = bls::Message::hash(spec.vote_root(&data));
        let single = |(attester_index, key): (u64, &SecretKey)| {
            let (data, signature) = (data.clone(), key.sign(&message).into());
            SingleAttestation { committee_index: 0, attester_index, data, signature }
        };
        let singles = json!(Vec::from_iter((0..).zip(&keys).map(single)));
        net.wait_for_slot(slot);
        net.post(stranger, "/eth/v2/beacon/pool/attestations", None, &singles);
        let mut ended = net.logged(0, "slot ended").into_iter();
        ended.find(|line| line["votes"] == validators)
    });
}

#[test]
fn a_stranger_delivers_many_times_the_singles_that_its_share_holds() {
    let validators = 600;
    let mut net = without_keys(Shape { nodes: 1, builders: 1, validators, committees: 1, slot_ms: 3000 });
    net.configs[0].guests.stranger_bytes_per_second = 16 << 10;
    (0..2).for_each(|node| net.start(node));
    net.wait_until_ready(1);
    deliver(&net, 1, validators);
}

#[test]
fn a_stranger_delivers_its_votes_though_an_idle_one_has_the_only_place() {
    let mut net = without_keys(Shape { nodes: 1, builders: 2, validators: 8, committees: 1, slot_ms: 2000 });
    net.configs[0].guests.max_guests = 1;
    (0..2).for_each(|node| net.start(node));
    net.wait_until_ready(1);
    net.start(2);
    deliver(&net, 2, 8);
    wait_for("the place that it has earned", || net.metric(0, "sealcast_guests").filter(|it| *it == 2.0));
}
