//! Shuffling and committees. The published cases come from the folder named by `SEALCAST_VECTORS`.
#![cfg(test)]

use std::sync::Arc;

use bls::SecretKey;
use sealcast_chain::{Committees, DevChain, KeyTable, Registry, Validators, shuffle};
use sha2::{Digest, Sha256};
use types::{Hash256, NodeId, Slot, Spec, ValidatorIndex};

fn shuffled(count: u32, seed: &Hash256) -> Vec<u32> {
    let mut list: Vec<u32> = (0..count).collect();
    shuffle(&mut list, seed);
    list
}

#[test]
fn the_published_shuffles_are_reproduced() {
    let Some(folder) = vectors::find("shuffling") else { return };
    let paths: Vec<_> = folder.read_dir().unwrap().collect();
    assert!(!paths.is_empty());
    for path in paths.into_iter().map(|entry| entry.unwrap().path()) {
        // The files are flat enough to be read as words.
        let text = std::fs::read_to_string(&path).unwrap();
        let words: Vec<_> =
            text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
        let after = |key| &words[words.iter().position(|word| *word == key).unwrap() + 1..];
        let mapping: Vec<u32> = after("mapping").iter().map_while(|word| word.parse().ok()).collect();
        let (count, seed) = (after("count")[0].parse().unwrap(), after("seed")[0].parse().unwrap());
        assert_eq!(shuffled(count, &seed), mapping, "{path:?}");
    }
}

#[test]
fn items_of_any_size_move_as_their_indices_do() {
    let seed = Hash256::repeat_byte(3);
    for factor in [0, 1, 100, 10_000, 4_000_001] {
        let mut list = Vec::from_iter((0..1000).map(|index| index * factor));
        shuffle(&mut list, &seed);
        assert_eq!(list, Vec::from_iter(shuffled(1000, &seed).into_iter().map(|index| index * factor)));
    }
}

#[test]
fn a_full_size_shuffle_agrees_with_following_single_indices() {
    let (count, seed) = (400_003, Hash256::repeat_byte(7));
    let follow = |index: u32, round: u8| {
        let hash = |suffix: &[u8]| Sha256::digest([&seed[..], &[round], suffix].concat());
        let pivot = (u64::from_le_bytes(hash(&[])[..8].try_into().unwrap()) % u64::from(count)) as u32;
        let flip = (pivot + count - index) % count;
        let position = index.max(flip);
        let byte = hash(&(position / 256).to_le_bytes())[position as usize % 256 / 8];
        if byte >> (position % 8) & 1 == 1 { flip } else { index }
    };
    let list = shuffled(count, &seed);
    for index in (0..count).step_by(1009) {
        assert_eq!(list[index as usize], (0..90).fold(index, follow));
    }
}

#[test]
fn lists_that_end_anywhere_in_a_byte_or_a_hash_are_shuffled_as_in_the_spec() {
    for count in (1..=40).chain([255, 256, 257, 511, 512, 513]) {
        let seed = Hash256::repeat_byte(count as u8);
        let mut expected: Vec<u32> = (0..count).collect();
        for round in 0..90 {
            let hash = |suffix: &[u8]| Sha256::digest([&seed[..], &[round], suffix].concat());
            let pivot = (u64::from_le_bytes(hash(&[])[..8].try_into().unwrap()) % u64::from(count)) as u32;
            let bytes: Vec<u8> = (0..=count / 256).flat_map(|block| hash(&block.to_le_bytes())).collect();
            for index in &mut expected {
                let flip = (pivot + count - *index) % count;
                let position = flip.max(*index) as usize;
                *index = if bytes[position / 8] >> (position % 8) & 1 == 1 { flip } else { *index };
            }
        }
        assert_eq!(shuffled(count, &seed), expected);
    }
}

#[test]
fn every_validator_has_one_duty_an_epoch_under_both_sets_of_constants() {
    for (spec, count) in [(Spec::larchmont(), 1000), (Spec::larchmont(), 10), (Spec::ethereum(9001), 9001)] {
        let committees = Committees::draw(&spec, 3, &Hash256::ZERO, &Validators::from_runs(count, &[]));
        for validator in 0..count {
            let duty = committees.assignment(ValidatorIndex(validator)).unwrap();
            let members = committees.committee(duty.slot, duty.committee);
            assert_eq!(
                (members[duty.position as usize], members.len()),
                (ValidatorIndex(validator), duty.committee_len as usize)
            );
        }
        let all_slots = Slot::range(Slot(0)..spec.first_slot(6));
        assert_eq!(all_slots.flat_map(|slot| committees.of_slot(slot)).flatten().count(), count as usize);
        assert_eq!(committees.assignment(ValidatorIndex(count)), None);
    }
}

#[test]
fn validators_vote_from_their_activation_until_their_exit() {
    let mut registry = Registry::new(Arc::new(KeyTable::interop(3).unwrap()), Validators::from_runs(3, &[]));
    let newcomer = SecretKey::random().proven_key();
    assert_eq!(registry.add(newcomer, Some(NodeId(9)), 5), Ok(ValidatorIndex(3)));
    assert!(
        registry.add(newcomer, None, 5).is_err()
            && registry.add(SecretKey::interop(2).proven_key(), None, 5).is_err()
    );
    registry.exit(ValidatorIndex(1), 6).unwrap();

    let active = |epoch| registry.validators().active_in(epoch);
    assert_eq!(
        [active(4), active(5), active(6)],
        [vec![0, 1, 2], vec![0, 1, 2, 3], vec![0, 2, 3]]
            .map(|all| Vec::from_iter(all.into_iter().map(ValidatorIndex)))
    );
    assert_eq!(
        (registry.key(ValidatorIndex(3)), registry.index_of(newcomer.key())),
        (Some(newcomer.key()), Some(ValidatorIndex(3)))
    );
    assert_eq!(
        Committees::draw(&Spec::larchmont(), 6, &Hash256::ZERO, registry.validators())
            .assignment(ValidatorIndex(1)),
        None
    );
}

#[test]
fn one_development_vote_an_epoch_is_never_slashable() {
    let chain = DevChain { seed: 1, values: 3, own_values: false };
    for spec in [Spec::larchmont(), Spec::ethereum(64)] {
        let votes: Vec<_> = (0..100).flat_map(|slot| chain.known_values(&spec, Slot(slot))).collect();
        for (at, a) in votes.iter().enumerate() {
            assert_eq!(a.target.epoch, spec.epoch_of(a.slot));
            for b in &votes[at + 1..] {
                assert_ne!(a, b);
                assert!(a.source.epoch <= b.source.epoch && a.target.epoch <= b.target.epoch);
            }
        }
    }
}
