use std::collections::BTreeMap;
use std::sync::LazyLock;

use bls::{Message, PublicKey, SecretKey, Signature};
use proptest::prelude::*;
use ssz::{Decode, Encode};
use types::{AttestationData, Bitlist, Checkpoint, Hash256, Slot, Spec, ValidatorIndex};

use super::*;

const SLOT: Slot = Slot(9);

/// Stakes by validator.
type Stakes = BTreeMap<u32, u64>;

fn key(validator: ValidatorIndex) -> Option<&'static PublicKey> {
    static KEYS: LazyLock<Vec<bls::ProvenKey>> = LazyLock::new(|| bls::interop_keys(0..64));
    KEYS.get(validator.index()).map(bls::ProvenKey::key)
}

fn members(stakes: &Stakes) -> impl Iterator<Item = (ValidatorIndex, u64)> {
    stakes.iter().map(|(index, stake)| (ValidatorIndex(*index), *stake))
}

fn root_of(stakes: &Stakes) -> Hash256 {
    ValidatorSet::new(members(stakes), key).root(&Spec::larchmont(), SLOT)
}

/// All of it is true of a chain with these constants, and of a slot with these stakes.
fn certify(spec: &Spec, slot: Slot, stakes: &Stakes, signers: &[u32]) -> Certificate {
    let data = AttestationData {
        slot,
        target: Checkpoint { epoch: slot.0, ..Default::default() },
        ..Default::default()
    };
    certify_value(spec, data, stakes, signers)
}

fn certify_value(spec: &Spec, data: AttestationData, stakes: &Stakes, signers: &[u32]) -> Certificate {
    let message = Message::hash(spec.vote_root(&data));
    let votes = signers.iter().map(|signer| SecretKey::interop(*signer as _).sign(&message));
    let set = ValidatorSet::new(members(stakes), key);
    let len = stakes.keys().last().map_or(0, |last| *last as usize + 1);
    let bare = Certificate {
        data,
        signers: Bitlist::from_positions(len, signers.iter().map(|it| *it as usize)),
        signature: votes.fold(Signature::identity(), |sum, vote| sum.plus(&vote)).into(),
        stake: signers.iter().map(|signer| stakes[signer]).sum(),
        total_stake: set.total_stake(),
        proof: None,
    };
    Certificate { proof: Some(set.prove(spec, &bare, key)), ..bare }
}

fn any_stakes() -> impl Strategy<Value = Stakes> {
    prop::collection::btree_map(0..64_u32, prop_oneof![Just(0), Just(1), Just(u64::MAX), any::<u64>()], 0..40)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn every_true_certificate_verifies_in_both_encodings(stakes in any_stakes(), mask: u64, all: bool) {
        let signers = Vec::from_iter(stakes.keys().copied().filter(|it| all || mask >> it & 1 == 1));
        let certificate = certify(&Spec::larchmont(), SLOT, &stakes, &signers);
        let expected = if signers.is_empty() { Err(Invalid::BadSignature) } else { Ok(()) };
        prop_assert_eq!(certificate.verify(&root_of(&stakes)), expected);
        prop_assert!(2 * certificate.proof.as_ref().unwrap().members.len() <= stakes.len());
        prop_assert_eq!(&Certificate::from_ssz_bytes(&certificate.as_ssz_bytes()).unwrap(), &certificate);
        prop_assert_eq!(serde_json::from_value::<Certificate>(serde_json::json!(certificate)).unwrap(), certificate);
    }

    #[test]
    fn a_set_made_from_another_is_the_same_as_one_made_afresh(old in any_stakes(), edits in any_stakes(), from in 0..64_u32) {
        let mut new = old.clone();
        new.retain(|index, _| !(from..from + 12).contains(index));
        new.extend(edits.range(from..from + 12));
        // As the registry of an earlier epoch, which lacks later keys.
        let known = |it: ValidatorIndex| key(it).filter(|_| Some(&it.0) <= new.keys().last());
        let changed = ValidatorSet::new(members(&old), key).changed_to(members(&new), known);
        prop_assert_eq!(changed.root(&Spec::larchmont(), SLOT), root_of(&new));
    }
}

#[test]
fn a_quorum_is_two_thirds_exactly_at_any_size() {
    for total in 0..30 {
        for stake in 0..=total {
            assert_eq!(is_quorum(Stake(stake), Stake(total)), total > 0 && 3 * stake >= 2 * total);
        }
    }
    let (most, least) = (Stake(u128::MAX), u128::MAX / 3 * 2);
    assert!(is_quorum(Stake(least), most) && !is_quorum(Stake(least - 1), most));
}

/// Five small validators, and a large one that never signs. Validator 4 has no duty.
fn uneven() -> Stakes {
    Stakes::from([(0, 1), (1, 1), (2, 1), (3, 1), (20, 2048), (21, 1)])
}

#[test]
fn most_of_the_votes_cannot_be_passed_off_as_most_of_the_stake() {
    let (spec, root, small) = (Spec::larchmont(), root_of(&uneven()), [0, 1, 2, 3, 21]);
    let honest = certify(&spec, SLOT, &uneven(), &small);
    assert_eq!((honest.verify(&root), honest.verify_quorum(&root)), (Ok(()), Err(Invalid::NoQuorum)));
    let forged = |forge: &dyn Fn(&mut Certificate, &mut Proof)| {
        let (mut certificate, mut proof) = (honest.clone(), honest.proof.clone().unwrap());
        forge(&mut certificate, &mut proof);
        Certificate { proof: Some(proof), ..certificate }.verify_quorum(&root).unwrap_err()
    };
    let of_all = certify(&spec, SLOT, &uneven(), &[0, 1, 2, 3, 20, 21]);
    assert_eq!(of_all.verify_quorum(&root), Ok(()));
    let hides_the_absent = Certificate { signature: honest.signature, ..of_all.clone() };
    assert_eq!(hides_the_absent.verify_quorum(&root), Err(Invalid::BadSignature));
    assert_eq!(Certificate { proof: None, ..of_all }.verify_quorum(&root), Err(Invalid::NoProof));

    assert_eq!(forged(&|it, _| it.stake = it.total_stake), Invalid::WrongStake);
    assert_eq!(forged(&|it, _| it.total_stake = it.stake), Invalid::OtherSet);
    assert_eq!(forged(&|it, proof| (it.stake, proof.members[0].stake) = (Stake(2052), 1)), Invalid::OtherSet);
    assert_eq!(
        forged(&|it, proof| (it.stake, proof.members) = (it.total_stake, vec![])),
        Invalid::WrongMembers
    );
    assert_eq!(
        forged(&|it, _| it.signers = Bitlist::from_positions(22, [0, 1, 2, 3, 4, 21])),
        Invalid::WrongMembers
    );
    assert_eq!(
        forged(&|it, _| it.signers = Bitlist::from_positions(22, [0, 1, 2, 3, 20, 21])),
        Invalid::WrongMembers
    );
    assert_eq!(forged(&|_, proof| proof.members[0].index = u64::MAX), Invalid::WrongMembers);
    assert_eq!(forged(&|_, proof| proof.aggregate_pubkey = proof.members[0].pubkey), Invalid::OtherSet);
    assert_eq!(forged(&|_, proof| proof.hashes.push(Hash256::ZERO)), Invalid::OtherSet);
    assert_eq!(forged(&|_, proof| proof.hashes.clear()), Invalid::OtherSet);
    assert_eq!(forged(&|it, _| it.data.beacon_block_root = Hash256::repeat_byte(1)), Invalid::BadSignature);
}

#[test]
fn a_signer_cannot_be_counted_twice() {
    let stakes = Stakes::from([(0, 1), (1, 1), (2, 1)]);
    let mut doubled = certify(&Spec::larchmont(), SLOT, &stakes, &[1]);
    let vote = doubled.signature.decode().unwrap();
    (doubled.signature, doubled.stake) = (vote.plus(&vote).into(), Stake(2));
    doubled.proof.as_mut().unwrap().members.extend_from_within(..);
    assert_eq!(doubled.verify_quorum(&root_of(&stakes)), Err(Invalid::WrongMembers));
}

#[test]
fn a_quorum_of_another_set_slot_or_chain_is_none_of_this_one() {
    let (spec, root) = (Spec::larchmont(), root_of(&uneven()));
    let other_chain = Spec { genesis_validators_root: Hash256::repeat_byte(1), ..Spec::larchmont() };
    assert_eq!(certify(&spec, SLOT, &uneven(), &[20]).verify_quorum(&root), Ok(()));
    for other in [
        certify(&spec, SLOT, &Stakes::from([(0, 1), (1, 1)]), &[0, 1]),
        certify(&spec, SLOT + 1, &uneven(), &[20]),
        certify(&other_chain, SLOT, &uneven(), &[20]),
    ] {
        assert!(other.is_quorum());
        assert_eq!(other.verify_quorum(&root), Err(Invalid::OtherSet));
    }
}

#[test]
fn a_threshold_is_exact_at_any_size_and_is_a_share_over_nothing() {
    for (parts, of, total) in
        (1..8).flat_map(|of| (1..=of).flat_map(move |parts| (0..20).map(move |total| (parts, of, total))))
    {
        let threshold: Threshold = format!("{parts}/{of}").parse().unwrap();
        for stake in 0..=total {
            assert_eq!(
                threshold.is_met(Stake(stake), Stake(total)),
                total > 0 && of * stake >= parts * total
            );
        }
    }
    let (all, most) = (Threshold::new(u32::MAX, u32::MAX).unwrap(), Stake(u128::MAX - 1));
    assert!(all.is_met(most, most) && !all.is_met(Stake(most.0 - 1), most));
    assert_eq!("4/6".parse(), Ok(Threshold::TWO_THIRDS));
    for text in ["0/3", "4/3", "1/0", "0.5", "2", "-1/2", "1/2/3", "1/4294967296", ""] {
        assert_eq!(text.parse::<Threshold>(), Err(BadThreshold), "{text}");
    }
}

#[test]
fn the_root_of_the_set_alone_checks_every_slot_of_that_set_and_chain() {
    let (spec, set) = (Spec::larchmont(), ValidatorSet::new(members(&uneven()), key));
    let root = set.set_root(&spec, SLOT).unwrap();
    assert_eq!(set.set_root(&spec, SLOT + 1000), Some(root));
    assert_eq!(certify(&spec, SLOT + 1000, &uneven(), &[20]).verify_quorum(&root), Ok(()));

    let other_chain = Spec { genesis_validators_root: Hash256::repeat_byte(1), ..Spec::larchmont() };
    let other_stakes = Stakes::from_iter(uneven().into_iter().chain([(0, 2)]));
    for other in [certify(&other_chain, SLOT, &uneven(), &[20]), certify(&spec, SLOT, &other_stakes, &[20])] {
        assert_eq!(other.verify(&root), Err(Invalid::OtherSet));
    }
    assert_eq!(set.set_root(&Spec::ethereum(1), SLOT), None);
}

#[test]
fn a_certificate_of_a_chains_own_value_holds_for_no_other_slot_value_or_form() {
    let (spec, bytes) = (Spec::larchmont(), Hash256::repeat_byte(7));
    let own = certify_value(&spec, AttestationData::own(SLOT, bytes), &uneven(), &[20]);
    let set_root = ValidatorSet::new(members(&uneven()), key).set_root(&spec, SLOT).unwrap();
    assert_eq!([root_of(&uneven()), set_root].map(|root| own.verify_quorum(&root)), [Ok(()); 2]);
    for data in [
        AttestationData::own(SLOT + 1, bytes),
        AttestationData::own(SLOT, Hash256::ZERO),
        AttestationData { index: 0, ..own.data.clone() },
    ] {
        assert_eq!(Certificate { data, ..own.clone() }.verify(&set_root), Err(Invalid::BadSignature));
    }
}
