//! Votes for a chain's own values, alone and mixed with votes in Ethereum's form.

use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Checkpoint, Hash256};

use super::*;

fn own(slot: u64, byte: u8) -> AttestationData {
    AttestationData::own(Slot(slot), Hash256::repeat_byte(byte))
}

fn linking(source: u64, slot: u64) -> AttestationData {
    let checkpoint = |epoch| Checkpoint { epoch, root: Hash256::ZERO };
    AttestationData {
        slot: Slot(slot),
        source: checkpoint(source),
        target: checkpoint(slot),
        ..<_>::default()
    }
}

/// Why validator 0 does not sign it, in its slot.
fn vote(rig: &Rig, signer: &mut Signer, data: &AttestationData) -> Option<&'static str> {
    rig.enter(signer, data.slot);
    refusal(signer.vote(&ALL[..1], data)).map(|why| why.label())
}

fn start_in(rig: &Rig, slot: u64) -> Signer {
    rig.set_clock(Slot(slot), 1000);
    rig.start()
}

#[test]
fn a_key_votes_once_in_a_slot_in_whichever_form() {
    let rig = Rig::on(FeedKind::External, 1);
    let signer = &mut rig.start();
    assert_eq!(vote(&rig, signer, &own(3, 1)), None);
    assert_eq!(vote(&rig, signer, &own(3, 1)), None);
    assert_eq!(vote(&rig, signer, &own(3, 2)), Some("double_vote"));
    assert_eq!(vote(&rig, signer, &linking(2, 3)), Some("double_vote"));
    assert_eq!(vote(&rig, signer, &linking(2, 4)), None);
    assert_eq!(vote(&rig, signer, &own(4, 0)), Some("double_vote"));
}

#[test]
fn a_reorg_gives_a_key_no_second_vote_in_an_epoch() {
    let rig = Rig::on(FeedKind::External, 4);
    let signer = &mut rig.start();
    assert_eq!([4, 7, 8].map(|slot| vote(&rig, signer, &own(slot, 1))), [None, Some("double_vote"), None]);
}

#[test]
fn own_values_neither_meet_nor_lift_the_surround_rule() {
    // The longer run prunes the first vote into a mark.
    for (last, why) in [(8, "surround_vote"), (60, "below_marks")] {
        let rig = Rig::on(FeedKind::External, 1);
        let signer = &mut rig.start();
        assert_eq!(vote(&rig, signer, &linking(4, 5)), None);
        (6..last).for_each(|slot| assert_eq!(vote(&rig, signer, &own(slot, 1)), None));
        assert_eq!(vote(&rig, signer, &linking(3, last)), Some(why));
        assert_eq!(vote(&rig, signer, &linking(4, last)), None);
    }
}

#[test]
fn after_a_start_on_any_disk_only_the_slots_that_had_begun_are_barred() {
    for is_wiped in [false, true] {
        let rig = Rig::on(FeedKind::External, 1);
        assert_eq!(vote(&rig, &mut rig.start(), &own(9, 1)), None);
        if is_wiped {
            fs::remove_file(rig.file()).unwrap();
        }
        let signer = &mut start_in(&rig, 9);
        assert!(refusal(signer.vote(&ALL[..1], &own(9, 2))).is_some());
        assert_eq!(refusal(signer.vote(&ALL[..1], &own(9, 1))).is_some(), is_wiped);
        assert_eq!(refusal(signer.vote(&ALL[..1], &own(10, 2))), Some(Refusal::NotYet));
        assert_eq!(vote(&rig, signer, &own(10, 2)), None);
        assert_eq!(vote(&rig, signer, &linking(3, 11)), Some("surround_vote"));
    }
}

#[test]
fn own_votes_on_an_empty_disk_let_no_vouch_or_export_forget_an_earlier_source() {
    let rig = Rig::on(FeedKind::External, 1);
    assert_eq!(vote(&rig, &mut rig.start(), &linking(8, 9)), None);
    fs::remove_file(rig.file()).unwrap();
    assert_eq!(vote(&rig, &mut start_in(&rig, 9), &own(10, 1)), None);

    let mut signer = start_in(&rig, 10);
    signer.vouch().unwrap();
    assert_eq!(vote(&rig, &mut signer, &linking(3, 11)), Some("surround_vote"));
    let exported = signer.record.export_at(&rig.spec, rig.spec.slot_start(Slot(11)), true).floors(None);
    let floor = exported.of(&Key::<Bls>::from(SecretKey::interop(0)).name());
    assert_eq!((floor.source(), floor.target()), (Some(9), Some(11)));
}

#[test]
fn an_imported_history_bars_own_values_up_to_its_target_whatever_its_source() {
    let (old, new) = (Rig::on(FeedKind::External, 1), Rig::on(FeedKind::External, 1));
    let mut signer = old.start();
    assert_eq!(vote(&old, &mut signer, &own(9, 1)), None);
    let history = signer.record.export_at(&old.spec, old.spec.slot_start(Slot(9)), false);

    let mut signer = new.start();
    signer.record.import(&history, None).unwrap();
    assert_eq!(vote(&new, &mut signer, &own(9, 2)), Some("below_marks"));
    assert_eq!(vote(&new, &mut signer, &own(10, 2)), None);
}

#[test]
fn keys_that_come_in_many_epochs_do_not_pile_up_waiting_for_a_source() {
    let rig = Rig::on(FeedKind::External, 1);
    let mut signer = rig.start();
    for slot in 1..60 {
        rig.set_clock(Slot(slot), 0);
        rig.assign(&mut signer, Slot(slot));
        signer.arrivals.add(signer.keyring.ids() & crate::record::KeySet::from([1]), signer.horizon.anew());
        signer.follow(Progress { slot: Some(Slot(slot)), unsure_by: 0, source: Some(0) });
        assert!(signer.vote(&ALL, &own(slot, 1)).iter().any(Result::is_ok));
    }
    assert!(signer.arrivals.lots().count() <= 16);
}

#[test]
fn a_beacon_chain_signs_no_own_value() {
    let rig = Rig::on(FeedKind::Beacon, 1);
    assert_eq!(vote(&rig, &mut rig.start(), &own(3, 1)), Some("bad_value"));
}

/// The ledger fails the test at the first conflict.
#[test]
fn no_mix_of_forms_starts_and_old_disks_gives_a_conflict() {
    for seed in 0..8 {
        let (rig, random) = (Rig::on(FeedKind::External, 1), &mut StdRng::seed_from_u64(seed));
        let (mut signer, mut disks, mut signed) = (rig.start(), Vec::new(), [0, 0]);
        for slot in 1..80 {
            rig.enter(&mut signer, Slot(slot));
            for _ in 0..3 {
                let at = slot - random.random_range(0..=1);
                let data = match random.random() {
                    true => own(at, random.random_range(0..2)),
                    false => linking(at.saturating_sub(random.random_range(1..6)), at),
                };
                signed[usize::from(data.is_own())] += usize::from(signer.vote(&ALL[..1], &data)[0].is_ok());
                if random.random_ratio(1, 20) {
                    disks.push(fs::read(rig.file()).unwrap());
                    signer = rig.lose_power(signer, &disks, random);
                }
            }
        }
        assert!(signed.iter().all(|count| *count > 5), "{signed:?}");
    }
}
