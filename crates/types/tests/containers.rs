//! Encodings and signing roots, held against containers that are declared with compile-time limits.
#![cfg(test)]

use sealcast_types::{
    Attestation, AttestationData, BatchAttestation, Bitlist, Checkpoint, Domain, Hash256, SignatureBytes,
    SingleAttestation, Slot, Spec, WireAttestation,
};
use ssz::{Decode, Encode};
use ssz_types::typenum::{U64, U2048, U16384, U131072, Unsigned};
use ssz_types::{BitList, BitVector};
use tree_hash::TreeHash;

fn value() -> AttestationData {
    let checkpoint = |epoch| Checkpoint { epoch, root: Hash256::repeat_byte(epoch as u8) };
    let (source, target) = (checkpoint(8), checkpoint(9));
    AttestationData { slot: Slot(9), index: 0, beacon_block_root: Hash256::repeat_byte(1), source, target }
}

fn membership_root_agrees<Limit: Unsigned + Clone>(spec: Spec) {
    #[derive(tree_hash_derive::TreeHash)]
    struct BatcherPreimage<Limit: Unsigned + Clone> {
        slot: u64,
        committee_index: u64,
        aggregation_bits: BitList<Limit>,
    }
    for len in [2, 8, 255, 256, 257, Limit::USIZE] {
        let bits = Bitlist::from_positions(len, [0, len - 1]);
        let aggregation_bits = BitList::<Limit>::from_ssz_bytes(&bits.as_ssz_bytes()).unwrap();
        let preimage = BatcherPreimage { slot: 9, committee_index: 63, aggregation_bits };
        assert_eq!(
            spec.membership_root(Slot(9), 63, &bits),
            spec.signing_root(preimage.tree_hash_root(), Domain::Batcher, 0)
        );
    }
}

#[test]
fn a_membership_root_follows_the_networks_committee_limit() {
    membership_root_agrees::<U16384>(Spec::larchmont());
    membership_root_agrees::<U2048>(Spec::ethereum(1));
}

#[test]
fn a_fork_changes_the_domain_from_its_first_epoch_in_every_clone() {
    // Ethereum's main network has the fork digest 6a95a1a9 in Deneb, and ad532ceb in Electra.
    let root: Hash256 = "0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95".parse().unwrap();
    let spec = Spec { genesis_validators_root: root, fork_version: [4, 0, 0, 0].into(), ..Spec::ethereum(1) };
    let clone = spec.clone();
    spec.forks.replace(vec![sealcast_types::Fork {
        name: "electra".into(),
        epoch: 7,
        version: [5, 0, 0, 0].into(),
        deadlines: Default::default(),
    }]);
    let digest = |epoch| hex::encode(&clone.domain(Domain::BeaconAttester, epoch)[4..8]);
    assert_eq!([digest(6), digest(7)], ["6a95a1a9", "ad532ceb"]);
}

#[test]
fn domains_are_ethereums() {
    // The fork digest of Ethereum's main network at genesis is b5303f2a.
    let root: Hash256 = "0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95".parse().unwrap();
    let spec = Spec { genesis_validators_root: root, fork_version: [0; 4].into(), ..Spec::ethereum(1) };
    assert_eq!(hex::encode(&spec.domain(Domain::BeaconAttester, 0)[..8]), "01000000b5303f2a");
    assert_eq!(hex::encode(&spec.domain(Domain::Batcher, 0)[..8]), "0b0000ffb5303f2a");
}

#[test]
fn singles_and_batches_have_the_standard_ssz_and_json() {
    let signature = SignatureBytes([0xab; 96]);
    let single = SingleAttestation { committee_index: 3, attester_index: 77, data: value(), signature };
    let batch = BatchAttestation {
        committee_index: 3,
        aggregation_bits: Bitlist::from_positions(10, [0, 9]),
        data: value(),
        signature,
        batcher: 77,
        batch_seal: signature,
        batcher_signature: signature,
    };
    let json = serde_json::to_value(&batch).unwrap();
    assert_eq!(
        [&json["batcher"], &json["aggregation_bits"], &json["data"]["source"]["epoch"]],
        ["77", "0x0106", "8"]
    );
    assert_eq!(serde_json::from_value::<BatchAttestation>(json).unwrap(), batch);

    for (wire, selector, len) in
        [(WireAttestation::Single(single), 0, 240), (WireAttestation::Batch(batch), 1, 438)]
    {
        let bytes = wire.as_ssz_bytes();
        assert_eq!((bytes[0], bytes.len() - 1), (selector, len));
        assert_eq!(WireAttestation::from_ssz_bytes(&bytes), Ok(wire));
    }
}

#[test]
fn an_on_chain_attestation_is_packed_as_electra_does() {
    #[derive(ssz_derive::Decode)]
    struct Electra {
        aggregation_bits: BitList<U131072>,
        data: AttestationData,
        _signature: [u8; 96],
        committee_bits: BitVector<U64>,
    }
    let (spec, signature) = (Spec::ethereum(1 << 20), bls::Signature::identity());
    let (first, second) = (Bitlist::from_positions(3, [1]), Bitlist::from_positions(2, [0]));
    let packed = Attestation::pack(&spec, value(), [(2, &first, &signature), (40, &second, &signature)]);

    let theirs = Electra::from_ssz_bytes(&packed.to_ssz()).unwrap();
    assert_eq!(theirs.aggregation_bits.iter().collect::<Vec<_>>(), [false, true, false, true, false]);
    assert_eq!((0..64).filter(|at| theirs.committee_bits.get(*at).unwrap()).collect::<Vec<_>>(), [2, 40]);
    assert_eq!(theirs.data, value());
    assert_eq!(Attestation::from_ssz(&spec, &packed.to_ssz()), Ok(packed));
}

#[test]
fn gloas_hashes_an_aggregate_as_the_consensus_specs_do() {
    let (spec, signature) = (Spec::ethereum(1), bls::Signature::identity());
    let root = |len| {
        let bits = Bitlist::from_positions(len, [0, len - 1]);
        let packed = Attestation::pack(&spec, AttestationData::default(), [(2, &bits, &signature)]);
        hex::encode(&packed.root(&spec)[..4])
    };
    // From eth-consensus-specs 1.7.0a13. A subtree ends after 256 bits, and the next after 1,280.
    let lengths = [5, 256, 257, 1281, 2048];
    assert_eq!(lengths.map(root), ["c35988d4", "3131d7d8", "fe347f3f", "ccbd0fd9", "754e40aa"]);
    let (version, deadlines) = Default::default();
    spec.forks.replace(vec![sealcast_types::Fork { name: "gloas".into(), epoch: 0, version, deadlines }]);
    assert_eq!(lengths.map(root), ["ae264c32", "e05a5738", "f54b4f97", "057980f1", "588e9907"]);
}

#[test]
fn a_chains_own_value_has_its_own_json_root_and_domain() {
    #[derive(tree_hash_derive::TreeHash)]
    struct OwnValue {
        slot: u64,
        value: Hash256,
    }
    let (spec, bytes) = (Spec::ethereum(1), Hash256::repeat_byte(1));
    let (own, json) =
        (AttestationData::own(Slot(70), bytes), serde_json::json!({"slot": "70", "value": bytes}));
    assert_eq!(serde_json::to_value(&own).unwrap(), json);
    assert_eq!(serde_json::from_value::<AttestationData>(json).unwrap(), own);
    assert_eq!(AttestationData::from_ssz_bytes(&own.as_ssz_bytes()).unwrap(), own);

    let root = OwnValue { slot: 70, value: bytes }.tree_hash_root();
    assert_eq!(spec.vote_root(&own), spec.signing_root(root, Domain::OwnValue, 2));
    assert_eq!(spec.domain(Domain::OwnValue, 2)[..4], [0x53, 0x56, 0, 1]);

    let with_a_source = AttestationData { source: value().source, ..own.clone() };
    assert!(spec.check_index(&own).is_ok() && spec.check_index(&with_a_source).is_err());
    let mut both = serde_json::to_value(value()).unwrap();
    assert_eq!(both["index"], "0");
    both["value"] = serde_json::json!(bytes);
    assert!(serde_json::from_value::<AttestationData>(both).is_err());
}
