//! A slot that is run again, after a restart, beside a beacon node with another schedule of forks.

use std::sync::Arc;

use bls::{Message, SecretKey};
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use types::{
    AttestationData, BatchAttestation, Bitlist, Fork, Hash256, SignatureBytes, SingleAttestation, Slot, Spec,
    ValidatorIndex,
};

use super::beacon_node::{FakeBeaconNode, on_beacon_chain};
use crate::answers::in_a_long_slot;
use crate::restarts::{read, recent, restart_without_the_votes};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::Testnet;

fn sign(keys: &[u32], root: Hash256) -> SignatureBytes {
    let keys = Vec::from_iter(keys.iter().map(|key| SecretKey::interop(*key)));
    SecretKey::sum(&keys).unwrap().sign(&Message::hash(root)).into()
}

/// Posts a single or a batch until the node confirms it.
fn confirm(net: &Testnet, spec: &Spec, data: &AttestationData, members: &[u32]) {
    let (signature, batcher, data) = (sign(members, spec.vote_root(data)), members[0], data.clone());
    let bits = Bitlist::from_positions(8, members.iter().map(|it| *it as usize));
    let (path, item): (_, Value) = match members {
        [_] => (
            "/eth/v2/beacon/pool/attestations",
            json!(SingleAttestation { committee_index: 0, attester_index: batcher.into(), data, signature }),
        ),
        _ => (
            "/sealcast/v1/batches",
            json!(BatchAttestation {
                committee_index: 0,
                signature,
                batcher: batcher.into(),
                batch_seal: sign(members, spec.seal_root(data.slot, 0, ValidatorIndex(batcher))),
                batcher_signature: sign(&[batcher], spec.membership_root(data.slot, 0, &bits)),
                aggregation_bits: bits,
                data,
            }),
        ),
    };
    let post = || http().post(net.url(0, path)).json(&[&item]).send().ok();
    wait_for("a confirmation", || post().filter(|reply| reply.status() == 200));
}

#[test]
fn a_vote_under_the_new_fork_is_not_added_to_an_earlier_lifes_aggregate_under_the_old() {
    let (mut net, runtime) = (in_a_long_slot(1), Runtime::new().unwrap());
    net.network.spec = on_beacon_chain(net.network.spec.clone());
    net.network.save(&net.configs[0].network).unwrap();
    let old = net.network.spec.clone();
    let moved = Fork { version: [6, 0, 0, 0].into(), ..old.forks.at(0).unwrap() };
    let new = Spec { forks: vec![moved].into(), ..old.clone() };
    let [first, second] = [&old, &new].map(|spec| {
        let node = runtime.block_on(FakeBeaconNode::start(spec, 8, Arc::new(unix_time)));
        node.behaviour.lock().blocks.push((spec.slot_start(Slot(1)), Slot(1)));
        vec![node.url]
    });
    let best = |net: &Testnet| {
        let best = read(net, 0, "/sealcast/v1/aggregates/1")["data"][0].clone();
        serde_json::from_value::<(Bitlist, SignatureBytes)>(json!([
            best["aggregation_bits"],
            best["signature"]
        ]))
        .unwrap()
    };

    net.configs[0].beacon_nodes = first;
    net.start(0);
    let value = read(&net, 0, "/eth/v1/validator/attestation_data?slot=1&committee_index=0");
    let data: AttestationData = serde_json::from_value(value["data"].clone()).unwrap();
    let sum_of = |voters: &[u32]| {
        (Bitlist::from_positions(8, voters.iter().map(|it| *it as usize)), sign(voters, old.vote_root(&data)))
    };
    confirm(&net, &old, &data, &[0, 1, 2]);
    assert_eq!(best(&net), sum_of(&[0, 1, 2]));
    wait_for("the disk", || std::fs::metadata(recent(&net).join("served-0")).ok().filter(|it| it.len() > 0));

    net.configs[0].beacon_nodes = second;
    restart_without_the_votes(&mut net);
    // The core then has no use for a single of 3 or 4, and the best aggregate lacks both.
    confirm(&net, &old, &data, &[1, 3, 4]);
    confirm(&net, &new, &data, &[3]);
    confirm(&net, &old, &data, &[4]);
    assert_eq!(best(&net), sum_of(&[0, 1, 2, 4]));
}
