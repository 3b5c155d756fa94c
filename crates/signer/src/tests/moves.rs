//! Keys that come and go while a signer runs.

use rand::{Rng, SeedableRng};
use types::{FeedKind, PublicKeyBytes};

use super::*;

fn key(validator: ValidatorIndex) -> Key {
    SecretKey::interop(validator.0).into()
}

fn names(validators: &[ValidatorIndex]) -> Vec<PublicKeyBytes> {
    validators.iter().map(|validator| key(*validator).name()).collect()
}

fn add(signer: &mut Signer, validators: &[ValidatorIndex]) {
    signer.add_keys(validators.iter().copied().map(key).collect()).unwrap();
    identify(signer);
}

#[test]
fn a_removed_key_is_in_no_later_signature_and_its_batch_mates_still_vote() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    signer.announce(Slot(5), &[], drop).unwrap();
    signer.remove_keys(&names(&[ALL[0], ALL[7]])).unwrap();
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), [vec![1], vec![2], vec![3], vec![4, 5, 6]]);
    assert_eq!(refusal(signer.vote(&[ALL[0]], &rig.value(Slot(5), 0))), Some(Refusal::UnknownValidator));

    let history = serde_json::json!(signer.remove_keys(&names(&[ALL[4]])).unwrap());
    assert_eq!(history["data"].as_array().unwrap().len(), 1);
    assert_eq!(history["data"][0]["signed_attestations"][0]["target_epoch"], "5");
    let mut again = Vec::new();
    signer.resend(Slot(5), |_, some| again.extend(some)).unwrap();
    assert_eq!(shape(&again), [[1], [2], [3], [5], [6]]);
}

#[test]
fn an_export_covers_the_votes_that_an_old_or_empty_disk_has_forgotten() {
    for (feed, is_empty) in
        [(FeedKind::Development, false), (FeedKind::Beacon, false), (FeedKind::External, true)]
    {
        let rig = Rig::new();
        let rig = Rig { spec: Spec { slots_per_epoch: 4, feed, ..rig.spec.clone() }, ..rig };
        let mut signer = rig.sealed_for(Slot(5));
        rig.cast(&mut signer, Slot(5), &[]);
        let old_disk = std::fs::read(rig.file()).unwrap();
        rig.enter(&mut signer, Slot(21));
        assert_eq!(shape(&rig.cast(&mut signer, Slot(21), &[])), singles());
        drop(signer);

        std::fs::write(rig.file(), if is_empty { &[][..] } else { &old_disk }).unwrap();
        // Its clock is two epochs slow, so only the feed can say how far it may have come.
        rig.clock_error_ms.store(-32_000, Relaxed);
        let mut signer = rig.try_start().unwrap();
        let unsure = signer.remove_keys(&names(&ALL[..1]));
        assert!(unsure.is_err() && signer.public_keys().count() == ALL.len(), "{unsure:?}");
        rig.tell(&mut signer, Slot(21));
        let history = serde_json::json!(signer.remove_keys(&names(&ALL[..1])).unwrap());
        let source = if feed == FeedKind::External { "5" } else { "4" };
        let covering = serde_json::json!([{"source_epoch": source, "target_epoch": "5"}]);
        assert_eq!(history["data"][0]["signed_attestations"], covering, "{feed:?}");
    }
}

#[test]
fn an_added_key_waits_as_after_a_restart_and_the_others_do_not() {
    let rig = Rig::new();
    let mut signer = rig.start();
    signer.remove_keys(&names(&ALL[..2])).unwrap();
    rig.set_clock(Slot(5), 0);
    add(&mut signer, &ALL[..2]);
    rig.tell(&mut signer, Slot(5));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), singles()[2..]);
    let second = vec![vec![0], vec![1], vec![2, 3], vec![4, 5, 6], vec![7]];
    for (slot, expected) in [(6, second), (7, batched())] {
        signer.preseal(Slot(slot)).unwrap();
        rig.enter(&mut signer, Slot(slot));
        assert_eq!(shape(&rig.cast(&mut signer, Slot(slot), &[])), expected);
    }
}

#[test]
fn a_removal_is_costly_only_between_a_large_batchs_seal_and_its_vote() {
    let (rig, many) = (Rig::new(), Vec::from_iter(ValidatorIndex::all(20)));
    let mut signer = rig.open_with(&many).unwrap();
    let mut in_order = many.iter().copied();
    signer.identify(|_| in_order.next());
    let duty = |&validator: &ValidatorIndex| Duty {
        validator,
        committee: 0,
        position: validator.0,
        committee_size: 20,
        home: 0,
    };
    signer.assign(Slot(5), many.iter().map(duty).collect());
    rig.enter(&mut signer, Slot(4));
    let is_costly = |signer: &Signer, leaving: usize| signer.removal_is_costly(&names(&many[..leaving]));
    assert!(!is_costly(&signer, 1));
    signer.preseal(Slot(5)).unwrap();
    rig.enter(&mut signer, Slot(5));
    assert!(is_costly(&signer, 1) && !is_costly(&signer, 10));
    signer.cast(&rig.value(Slot(5), 0), &[], drop);
    assert!(!is_costly(&signer, 1));
}

/// One of two signers that pass keys to and fro. Both report to one ledger, so even a conflict between them fails.
struct Side {
    rig: Rig,
    signer: Option<Signer>,
    old_disk: Option<Vec<u8>>,
    keys: Vec<ValidatorIndex>,
}

impl Side {
    fn start(&mut self) {
        let mut signer = self.rig.open_with(&self.keys).unwrap();
        identify(&mut signer);
        self.signer = Some(signer);
    }
}

#[test]
fn however_keys_move_and_signers_crash_no_key_signs_twice() {
    let (mut votes, mut seals) = (0, 0);
    for seed in 0..12 {
        let (mut rng, first) = (rand::rngs::StdRng::seed_from_u64(seed), Rig::new());
        let second = Rig { now_ms: first.now_ms.clone(), ledger: first.ledger.clone(), ..Rig::new() };
        let mut sides = [(first, ALL.to_vec()), (second, Vec::new())].map(|(rig, keys)| Side {
            rig,
            signer: None,
            old_disk: None,
            keys,
        });
        sides.iter_mut().for_each(Side::start);
        let mut in_transit: Vec<(Vec<ValidatorIndex>, interchange::Interchange)> = Vec::new();
        let mut ms = 5 * 4000;
        for _ in 0..150 {
            ms += rng.random_range(0..700);
            let (slot, side) = (Slot(ms / 4000), &mut sides[rng.random_range(0..2)]);
            side.rig.set_clock(slot, ms % 4000);
            let (rig, signer) = (&side.rig, side.signer.as_mut().unwrap());
            match rng.random_range(0..12) {
                0 => {
                    let leaving: Vec<_> = side.keys.extract_if(.., |_| rng.random_bool(0.4)).collect();
                    // A signer that has not heard from the chain yet gives no history until it has.
                    let history = signer.remove_keys(&names(&leaving)).or_else(|error| {
                        assert!(matches!(error, crate::RemovalError::NotCaughtUp), "{error}");
                        rig.tell(signer, slot);
                        signer.remove_keys(&names(&leaving))
                    });
                    in_transit.push((leaving, history.unwrap()));
                }
                1 | 2 => {
                    for (keys, history) in in_transit.drain(..) {
                        rng.random_bool(0.5).then(|| signer.import(&history).unwrap());
                        add(signer, &keys);
                        side.keys.extend(keys);
                    }
                }
                3 => {
                    // Nothing more reaches the disk, as after `kill -9`.
                    rig.disk_ops.store(0, Relaxed);
                    side.signer = None;
                    let disk = std::fs::read(rig.file()).ok();
                    match (rng.random_range(0..4), &side.old_disk) {
                        (0, _) => std::fs::remove_file(rig.file()).unwrap(),
                        (1, Some(old)) => std::fs::write(rig.file(), old).unwrap(),
                        _ => side.old_disk = disk,
                    }
                    rig.disk_ops.store(u64::MAX, Relaxed);
                    side.start();
                }
                // Each request is for something else, so whatever is signed anew conflicts with what was before.
                _ => {
                    rig.tell(signer, slot);
                    let mut data = rig.value(slot, rng.random());
                    data.source.epoch = if rng.random_bool(0.2) { 0 } else { data.source.epoch };
                    if rng.random_bool(0.3) {
                        signer.seal(&ALL, slot + rng.random_range(0..2), 0, ALL[rng.random_range(0..4)]);
                    }
                    [slot, slot + 1].into_iter().for_each(|slot| signer.preseal(slot).unwrap());
                    signer.announce(slot, &[ALL[rng.random_range(0..8)]], drop).unwrap();
                    signer.cast(&data, &[], drop);
                }
            }
        }
        let ledger = sides[0].rig.ledger.lock().unwrap();
        votes += ledger.votes.values().map(Vec::len).sum::<usize>();
        seals += ledger.seals.len();
    }
    assert!(votes > 300 && seals > 200, "{votes} votes and {seals} seals are too few to mean anything");
}

#[test]
fn a_removed_keys_history_is_given_again_after_a_crash() {
    let rig = Rig::on(FeedKind::Beacon, 4);
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[]);
    std::fs::remove_file(rig.file()).unwrap();
    let mut signer = rig.start();
    signer.enrol(&names(&ALL[..1])).unwrap();
    assert_eq!(signer.remove_keys(&names(&ALL[..1])).unwrap().data.len(), 1);
    drop(signer);
    // The keystore is gone, and the reply was lost.
    let mut signer = rig.open_with(&ALL[1..]).unwrap();
    rig.tell(&mut signer, Slot(5));
    assert_eq!(signer.remove_keys(&names(&ALL[..1])).unwrap().data.len(), 1, "it voted, and has no history");
}

#[test]
fn a_key_that_came_long_ago_loses_nothing_when_many_more_come() {
    for feed in [FeedKind::Beacon, FeedKind::External] {
        let rig = Rig::on(feed, 32);
        let mut signer = rig.open_with(&[]).unwrap();
        rig.reach(&mut signer, Slot(1), 0);
        add(&mut signer, &ALL);
        rig.reach(&mut signer, Slot(1), 0);
        for slot in Slot(320).through(Slot(500)) {
            rig.reach(&mut signer, slot, 0);
            signer.add_keys(vec![key(ValidatorIndex(slot.0 as u32))]).unwrap();
            rig.reach(&mut signer, slot, 0);
            if slot.0 % 32 == 20 {
                assert_eq!(rig.refused(&mut signer, slot, &ALL), [], "{feed:?}");
            }
            assert!(signer.arrivals.lots().count() <= 16 + 32);
        }
    }
}

#[test]
fn no_key_leaves_with_a_history_that_a_fast_clock_has_put_a_day_ahead() {
    let (rig, key) = (Rig::new(), names(&ALL[..1]));
    rig.clock_error_ms.store(86_400_000, Relaxed);
    let mut signer = rig.start_in(Slot(10), 0);
    signer.hear_peers(Some(&[rig.true_peers()]));
    assert!(matches!(signer.remove_keys(&key), Err(RemovalError::FarAhead)));
    assert_eq!(signer.public_keys().count(), ALL.len());
    rig.clock_error_ms.store(0, Relaxed);
    let target = signer.remove_keys(&key).unwrap().floors(None).of(&key[0]).target();
    assert!((Some(10)..Some(20)).contains(&target), "{target:?}");
}

#[test]
fn a_key_can_leave_long_before_genesis() {
    let rig = Rig::new();
    let mut signer = rig.start();
    signer.hear_peers(Some(&[rig.true_peers()]));
    signer.remove_keys(&names(&ALL[..1])).unwrap();
    assert_eq!(signer.public_keys().count(), ALL.len() - 1);
}

/// A node that hands no votes over leaves singles to the aggregators too.
#[test]
fn on_a_beacon_chain_a_removal_waits_for_singles_to_be_aggregated_but_not_into_the_next_slot() {
    let rig = Rig::on(FeedKind::Beacon, 1);
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(5));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), singles());
    for (slot, waits) in [(5, true), (6, false)] {
        rig.set_clock(Slot(slot), 0);
        assert_eq!(signer.removal_is_costly(&names(&ALL[..1])), waits, "in slot {slot}");
    }
}

#[test]
fn on_a_beacon_chain_a_removal_waits_for_the_last_lifes_votes_to_be_repeated() {
    let rig = Rig::on(FeedKind::Beacon, 1);
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[ALL[7]]);
    let mut signer = rig.start_in(Slot(6), 0);
    assert_eq!([0, 7].map(|at| signer.removal_is_costly(&names(&[ALL[at]]))), [true, false]);
    signer.has_repeated = true;
    assert!(!signer.removal_is_costly(&names(&ALL)));
}

#[test]
fn on_a_beacon_chain_a_removal_waits_for_batched_votes_to_be_published() {
    let rig = Rig::on(FeedKind::Beacon, 1);
    let mut signer = rig.sealed_for(Slot(5));
    rig.cast(&mut signer, Slot(5), &[]);
    assert!(signer.removal_is_costly(&names(&ALL[..1])));
    signer.note_aggregated(Slot(5));
    assert!(!signer.removal_is_costly(&names(&ALL[..1])));
}

#[test]
fn on_a_beacon_chain_a_removed_keys_vote_can_be_handed_over_until_the_chain_has_it() {
    let (rig, slot) = (Rig::on(FeedKind::Beacon, 1), Slot(5));
    let mut signer = rig.sealed_for(slot);
    let duties = Vec::from_iter(rig.cast(&mut signer, slot, &[]).iter().flat_map(|it| it.voters().to_vec()));
    let handed = |signer: &mut Signer| {
        let mut singles = signer.singles_to_hand_over(&rig.value(slot, 0), duties.clone(), true);
        singles.sort_by_key(|it| it.attester_index);
        singles
    };
    let before = handed(&mut signer);
    signer.remove_keys(&names(&ALL[..2])).unwrap();
    signer.drop_keys(&names(&ALL[2..]));
    assert_eq!(signer.all_voters(slot).unwrap(), [(rig.value(slot, 0), ALL.to_vec())]);
    assert_eq!((before.len(), handed(&mut signer)), (ALL.len(), before));
    signer.parting.settle(slot, Slot(0));
    assert_eq!(handed(&mut signer), []);
}

#[test]
fn on_a_beacon_chain_the_record_holds_a_vote_until_the_next_epoch_ends() {
    let rig = Rig::on(FeedKind::Beacon, 32);
    let mut signer = rig.start();
    for slot in (32..192).map(Slot) {
        rig.enter(&mut signer, slot);
        if slot.0 % 32 == 0 {
            rig.cast(&mut signer, slot, &[]);
        }
        let oldest = Slot(slot.0 / 32 * 32 - 32);
        assert!(
            oldest < Slot(64) || !signer.recorded(oldest).unwrap().is_empty(),
            "{oldest} is gone in {slot}"
        );
    }
}

/// A life that has heard of its clock's slot, and watches for all its keys.
fn watching(rig: &Rig, slot: Slot) -> Signer {
    let (store, keys) = (FileStore::lock(rig.dir.path()).unwrap(), ALL.map(key).to_vec());
    let mut signer = Signer::unread(Bls, rig.spec.clone(), Vec::new(), store, rig.options())
        .watching(tokio::sync::watch::channel(keys).1);
    signer.start(|| None).unwrap();
    identify(&mut signer);
    rig.tell(&mut signer, slot);
    signer
}

#[test]
fn watched_keys_send_their_last_votes_again_and_sign_nothing_new_until_they_pass() {
    let rig = Rig::new();
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[ALL[7]]);
    let mut signer = watching(&rig, Slot(5));
    signer.preseal(Slot(5)).unwrap();
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), batched()[..2]);
    assert_eq!((signer.public_keys().count(), signer.validators()), (0, Vec::new()));

    rig.enter(&mut signer, Slot(8));
    let unknown = Some(Refusal::UnknownValidator);
    assert_eq!(rig.cast(&mut signer, Slot(8), &[]).len(), 0);
    assert_eq!(refusal(signer.vote(&ALL, &rig.value(Slot(8), 0))), unknown);
    assert_eq!(refusal(signer.seal(&ALL, Slot(9), 0, ALL[0])), unknown);
    assert_eq!(signer.sign_block(&names(&ALL)[0], Slot(8), <_>::default()).err(), unknown);

    signer.remove_keys(&names(&ALL[..1])).unwrap();
    assert_eq!(refusal(signer.vote(&ALL, &rig.value(Slot(5), 0))), unknown);
    add(&mut signer, &ALL[4..]);
    rig.tell(&mut signer, Slot(8));
    assert!(matches!(refusal(signer.vote(&ALL[4..], &rig.value(Slot(8), 0))), Some(Refusal::Barred { .. })));
    rig.enter(&mut signer, Slot(11));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(11), &[])), singles()[4..]);
}

#[test]
fn watched_keys_repeat_nothing_in_the_slots_that_are_watched() {
    let rig = Rig::new();
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[]);
    rig.set_clock(Slot(2), 0);
    let mut signer = watching(&rig, Slot(2));
    rig.enter(&mut signer, Slot(5));
    assert_eq!(rig.cast(&mut signer, Slot(5), &[]).len(), 0);
}

#[test]
fn a_large_change_of_keys_waits_until_just_after_the_slots_votes_and_a_small_one_does_not() {
    let rig = Rig::new();
    let mut signer = rig.start_in(Slot(2), 0);
    let delays = |signer: &Signer| [100, 100_000].map(|keys| signer.would_delay_votes(keys));
    rig.enter(&mut signer, Slot(5));
    assert_eq!(delays(&signer), [false, true]);
    assert_eq!(signer.cast(&rig.value(Slot(5), 0), &[], drop), []);
    assert_eq!(delays(&signer), [false, false]);
    rig.set_clock(Slot(5), 3500);
    assert_eq!(delays(&signer), [false, true]);
}
