//! Blocks, and a client's votes, over several lives and disks.

use std::fs;

use rand::{Rng, SeedableRng};
use serde_json::json;
use types::{FeedKind, Hash256, PublicKeyBytes};

use super::*;

fn key(validator: u32) -> PublicKeyBytes {
    SecretKey::interop(validator).public_key().into()
}

/// Asks validator 0 for one of a slot's rival blocks.
fn propose(signer: &mut Signer, slot: u64, rival: u8) -> Result<Signature, Refusal> {
    signer.sign_block(&key(0), Slot(slot), Hash256::repeat_byte(rival))
}

/// Epoch 1 is slots 4 to 7.
fn beside_a_chain() -> Rig {
    let rig = Rig::new();
    Rig { spec: Spec { feed: FeedKind::Beacon, slots_per_epoch: 4, ..rig.spec.clone() }, ..rig }
}

/// A signer that started before genesis, and is now in `slot`.
fn running(rig: &Rig, slot: u64) -> Signer {
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(slot));
    signer
}

/// A new life whose clock claims that it started before genesis, so that only its record holds it back.
fn restart_without_horizon(rig: &Rig, slot: u64) -> Signer {
    rig.now_ms.store(0, Relaxed);
    running(rig, slot)
}

#[test]
fn a_slot_gets_one_block_and_not_before_it_has_come() {
    let rig = Rig::new();
    let mut signer = running(&rig, 5);
    let signature = propose(&mut signer, 5, 1).unwrap();
    let public = SecretKey::interop(0).public_key();
    assert!(signature.verify(&Message::hash(Hash256::repeat_byte(1)), KeySum::of(&[public])));
    assert_eq!(propose(&mut signer, 5, 1), Ok(signature));
    assert_eq!(propose(&mut signer, 5, 2), Err(Refusal::DoubleBlock));
    assert_eq!(propose(&mut signer, 4, 2), Err(Refusal::BelowLastBlock { highest: Slot(5) }));
    assert!(signer.sign_block(&key(1), Slot(5), Hash256::ZERO).is_ok());
    assert_eq!(signer.sign_block(&key(99), Slot(5), Hash256::ZERO), Err(Refusal::UnknownValidator));

    rig.set_clock(Slot(6), 0);
    assert_eq!(propose(&mut signer, 6, 1), Err(Refusal::NotYet), "the feed has not come this far");
    rig.tell(&mut signer, Slot(7));
    assert_eq!(propose(&mut signer, 7, 1), Err(Refusal::NotYet), "nor has the clock");
}

#[test]
fn whichever_disk_operation_the_power_fails_at_a_block_that_left_is_on_the_disk() {
    for operations in 0.. {
        let rig = Rig::new();
        let mut signer = running(&rig, 5);
        rig.disk_ops.store(operations, Relaxed);
        // The second request finds the first one's claim, which may not be synced.
        let released = propose(&mut signer, 5, 1).or_else(|_| propose(&mut signer, 5, 1));
        rig.disk_ops.store(0, Relaxed);
        drop(signer);

        rig.disk_ops.store(u64::MAX, Relaxed);
        if released.is_ok() {
            assert_eq!(propose(&mut rig.start(), 5, 1), released, "at {operations}");
            assert_eq!(propose(&mut restart_without_horizon(&rig, 5), 5, 2), Err(Refusal::DoubleBlock));
            assert!(operations > 2, "the sweep passed through too few steps to mean anything");
            return;
        }
        assert!(matches!(released, Err(Refusal::Disk(_))));
    }
}

#[test]
fn a_block_outlives_the_rewriting_of_a_record_whose_disk_failed() {
    let rig = Rig::new();
    let mut signer = running(&rig, 5);
    propose(&mut signer, 5, 1).unwrap();
    rig.enter(&mut signer, Slot(6));
    rig.disk_ops.store(0, Relaxed);
    assert!(matches!(propose(&mut signer, 6, 1), Err(Refusal::Disk(_))));
    fs::write(rig.file(), "").unwrap();
    rig.disk_ops.store(u64::MAX, Relaxed);
    assert_eq!(propose(&mut signer, 6, 2), Err(Refusal::DoubleBlock), "the claim may have reached the disk");
    propose(&mut signer, 6, 1).unwrap();
    drop(signer);
    assert_eq!(propose(&mut restart_without_horizon(&rig, 6), 5, 2), Err(Refusal::DoubleBlock));
}

#[test]
fn no_story_of_crashes_and_old_empty_or_full_disks_ends_in_two_blocks_for_a_slot() {
    for seed in 0..12 {
        let rig = if seed % 2 == 0 { Rig::new() } else { beside_a_chain() };
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let (mut signer, mut disks, mut slot) = (rig.start(), vec![Vec::new()], 1);
        let mut released = HashMap::new();
        for _ in 0..150 {
            rig.enter(&mut signer, Slot(slot));
            match random.random_range(0..10) {
                0..=2 => slot += 1,
                3..=6 => {
                    let (asked, rival) =
                        (random.random_range(slot - 1..=slot + 1), random.random_range(0..3));
                    if propose(&mut signer, asked, rival).is_ok() {
                        assert_eq!(
                            *released.entry(asked).or_insert(rival),
                            rival,
                            "seed {seed}, slot {asked}"
                        );
                    }
                }
                7 => rig.disk_ops.store(random.random_range(0..60), Relaxed),
                8 => disks.push(fs::read(rig.file()).unwrap()),
                _ => signer = rig.lose_power(signer, &disks, &mut random),
            }
        }
        assert!(!released.is_empty(), "seed {seed} signed nothing");
    }
}

#[test]
fn on_an_empty_disk_with_a_slow_clock_it_sits_out_one_slot_and_not_the_epoch() {
    for slow_ms in [0, 3000, 60_000] {
        let rig = beside_a_chain();
        propose(&mut running(&rig, 5), 5, 1).unwrap();
        fs::remove_file(rig.file()).unwrap();
        rig.set_clock(Slot(5), 1000);
        rig.clock_error_ms.store(-slow_ms, Relaxed);
        let mut signer = rig.try_start().unwrap();
        assert!(propose(&mut signer, 5, 2).is_err(), "the feed has said nothing");
        rig.tell(&mut signer, Slot(5));
        assert_eq!(propose(&mut signer, 5, 2), Err(Refusal::Barred { first: Slot(6) }));
        rig.clock_error_ms.store(0, Relaxed);
        rig.enter(&mut signer, Slot(6));
        assert_eq!(propose(&mut signer, 5, 2), Err(Refusal::Barred { first: Slot(6) }));
        assert!(propose(&mut signer, 6, 1).is_ok());
    }
}

#[test]
fn an_export_covers_a_block_that_the_disk_has_lost() {
    let rig = beside_a_chain();
    propose(&mut running(&rig, 5), 5, 1).unwrap();
    fs::remove_file(rig.file()).unwrap();
    let history = rig.start().remove_keys(&[key(0)]).unwrap();
    assert_eq!(json!(history)["data"][0]["signed_blocks"], json!([{"slot": "5"}]));
}

#[test]
fn keys_that_come_in_different_slots_of_an_epoch_each_sit_out_their_own() {
    let rig = beside_a_chain();
    let mut signer = rig.open_with(&[]).unwrap();
    signer.follow(Progress::default());
    for (validator, slot) in [(1, 5), (0, 6)] {
        rig.enter(&mut signer, Slot(slot));
        signer.add_keys(vec![SecretKey::interop(validator).into()]).unwrap();
        rig.tell(&mut signer, Slot(slot));
    }
    assert_eq!(propose(&mut signer, 6, 1), Err(Refusal::Barred { first: Slot(7) }));
    assert!(signer.sign_block(&key(1), Slot(6), Hash256::ZERO).is_ok());
}

#[test]
fn a_key_that_comes_without_its_history_proposes_only_from_the_next_slot() {
    let rig = Rig::new();
    let mut signer = rig.open_with(&[]).unwrap();
    signer.follow(Progress::default());
    rig.enter(&mut signer, Slot(5));
    signer.add_keys(vec![SecretKey::interop(0).into()]).unwrap();
    rig.tell(&mut signer, Slot(5));
    assert_eq!(propose(&mut signer, 5, 1), Err(Refusal::Barred { first: Slot(6) }));
    rig.enter(&mut signer, Slot(6));
    assert!(propose(&mut signer, 6, 1).is_ok());
}

#[test]
fn a_block_moves_with_its_key_even_after_its_slot_is_pruned() {
    for moved_in in [5, 50] {
        let from = Rig::new();
        let mut signer = running(&from, 5);
        propose(&mut signer, 5, 1).unwrap();
        // Pruning stops at a gap in time, so there must be none.
        for slot in Slot(5).through(Slot(moved_in)) {
            from.enter(&mut signer, slot);
            signer.cast(&from.value(slot, 0), &ALL[..7], drop);
        }
        let is_pruned = propose(&mut signer, 5, 1) == Err(Refusal::BelowLastBlock { highest: Slot(5) });
        assert_eq!(is_pruned, moved_in == 50);
        let history = signer.remove_keys(&[key(0)]).unwrap();
        assert_eq!(json!(history)["data"][0]["signed_blocks"], json!([{"slot": "5"}]));
        assert_eq!(propose(&mut signer, moved_in, 1), Err(Refusal::UnknownValidator));
        assert_eq!(signer.sign_unslashable(&key(0), Hash256::ZERO), Err(Refusal::UnknownValidator));

        let to = Rig::new();
        let mut signer = running(&to, 6);
        signer.import(&history).unwrap();
        assert_eq!(propose(&mut signer, 5, 2), Err(Refusal::BelowLastBlock { highest: Slot(5) }));
        assert!(propose(&mut signer, 6, 2).is_ok());
    }
}

#[test]
fn whichever_of_client_and_signer_votes_first_the_other_repeats_it_or_is_refused() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    assert!(signer.is_yet_to_vote(Slot(5)));
    let ballots = rig.cast(&mut signer, Slot(5), &[]);
    assert!(!signer.is_yet_to_vote(Slot(5)));
    assert_eq!(signer.clients_vote(&key(7), &rig.value(Slot(5), 0)).as_ref(), Ok(ballots[2].signature()));
    assert_eq!(signer.clients_vote(&key(1), &rig.value(Slot(5), 1)), Err(Refusal::DoubleVote));

    signer.preseal(Slot(6)).unwrap();
    rig.enter(&mut signer, Slot(6));
    signer.clients_vote(&key(5), &rig.value(Slot(6), 1)).unwrap();
    assert_eq!(shape(&rig.cast(&mut signer, Slot(6), &[])), [vec![0, 1, 2, 3], vec![4, 6], vec![7]]);
}

/// The feed's last value was in epoch 1, and since then it has told only the time.
#[test]
fn beside_a_beacon_chain_a_clients_vote_is_signed_while_the_signer_has_no_value_of_its_own() {
    let in_an_outage = |rig: &Rig| {
        let mut signer = rig.start_in(Slot(1), 1000);
        rig.reach(&mut signer, Slot(5), 1000);
        rig.set_clock(Slot(17), 2500);
        signer.follow(Progress { slot: Some(Slot(17)), unsure_by: 0, source: None });
        signer
    };
    let rig = Rig::on(FeedKind::Beacon, 4);
    let (mut signer, mut data) = (in_an_outage(&rig), rig.value(Slot(17), 0));
    signer.clients_vote(&key(0), &data).unwrap();
    signer.clients_vote(&key(1), &rig.value(Slot(16), 0)).unwrap();
    assert_eq!(signer.clients_vote(&key(1), &data), Err(Refusal::DoubleVote));
    assert_eq!(signer.clients_vote(&key(2), &rig.value(Slot(18), 0)), Err(Refusal::NotYet));
    assert!(signer.clients_vote(&key(2), &rig.value(Slot(15), 0)).is_err(), "no client is that late");
    data.source.epoch = data.target.epoch;
    assert!(matches!(signer.clients_vote(&key(2), &data), Err(Refusal::BadValue(_))));
    assert!(rig.refused(&mut signer, Slot(17), &ALL[3..4]).is_empty());
    assert_eq!(signer.clients_vote(&key(2), &rig.value(Slot(17), 0)), Err(Refusal::NoDuty), "it knows again");

    for feed in [FeedKind::Development, FeedKind::External] {
        let rig = Rig::on(feed, 4);
        assert!(in_an_outage(&rig).clients_vote(&key(0), &rig.value(Slot(17), 0)).is_err(), "{feed:?}");
    }
}

/// A client asks for anything, and the signer seldom has a value. The ledger fails the test at the first conflict.
#[test]
fn no_vote_on_a_clients_word_conflicts_with_one_of_an_earlier_life() {
    for seed in 0..8 {
        let (rig, random) = (Rig::on(FeedKind::Beacon, 3), &mut rand::rngs::StdRng::seed_from_u64(seed));
        let (mut signer, mut disks, mut signed) = (rig.start_in(Slot(9), 0), vec![Vec::new()], 0);
        for _ in 0..400 {
            let now = rig.now_ms.fetch_add(random.random_range(0..1500), Relaxed);
            let slot = rig.spec.slot_at(Duration::from_millis(now)).unwrap();
            let mut data = rig.value(slot + 1 - random.random_range(..4u64), random.random_range(..3));
            data.source.epoch =
                data.target.epoch.saturating_sub([0, 1, 1, 1, 2, 3][random.random_range(..6usize)]);
            let slot = rig.spec.slot_at(Duration::from_millis(rig.now_ms.load(Relaxed)));
            signer.follow(Progress { slot, unsure_by: 0, source: None });
            match random.random_range(..12u32) {
                0..9 => {
                    if signer.clients_vote(&key(random.random_range(..3)), &data).is_ok() {
                        signed += 1;
                        lives::tempt_a_next_life(&rig, &disks[random.random_range(..disks.len())]);
                    }
                }
                9..11 => {
                    signer.follow(Progress { slot, unsure_by: 0, source: Some(data.source.epoch) });
                    signer.reassign(data.slot, duties(&ALL[..random.random_range(..3usize)], 30));
                    signer.cast(&data, &[], drop);
                }
                _ => {
                    if random.random() {
                        signer.stop()
                    } else {
                        rig.kill(signer)
                    }
                    if random.random() {
                        fs::write(rig.file(), &disks[random.random_range(..disks.len())]).unwrap();
                    }
                    signer = rig.try_start().unwrap();
                }
            }
            disks.push(fs::read(rig.file()).unwrap());
            disks.drain(..disks.len().saturating_sub(12));
        }
        assert!(signed >= 10, "seed {seed}: it is safe only by silence");
    }
}

impl Signer {
    /// Under the signer's own fork.
    fn clients_vote(&mut self, key: &PublicKeyBytes, data: &AttestationData) -> Result<Signature, Refusal> {
        self.sign_vote(key, data, self.spec.vote_root(data))
    }
}

#[test]
fn another_folders_note_holds_up_only_the_keys_that_came_from_there() {
    let (rig, [theirs, ours]) = (beside_a_chain(), [(); 2].map(|()| TempDir::new().unwrap()));
    let mut signer = running(&rig, 40).noting_by(scribe(&rig, theirs.path()));
    signer.sign_block(&key(2), Slot(40), Hash256::ZERO).unwrap();
    signer.stop();
    fs::remove_file(rig.file()).unwrap();
    LastVote::carry([theirs.path()], ours.path(), &[key(1)]).unwrap();
    let mut signer = rig.start_in(Slot(30), 0).after(LastVote::read(ours.path(), &rig.spec));
    signer.heed_earlier_vote();
    signer.heed_carried_votes();
    for (slot, expected) in [(40, [true, false]), (48, [true, true])] {
        rig.enter(&mut signer, Slot(slot));
        assert_eq!([0, 1].map(|it| signer.sign_block(&key(it), Slot(slot), Hash256::ZERO).is_ok()), expected);
    }
}

#[test]
fn another_folders_note_holds_up_no_key_on_the_record_that_it_was_made_with() {
    let (rig, [theirs, ours]) = (beside_a_chain(), [(); 2].map(|()| TempDir::new().unwrap()));
    let mut signer = running(&rig, 40).noting_by(scribe(&rig, theirs.path()));
    signer.sign_block(&key(2), Slot(40), Hash256::ZERO).unwrap();
    signer.stop();
    LastVote::carry([theirs.path()], ours.path(), &[key(0), key(2)]).unwrap();
    let mut signer = rig.start_in(Slot(30), 0).after(LastVote::read(ours.path(), &rig.spec));
    signer.heed_carried_votes();
    rig.enter(&mut signer, Slot(31));
    assert!(propose(&mut signer, 31, 1).is_ok());
}

#[test]
fn what_a_lost_disk_had_is_not_signed_again_under_a_slow_clock_though_the_next_disk_has_later_votes() {
    let (rig, keystores) = (beside_a_chain(), TempDir::new().unwrap());
    let votes = |began, slot, head| {
        let signer = rig.start_in(Slot(began), 0).after(LastVote::read(keystores.path(), &rig.spec));
        let mut signer = signer.noting_by(scribe(&rig, keystores.path()));
        signer.heed_earlier_vote();
        confirm_time(&rig, &mut signer);
        rig.enter(&mut signer, Slot(slot));
        let has_voted = signer.vote(&ALL[..1], &rig.value(Slot(slot), head))[0].is_ok();
        signer.stop();
        has_voted
    };
    assert!(votes(6, 8, 0));
    fs::remove_file(rig.file()).unwrap();
    assert!(votes(10, 12, 0) && votes(14, 16, 0));
    assert!(!votes(6, 8, 1));
    assert!(votes(18, 20, 0));
}

#[test]
fn what_was_signed_just_before_a_stop_under_a_fast_clock_is_noted_and_not_signed_again_on_an_empty_disk() {
    type Sign = fn(&Rig, &mut Signer, u8) -> bool;
    let kinds: [Sign; 3] = [
        |_, signer, rival| propose(signer, 40, rival).is_ok(),
        |_, signer, rival| signer.seal(&ALL[..1], Slot(41), 0, ALL[usize::from(rival)])[0].is_ok(),
        |rig, signer, rival| signer.vote(&ALL[..1], &rig.value(Slot(40), rival.into()))[0].is_ok(),
    ];
    for sign in kinds {
        let (rig, keystores) = (beside_a_chain(), TempDir::new().unwrap());
        let mut signer = running(&rig, 40).noting_by(scribe(&rig, keystores.path()));
        assert!(sign(&rig, &mut signer, 1));
        signer.stop();
        fs::remove_file(rig.file()).unwrap();
        let mut signer = rig.start_in(Slot(30), 0).after(LastVote::read(keystores.path(), &rig.spec));
        signer.heed_earlier_vote();
        confirm_time(&rig, &mut signer);
        rig.enter(&mut signer, Slot(40));
        assert!(!sign(&rig, &mut signer, 2));
        rig.enter(&mut signer, Slot(48));
        assert!(propose(&mut signer, 48, 1).is_ok());
    }
}

/// By the clock that it has, so that only the note can stop it.
fn confirm_time(rig: &Rig, signer: &mut Signer) {
    signer.hear_peers(Some(&[rig.true_peers()]));
}

fn scribe(rig: &Rig, keystores: &std::path::Path) -> Option<scribe::Scribe> {
    Some(scribe::Scribe::start(keystores, rig.dir.path().into(), Default::default()).unwrap())
}
