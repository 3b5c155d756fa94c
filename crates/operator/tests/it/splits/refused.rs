//! Many votes that a node off the roster refuses at once. None of their keys is called idle.

use bls::SecretKey;
use chain::Committees;
use serde_json::json;
use types::{
    AttestationData, BatchAttestation, Bitlist, SignatureBytes, SingleAttestation, Slot, ValidatorIndex,
};

use super::elsewhere::start_and_tell_the_first_slot;
use super::wait_for_a_plain_no;
use crate::answers::has_voted;
use crate::own_chain::{CHAIN, fed_from_outside, tell, tell_epochs};
use crate::signer::without_keys;
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

fn sign(net: &Testnet, keys: &[ValidatorIndex], data: &AttestationData) -> SignatureBytes {
    let keys = Vec::from_iter(keys.iter().map(|key| SecretKey::interop(key.0)));
    SecretKey::sum(&keys).unwrap().sign(&bls::Message::hash(net.network.spec.vote_root(data))).into()
}

fn assert_none_is_denied(net: &Testnet, slot: u64, keys: impl Iterator<Item = u32>) {
    let path = format!("/eth/v1/validator/liveness/{slot}");
    let denied = Vec::from_iter(
        keys.filter(|key| net.post(1, &path, None, &json!([key.to_string()])).unwrap().0 != 503),
    );
    assert!(denied.is_empty(), "these are called idle: {denied:?}");
}

#[test]
fn no_key_is_denied_of_thousands_of_late_singles_though_one_is_false() {
    const MANY: u32 = 3000;
    let mut net =
        without_keys(Shape { nodes: 2, builders: 1, validators: MANY + 1, committees: 1, slot_ms: 2000 });
    (0..3).for_each(|node| net.start(node));
    net.wait_until_ready(2);
    let data = net.network.development.value(&net.network.spec, Slot(wait_for_a_plain_no(&net, MANY)), 0);
    let single = |key: ValidatorIndex| {
        let signature = sign(&net, &[key.max(ValidatorIndex(1))], &data);
        SingleAttestation { committee_index: 0, attester_index: key.into(), data: data.clone(), signature }
    };
    let singles = json!(Vec::from_iter(ValidatorIndex::all(MANY).map(single)));
    assert_eq!(net.post(2, "/eth/v2/beacon/pool/attestations", None, &singles).unwrap().0, 400);
    net.wait_for_slot(net.slot() + 1);
    let slot = wait_for_a_plain_no(&net, MANY);
    assert_none_is_denied(&net, slot, (1..MANY).step_by(29));
    assert_eq!(has_voted(&net, slot, 0), [Some(false); 3], "it took a false vote");
}

/// Node 3, a stranger, is told only the first slots. It is given three of each committee's four votes, so many slots late.
fn assert_no_member_is_denied(lateness: u64) {
    let mut net =
        fed_from_outside(Shape { nodes: 3, builders: 1, validators: 256, committees: 64, slot_ms: 1000 });
    start_and_tell_the_first_slot(&mut net);
    let next_slot = || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1, 2], Some(slot), &[]);
        tell_epochs(&net, &[0, 1, 2], Some(slot + 1), &[]);
        slot
    };
    let slot = Slot((0..5 + lateness).map(|_| next_slot()).collect::<Vec<_>>()[4]);
    let committees: &Committees =
        &chain::Chain::development(&net.network).unwrap().committees(slot.0).unwrap();
    let data = CHAIN.value(&net.network.spec, slot, 0);
    let batch = |(members, committee_index): (&[ValidatorIndex], _)| {
        let signature = sign(&net, &members[..3], &data);
        BatchAttestation {
            committee_index,
            aggregation_bits: Bitlist::from_positions(4, 0..3),
            data: data.clone(),
            signature,
            batcher: members[0].into(),
            // Nobody gets as far as these.
            batch_seal: signature,
            batcher_signature: signature,
        }
    };
    let batches = json!(Vec::from_iter(committees.of_slot(slot).zip(0..).map(batch)));
    assert_eq!(net.post(3, "/sealcast/v1/batches", None, &batches).unwrap().0, 400);
    let idle = committees.committee(slot, 0)[3].0;
    let later = wait_for("a plain answer for another key", || {
        Some(next_slot()).filter(|it| has_voted(&net, *it, idle) == [Some(false); 3])
    });
    assert_none_is_denied(&net, later, committees.of_slot(slot).flat_map(|it| &it[..3]).map(|it| it.0));
}

#[test]
fn no_member_is_denied_of_a_slots_batches_at_a_stranger_whose_chain_is_down() {
    assert_no_member_is_denied(0);
}

#[test]
fn no_member_is_denied_of_batches_that_come_to_such_a_stranger_several_slots_late() {
    assert_no_member_is_denied(4);
}
