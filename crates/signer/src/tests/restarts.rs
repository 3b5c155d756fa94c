//! Several lives, on disks that fail.

use std::fs;

use rand::{Rng, SeedableRng};

use super::*;

/// Asks for everything that would conflict with an honest slot. The ledger judges whatever comes out.
pub(super) fn tempt(rig: &Rig, signer: &mut Signer, slots: std::ops::RangeInclusive<Slot>) {
    for slot in slots.start().through(*slots.end()) {
        let mut surrounding = rig.value(slot, 1);
        surrounding.source.epoch = 0;
        signer.vote(&ALL, &surrounding);
        signer.vote(&ALL, &rig.value(slot, 1));
        signer.seal(&ALL[..3], slot, 0, ValidatorIndex(1));
        let _ = signer.preseal(slot);
        let _ = signer.announce(slot, &[ValidatorIndex(6)], drop);
    }
}

fn wire(rig: &Rig, slot: Slot, ballots: &[Ballot]) -> Vec<types::WireAttestation> {
    ballots.iter().map(|ballot| ballot.to_wire(&rig.value(slot, 0))).collect()
}

#[test]
fn whichever_disk_operation_the_power_fails_at_what_was_released_is_on_the_disk() {
    for operations in 0.. {
        let rig = Rig::new();
        rig.disk_ops.store(operations, Relaxed);
        let mut signer = rig.start();
        rig.enter(&mut signer, Slot(4));
        let _ = signer.preseal(Slot(5));
        rig.enter(&mut signer, Slot(5));
        let _ = signer.announce(Slot(5), &[], drop);
        let released = rig.cast(&mut signer, Slot(5), &[]);
        rig.disk_ops.store(0, Relaxed);
        drop(signer);

        // The horizon bars anything new in slot 5, so all that this life signs comes from the record.
        rig.disk_ops.store(u64::MAX, Relaxed);
        let mut signer = rig.start();
        let Ledger { seals, memberships, .. } = rig.ledger.lock().unwrap().clone();
        for ((validator, slot), (committee, batcher)) in seals {
            assert_eq!(refusal(signer.seal(&[validator], slot, committee, batcher)), None, "at {operations}");
        }
        signer.preseal(Slot(5)).unwrap();
        let mut announced = 0;
        signer.announce(Slot(5), &[], |_| announced += 1).unwrap();
        assert!(announced >= memberships.len(), "at {operations}");
        tempt(&rig, &mut signer, Slot(4)..=Slot(7));
        if !released.is_empty() {
            assert_eq!(
                wire(&rig, Slot(5), &rig.cast(&mut signer, Slot(5), &[])),
                wire(&rig, Slot(5), &released)
            );
            assert_eq!(shape(&released), batched());
            assert!(operations > 20, "the sweep passed through too few steps to mean anything");
            return;
        }
    }
}

#[test]
fn on_its_own_disk_a_restarted_signer_repeats_itself_and_loses_no_batch() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    let before = rig.cast(&mut signer, Slot(5), &[]);
    signer.preseal(Slot(6)).unwrap();
    drop(signer);

    rig.set_clock(Slot(5), 3000);
    let mut signer = rig.start();
    signer.preseal(Slot(5)).unwrap();
    let mut again = Vec::new();
    signer.resend(Slot(5), |_, some| again.extend(some)).unwrap();
    assert_eq!(wire(&rig, Slot(5), &again), wire(&rig, Slot(5), &before));
    signer.preseal(Slot(6)).unwrap();
    rig.enter(&mut signer, Slot(6));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(6), &[])), batched());
}

#[test]
fn on_an_empty_disk_it_sits_out_one_slot_then_votes_as_singles_then_in_batches() {
    let rig = Rig::new();
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[]);
    fs::remove_file(rig.file()).unwrap();
    rig.set_clock(Slot(5), 3499);
    let mut signer = rig.start();
    assert_eq!(
        refusal(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(5), 0))),
        Some(Refusal::Barred { first: Slot(6) })
    );
    assert_eq!(
        refusal(signer.seal(&[ValidatorIndex(0)], Slot(6), 0, ValidatorIndex(0))),
        Some(Refusal::Barred { first: Slot(7) })
    );
    for (slot, expected) in [(6, singles()), (7, batched())] {
        signer.preseal(Slot(slot)).unwrap();
        rig.enter(&mut signer, Slot(slot));
        assert_eq!(shape(&rig.cast(&mut signer, Slot(slot), &[])), expected);
    }
}

#[test]
fn a_clock_that_was_fast_and_is_now_slow_does_not_reopen_a_slot() {
    // In truth 250 ms of slot 4 are left. One life thinks that slot 5 has begun, the next that 500 ms are left.
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    rig.cast(&mut signer, Slot(5), &[]);
    signer.preseal(Slot(6)).unwrap();
    drop(signer);
    fs::remove_file(rig.file()).unwrap();
    rig.set_clock(Slot(4), 3500);
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(5));
    tempt(&rig, &mut signer, Slot(4)..=Slot(6));
    assert_eq!(signer.first_slot(), Slot(6));
}

#[test]
fn with_a_clock_far_behind_the_feed_sets_the_horizon() {
    let rig = Rig::new();
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[]);
    fs::remove_file(rig.file()).unwrap();
    rig.set_clock(Slot(1), 0);
    let mut signer = rig.try_start().unwrap();
    rig.tell(&mut signer, Slot(5));
    rig.set_clock(Slot(5), 0);
    tempt(&rig, &mut signer, Slot(4)..=Slot(6));
    assert_eq!(signer.first_slot(), Slot(6));
}

#[test]
fn a_forgotten_vote_is_not_surrounded() {
    let rig = Rig::new();
    rig.cast(&mut rig.sealed_for(Slot(5)), Slot(5), &[]);
    fs::remove_file(rig.file()).unwrap();
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(6));
    let mut data = rig.value(Slot(6), 0);
    data.source.epoch = 3;
    assert_eq!(refusal(signer.vote(&[ValidatorIndex(0)], &data)), Some(Refusal::NeedsVouch { lowest: 4 }));
}

#[test]
fn a_full_disk_stops_new_signatures_only_until_it_has_room() {
    for full_from_the_start in [false, true] {
        let rig = Rig::new();
        rig.disk_ops.store(if full_from_the_start { 0 } else { u64::MAX }, Relaxed);
        let mut signer = rig.start();
        rig.enter(&mut signer, Slot(4));
        let earlier = signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(4), 0));
        rig.disk_ops.store(0, Relaxed);
        rig.enter(&mut signer, Slot(5));
        let refused = signer.cast(&rig.value(Slot(5), 0), &[], |_| panic!("released without a sync"));
        assert!(matches!(&refused[..], [(Refusal::Disk(_), who)] if *who == ALL));
        assert_eq!(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(4), 0))[0].is_ok(), earlier[0].is_ok());

        rig.disk_ops.store(u64::MAX, Relaxed);
        assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), singles());
        drop(signer);
        assert_eq!(shape(&rig.cast(&mut rig.start(), Slot(5), &[])), singles());
    }
}

#[test]
fn a_damaged_record_is_set_aside_or_read_right_and_signing_goes_on() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    rig.cast(&mut signer, Slot(5), &[ValidatorIndex(1)]);
    signer.preseal(Slot(6)).unwrap();
    drop(signer);
    let sound = fs::read(rig.file()).unwrap();
    let in_use: Vec<usize> = (0..sound.len()).filter(|&at| sound[at] != 0).collect();
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let mut set_aside = 0;
    for round in 0..150 {
        let mut bytes = sound.clone();
        let at = in_use[random.random_range(..in_use.len())];
        match round % 5 {
            0 => bytes.truncate(at),
            1 => random.fill(&mut bytes[at..sound.len().min(at + 4096)]),
            _ => bytes[at] ^= 1 << random.random_range(0..8),
        }
        fs::write(rig.file(), &bytes).unwrap();
        rig.set_clock(Slot(5), 0);
        let mut signer = rig.start();
        tempt(&rig, &mut signer, Slot(4)..=Slot(6));
        assert!(
            refusal(signer.vote(&[ValidatorIndex(1)], &rig.value(Slot(5), 0))).is_some(),
            "round {round} invented a vote"
        );
        rig.enter(&mut signer, Slot(6));
        assert_eq!(signer.cast(&rig.value(Slot(6), 0), &[], drop), [], "round {round}");
        set_aside += fs::remove_file(rig.file().with_extension("redb.damaged-1")).is_ok() as u32;
    }
    assert!(set_aside > 30, "only {set_aside} were noticed");
}

#[test]
fn whichever_disk_operation_the_power_fails_at_a_draft_that_left_is_on_the_disk() {
    for operations in 0.. {
        let rig = Rig { announce_up_to: 0, ..Rig::new() };
        let mut signer = rig.sealed_for(Slot(5));
        signer.draft(Slot(5));
        rig.disk_ops.store(operations, Relaxed);
        let released = rig.cast(&mut signer, Slot(5), &[]);
        rig.disk_ops.store(0, Relaxed);
        drop(signer);

        // Started long before, so that only the record keeps it from signing smaller memberships.
        rig.disk_ops.store(u64::MAX, Relaxed);
        rig.set_clock(Slot(0), 0);
        let mut signer = rig.sealed_for(Slot(5));
        signer.draft(Slot(5));
        rig.cast(&mut signer, Slot(5), &[ValidatorIndex(2), ValidatorIndex(6)]);
        if !released.is_empty() {
            assert_eq!(
                wire(&rig, Slot(5), &rig.cast(&mut signer, Slot(5), &[])),
                wire(&rig, Slot(5), &released)
            );
            assert!(operations > 2, "the sweep passed through too few steps to mean anything");
            return;
        }
    }
}

#[test]
fn no_story_of_crashes_and_old_empty_or_full_disks_ends_in_a_conflict() {
    for seed in 0..12 {
        let rig = Rig::new();
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let (mut signer, mut disks, mut slot) = (rig.start(), vec![Vec::new()], 1);
        for _ in 0..120 {
            match random.random_range(0..9) {
                0 | 1 => slot += 1,
                2 => drop(signer.preseal(Slot(slot + 1))),
                3 => drop(signer.announce(Slot(slot), &[ValidatorIndex(random.random_range(0..12))], drop)),
                4 => drop(signer.cast(
                    &rig.value(Slot(slot), 0),
                    &[ValidatorIndex(random.random_range(0..12))],
                    drop,
                )),
                5 => tempt(&rig, &mut signer, Slot(slot - 1)..=Slot(slot + 1)),
                6 => rig.disk_ops.store(random.random_range(0..40), Relaxed),
                7 => disks.push(fs::read(rig.file()).unwrap()),
                _ => signer = rig.lose_power(signer, &disks, &mut random),
            }
            rig.enter(&mut signer, Slot(slot));
        }
        assert!(!rig.ledger.lock().unwrap().votes.is_empty(), "seed {seed} signed nothing");
    }
}

#[test]
fn a_new_life_repeats_a_slot_as_it_was_parted_whatever_it_knows_of_shared_keys() {
    let rig = Rig::new();
    let mut signer = rig.start();
    signer.note_shared(&[ValidatorIndex(0), ValidatorIndex(3), ValidatorIndex(4)]);
    rig.enter(&mut signer, Slot(4));
    signer.preseal(Slot(5)).unwrap();
    rig.enter(&mut signer, Slot(5));
    let first = rig.cast(&mut signer, Slot(5), &[]);
    assert_eq!(shape(&first), [vec![0, 3], vec![1, 2], vec![4], vec![5, 6], vec![7]]);
    drop(signer);

    for shared in [&[][..], &[0, 1, 5].map(ValidatorIndex)] {
        let mut signer = rig.start();
        signer.note_shared(shared);
        signer.preseal(Slot(5)).unwrap();
        assert_eq!(wire(&rig, Slot(5), &rig.cast(&mut signer, Slot(5), &[])), wire(&rig, Slot(5), &first));
    }
}
