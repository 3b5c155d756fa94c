//! Random mixes of all that signers can do with one record: both forms of vote, rival committees, blocks, vouches, keys that
//! leave and return, imports, restarts and pruning, while the store is restored and emptied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bls::SecretKey;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use sealcast_signer::{Duty, Key, Progress, Statement, Step};
use serde_json::json;
use types::{AttestationData, Checkpoint, FeedKind, Hash256, Slot, ValidatorIndex};

use crate::etcd::Etcd;
use crate::key;
use crate::rig::{KEYS, Rig, Sharer};

const SLOTS: u64 = 400;
/// Until then the store loses nothing, and so a vouch is true.
const FIRST_LOSS: u64 = 100;

/// A history's highest source, target and block.
type Marks = [Option<u64>; 3];

/// All that any signer has released. It panics at a conflict.
#[derive(Default)]
struct Ledger {
    votes: BTreeMap<(u32, Slot), (AttestationData, u64)>,
    seals: BTreeMap<(u32, Slot), (u32, ValidatorIndex)>,
    memberships: BTreeMap<(Slot, u32, ValidatorIndex), [u8; 96]>,
    blocks: BTreeMap<(u32, Slot), Hash256>,
    /// The history with which each key has left, while the store is sure to have that.
    left: BTreeMap<u32, Marks>,
}

impl Ledger {
    fn votes_of(&self, key: u32) -> impl Iterator<Item = &(AttestationData, u64)> {
        self.votes.range((key, Slot(0))..(key + 1, Slot(0))).map(|(_, vote)| vote)
    }

    fn vote(&mut self, key: u32, data: &AttestationData, target: u64) {
        for (old, old_target) in self.votes_of(key).filter(|(old, _)| old != data) {
            assert_ne!(*old_target, target, "key {key}: {old:?} and {data:?}");
            let sources = old.source.epoch.cmp(&data.source.epoch);
            let surrounds = !old.is_own() && !data.is_own() && sources == target.cmp(old_target);
            assert!(!surrounds, "key {key}: {old:?} and {data:?}");
        }
        self.votes.insert((key, data.slot), (data.clone(), target));
    }

    fn check_histories(&self) {
        for (&key, &[source, target, block]) in &self.left {
            for (data, epoch) in self.votes_of(key) {
                assert!(Some(data.source.epoch) <= source && Some(*epoch) <= target, "key {key}: {data:?}");
            }
            assert!(self.blocks.keys().all(|(by, slot)| *by != key || Some(slot.0) <= block), "key {key}");
        }
    }
}

fn once<K: Ord, V: PartialEq + std::fmt::Debug + Copy>(signed: &mut BTreeMap<K, V>, what: K, value: V) {
    assert_eq!(*signed.entry(what).or_insert(value), value);
}

struct Play {
    rig: Rig,
    etcd: Etcd,
    ledger: Arc<Mutex<Ledger>>,
    draw: StdRng,
}

impl Play {
    fn start(&mut self) -> Sharer {
        let mut order = Vec::from_iter(0..KEYS);
        order.shuffle(&mut self.draw);
        self.rig.start(&self.etcd, order.into_iter())
    }

    /// One value in three is the chain's own, and one in three has an old source.
    fn value(&mut self, slot: Slot) -> AttestationData {
        let (epoch, root) =
            (self.rig.spec.epoch_of(slot), Hash256::repeat_byte(self.draw.random_range(0..3)));
        let at = |epoch| Checkpoint { epoch, root };
        let behind = match self.draw.random_range(0..3) {
            0 => return AttestationData::own(slot, root),
            1 => self.draw.random_range(0..2),
            _ => self.draw.random_range(0..12),
        };
        let source = at(epoch.saturating_sub(behind));
        AttestationData { slot, index: 0, beacon_block_root: root, source, target: at(epoch) }
    }

    /// In one slot of four, a signer has committees of its own.
    fn enter(&mut self, signer: &mut Sharer, slot: Slot) {
        let turn = if self.draw.random_ratio(1, 4) { self.draw.random_range(1..KEYS) } else { 0 };
        let duty = |index| {
            let position = (index + turn) % KEYS;
            Duty {
                validator: ValidatorIndex(index),
                committee: position / 6,
                position,
                committee_size: 30 + turn % 2,
                home: position / 4,
            }
        };
        signer.assign(slot + 1, (0..KEYS).map(duty).collect());
        self.rig.enter(signer, slot);
        signer.follow(Progress {
            slot: Some(slot),
            unsure_by: 0,
            source: Some(self.rig.spec.epoch_of(slot)),
        });
    }

    /// What a client or an operator may ask.
    fn meddle(&mut self, signer: &mut Sharer, now: Slot) {
        let (who, slot) =
            (self.draw.random_range(0..KEYS), (now + 1).saturating_sub(self.draw.random_range(0..5)));
        match self.draw.random_range(0..20) {
            0..5 => drop(signer.vote(&[ValidatorIndex(who)], &self.value(slot))),
            5..8 => drop(signer.seal(
                &[ValidatorIndex(who)],
                slot,
                0,
                ValidatorIndex(self.draw.random_range(0..KEYS)),
            )),
            8..13 => {
                let root = Hash256::repeat_byte(self.draw.random());
                if signer.sign_block(&key(who / 4), slot, root).is_ok() {
                    once(&mut self.ledger.lock().blocks, (who / 4, slot), root);
                }
            }
            13 => drop(signer.resend(slot, |_, _| ())),
            14 => drop(signer.split(slot, &[ValidatorIndex(who)], |_, _| ())),
            15 if now.0 < FIRST_LOSS => drop(signer.vouch()),
            16 if self.draw.random() => {
                let Ok(history) = signer.remove_keys(&[key(who)]) else { return };
                let entry = &json!(history)["data"][0];
                let (vote, block) = (&entry["signed_attestations"][0], &entry["signed_blocks"][0]);
                let marks = [&vote["source_epoch"], &vote["target_epoch"], &block["slot"]];
                self.ledger.lock().left.insert(who, marks.map(|it| it.as_str()?.parse().ok()));
                let _ = signer.import(&history);
            }
            17 if self.draw.random() => {
                let all = Vec::from_iter((0..KEYS).map(SecretKey::interop));
                let held = BTreeSet::from_iter(signer.validators());
                let lacking =
                    all.iter().zip(0..).filter(|(_, index)| !held.contains(&ValidatorIndex(*index)));
                self.ledger.lock().left.clear();
                self.rig.record(&self.etcd).set_left(&Vec::from_iter((0..KEYS).map(key)), false).unwrap();
                let _ = signer.add_keys(lacking.map(|(secret, _)| Key::from(secret.clone())).collect());
                signer.identify(|key| {
                    all.iter().zip(0..).find(|it| it.0.public_key() == *key).map(|it| ValidatorIndex(it.1))
                });
            }
            _ => {}
        }
    }

    fn lose(&mut self) {
        self.ledger.lock().left.clear();
        let rows = ["sealcast/".into(), format!("sealcast/{}/slots/", self.rig.spec.genesis_validators_root)];
        match rows.get(self.draw.random_range(0..4)) {
            Some(rows) => drop(self.etcd.control(&["del", "--prefix", rows]).unwrap()),
            None => self.with_the_store_down("rm -r data && cp -r copy data"),
        }
    }

    fn with_the_store_down(&mut self, line: &str) {
        self.etcd.stop();
        self.etcd.on_disk(line);
        self.etcd.start();
    }
}

fn play(seed: u64, slots_per_epoch: u64) {
    let (mut rig, Some(etcd)) = (Rig::on(FeedKind::External), Etcd::new()) else { return };
    let ledger = Arc::new(Mutex::new(Ledger::default()));
    rig.spec.slots_per_epoch = slots_per_epoch;
    let (spec, seen) = (rig.spec.clone(), ledger.clone());
    rig.observer = Some(Arc::new(move |statement, signers, step| {
        let (Step::Released(signature), mut ledger) = (step, seen.lock()) else { return };
        for ValidatorIndex(key) in signers {
            match statement {
                Statement::Vote(data) => ledger.vote(*key, data, spec.target_of(data)),
                Statement::Seal { slot, committee, batcher } => {
                    once(&mut ledger.seals, (*key, slot), (committee, batcher))
                }
                Statement::Membership { slot, committee, batcher } => {
                    once(&mut ledger.memberships, (slot, committee, batcher), signature.to_bytes());
                }
            }
        }
    }));
    etcd.on_disk("cp -r data copy");
    let mut play = Play { rig, etcd, ledger: ledger.clone(), draw: StdRng::seed_from_u64(seed) };
    let mut signers = [(); 3].map(|()| play.start());
    for slot in (1..SLOTS).map(Slot) {
        signers.iter_mut().for_each(|signer| play.enter(signer, slot));
        for is_sealing in [false, true] {
            let values =
                [(); 3].map(|()| (play.value(slot), ValidatorIndex(play.draw.random_range(0..3 * KEYS))));
            let awake = [(); 3].map(|()| play.draw.random_ratio(3, 4));
            std::thread::scope(|scope| {
                for ((signer, (value, absent)), _) in
                    signers.iter_mut().zip(&values).zip(awake).filter(|it| it.1)
                {
                    scope.spawn(move || match is_sealing {
                        true => drop(signer.preseal(slot + 1)),
                        false => {
                            signer.draft(slot);
                            signer.cast_as_decided(value, &[*absent], |_, _| ());
                        }
                    });
                }
            });
            let one = play.draw.random_range(0..3);
            match play.draw.random_range(0..100) {
                0 => signers[one] = play.start(),
                1..3 if slot.0 >= FIRST_LOSS => play.lose(),
                3 if slot.0 >= FIRST_LOSS => play.with_the_store_down("rm -r copy && cp -r data copy"),
                _ => {}
            }
            signers.iter_mut().for_each(|signer| play.meddle(signer, slot));
            ledger.lock().check_histories();
        }
    }
    let Ledger { votes, seals, memberships, blocks, .. } = &*ledger.lock();
    let own = votes.values().filter(|(data, _)| data.is_own()).count();
    let counts = [own, votes.len() - own, seals.len(), memberships.len(), blocks.len()];
    println!("own values, other votes, seals, memberships and blocks: {counts:?}");
    assert!(counts.iter().all(|count| *count > 20), "too little was signed to show anything");
}

/// Set `PROPTEST_RNG_SEED` to look for more.
#[test]
fn no_mix_of_requests_key_changes_and_losses_gives_a_conflict_or_a_history_that_is_not_final() {
    let seed = std::env::var("PROPTEST_RNG_SEED").map_or(1, |it| it.parse().unwrap());
    [1, 3].into_iter().for_each(|slots_per_epoch| play(seed, slots_per_epoch));
}
