//! A start in the slot in which the last life ended. Epoch 1 is slots 4 to 7.

use std::fs;

use super::*;

#[test]
fn a_crash_after_the_slots_vote_and_a_start_in_that_slot_cost_no_later_vote() {
    for feed in [FeedKind::Beacon, FeedKind::External] {
        for on_duty in [&ALL[..4], &[]] {
            let rig = Rig::on(feed, 4);
            let mut signer = rig.start_in(Slot(3), 0);
            assert_eq!(rig.refused(&mut signer, Slot(5), on_duty), []);
            rig.kill(signer);
            let mut signer = rig.start_in(Slot(5), 2000);
            assert_eq!(rig.refused(&mut signer, Slot(6), &ALL[4..]), [], "{feed:?}");
        }
    }
}

#[test]
fn a_duty_that_was_barred_in_the_last_epoch_does_not_make_a_crash_cost_this_ones() {
    for were_added in [false, true] {
        let rig = Rig::on(FeedKind::Beacon, 4);
        let mut signer = rig.start_in(Slot(if were_added { 1 } else { 6 }), 0);
        if were_added {
            let keys = ALL.map(|it| Key::from(SecretKey::interop(it.0)));
            rig.reach(&mut signer, Slot(6), 0);
            signer.drop_keys(&keys.each_ref().map(Key::name));
            signer.add_keys(keys.into()).unwrap();
            identify(&mut signer);
        }
        assert_eq!(rig.refused(&mut signer, Slot(7), &ALL[4..]), [(Refusal::Barred { first: Slot(8) }, 4)]);
        assert_eq!(rig.refused(&mut signer, Slot(8), &ALL[..4]), []);
        rig.kill(signer);
        assert_eq!(rig.refused(&mut rig.start_in(Slot(8), 2000), Slot(9), &ALL[4..]), []);
    }
}

#[test]
fn a_duty_that_was_missed_in_the_last_epoch_is_given_up_so_that_a_crash_does_not_cost_this_ones() {
    let rig = Rig::on(FeedKind::Beacon, 4);
    let mut signer = rig.start_in(Slot(1), 0);
    signer.assign(Slot(7), duties(&ALL[4..], 30));
    assert_eq!(rig.refused(&mut signer, Slot(8), &ALL[..4]), []);
    assert_eq!(refusal(signer.vote(&ALL[4..], &rig.value(Slot(7), 0))), Some(Refusal::NoDuty));
    rig.kill(signer);
    assert_eq!(rig.refused(&mut rig.start_in(Slot(8), 2000), Slot(9), &ALL[4..]), []);
}

/// There is another past that leaves the same disk, in which a reorg had these keys vote in slot 5.
#[test]
#[should_panic(expected = "the rest of the epoch is barred")]
fn known_issue_39_a_crash_before_the_slots_vote_costs_no_later_vote() {
    let rig = Rig::on(FeedKind::Beacon, 4);
    let mut signer = rig.start_in(Slot(3), 0);
    assert_eq!(rig.refused(&mut signer, Slot(4), &ALL[..4]), []);
    rig.reach(&mut signer, Slot(5), 100);
    rig.kill(signer);
    let refused = rig.refused(&mut rig.start_in(Slot(5), 300), Slot(6), &ALL[4..]);
    assert_ne!(refused, [(Refusal::Barred { first: Slot(8) }, 4)], "the rest of the epoch is barred");
}

#[test]
fn an_orderly_stop_saves_the_epoch_on_an_external_chain_too() {
    let rig = Rig::on(FeedKind::External, 4);
    let mut signer = rig.start_in(Slot(0), 0);
    rig.reach(&mut signer, Slot(41), 2000);
    signer.stop();
    // A healthy chain: the source is the epoch before.
    assert_eq!(rig.refused(&mut rig.start_in(Slot(41), 2000), Slot(42), &ALL), []);
}

#[test]
fn a_note_lowers_the_floor_for_sources_no_further_than_its_own_life_could() {
    // That life began in epoch 9, on a disk that may lack a vote from source 9 to target 9.
    let rig = Rig::on(FeedKind::External, 4);
    let mut signer = rig.start_in(Slot(39), 0);
    rig.reach(&mut signer, Slot(41), 2000);
    signer.stop();
    let vote_from = |source, slot| {
        let mut signer = rig.start_in(Slot(slot), 2000);
        rig.enter(&mut signer, Slot(44));
        let mut data = rig.value(Slot(44), 0);
        data.source.epoch = source;
        refusal(signer.vote(&ALL[..1], &data))
    };
    assert_eq!(vote_from(8, 41), Some(Refusal::NeedsVouch { lowest: 9 }));
    assert_eq!(vote_from(9, 42), Some(Refusal::NeedsVouch { lowest: 10 }));
    assert_eq!(vote_from(9, 41), None);
}

#[test]
fn a_key_that_a_note_names_casts_nothing_new_up_to_its_slot_in_any_epoch() {
    let rig = Rig::on(FeedKind::External, 4);
    let mut signer = rig.start_in(Slot(1), 0);
    rig.reach(&mut signer, Slot(0), 0);
    assert_eq!(rig.refused(&mut signer, Slot(8), &[]), []);
    for slot in [Slot(7), Slot(8)] {
        signer.reassign(slot, duties(&ALL, 30));
        assert_eq!(refusal(signer.vote(&ALL[..1], &rig.value(slot, 0))), Some(Refusal::NoDuty));
    }
}

#[test]
fn a_client_may_still_ask_for_a_vote_that_the_signer_left_out() {
    let rig = Rig::on(FeedKind::Beacon, 4);
    let mut signer = rig.start_in(Slot(3), 0);
    rig.reach(&mut signer, Slot(5), 0);
    signer.assign(Slot(5), duties(&ALL[..2], 30));
    signer.cast(&rig.value(Slot(5), 0), &ALL[..1], drop);
    assert_eq!(refusal(signer.vote(&ALL[..1], &rig.value(Slot(5), 0))), None);
}

#[test]
fn a_key_that_left_and_came_back_is_no_longer_in_the_note() {
    let (rig, name) = (Rig::on(FeedKind::Beacon, 4), Key::from(SecretKey::interop(0)).name());
    let mut signer = rig.start_in(Slot(3), 0);
    assert_eq!(rig.refused(&mut signer, Slot(5), &[]), []);
    signer.remove_keys(&[name]).unwrap();
    signer.expect(&[name]).unwrap();
    rig.kill(signer);
    let refused = rig.refused(&mut rig.start_in(Slot(5), 2000), Slot(6), &ALL);
    assert_eq!(refused, [(Refusal::Barred { first: Slot(8) }, 1)]);
}

/// Its keystore is put back by hand, so the signer is not told. Meanwhile it may have voted elsewhere.
#[test]
fn a_key_that_was_removed_is_no_longer_in_the_note() {
    for (leaving, stops) in [(&ALL[..1], false), (&ALL, true)] {
        let rig = Rig::on(FeedKind::Beacon, 4);
        let mut signer = rig.start_in(Slot(3), 0);
        assert_eq!(rig.refused(&mut signer, Slot(5), &[]), []);
        let names = leaving.iter().map(|index| Key::from(SecretKey::interop(index.0)).name());
        signer.remove_keys(&Vec::from_iter(names)).unwrap();
        if stops {
            signer.stop()
        } else {
            rig.kill(signer)
        }
        let refused = rig.refused(&mut rig.start_in(Slot(5), 2000), Slot(6), &ALL);
        assert_eq!(refused, [(Refusal::Barred { first: Slot(8) }, leaving.len())]);
    }
}

#[test]
fn a_note_of_the_first_format_holds_as_it_did() {
    for (feed, expected) in
        [(FeedKind::Beacon, vec![]), (FeedKind::External, vec![(Refusal::NeedsVouch { lowest: 1 }, 8)])]
    {
        let rig = Rig::on(feed, 4);
        rig.start().record.sync().unwrap();
        let note = Some((Slot(6), roaring::RoaringBitmap::from_iter(0..8)));
        let changes =
            Changes { rows: vec![(Row::Stop, postcard::to_stdvec(&note).unwrap())], drop_before: None };
        FileStore::lock(rig.dir.path()).unwrap().write(changes, &mut || false).unwrap();
        assert_eq!(rig.refused(&mut rig.start_in(Slot(5), 2000), Slot(6), &ALL), expected);
    }
}

/// In slot 5 come up to four of the steps below, in every order, and then a crash.
/// The next life has the disk of any of those moments, and a reorg gives everyone a duty in slot 6.
#[test]
#[ignore = "long"]
fn no_order_of_reorgs_clients_and_crashes_in_a_slot_ends_in_a_double_vote() {
    let (slot, mut resumed) = (Slot(5), 0);
    for story in 0..5u32.pow(4) {
        let rig = Rig::on(FeedKind::Beacon, 4);
        rig.set_clock(Slot(3), 1000);
        let start = |slot| {
            let mut signer = rig.open_with(&ALL[..3]).unwrap();
            let mut in_order = ALL.into_iter();
            signer.identify(|_| in_order.next());
            rig.reach(&mut signer, slot, 1000);
            signer
        };
        let mut signer = start(Slot(3));
        rig.reach(&mut signer, slot, 1000);
        signer.assign(slot, duties(&ALL[..1], 30));
        let mut disks = vec![fs::read(rig.file()).unwrap()];
        for step in 0..4 {
            match story / 5u32.pow(step) % 5 {
                0 => drop(signer.cast(&rig.value(slot, 0), &[], drop)),
                1 => drop(signer.cast(&rig.value(slot, 0), &ALL[..2], drop)),
                2 => _ = signer.reassign(slot, duties(&ALL[1..2], 30)),
                3 => drop(signer.vote(&ALL, &rig.value(slot, 1))),
                _ => {
                    drop(signer);
                    signer = start(slot);
                    signer.assign(slot, duties(&ALL[..2], 30));
                }
            }
            disks.push(fs::read(rig.file()).unwrap());
        }
        drop(signer);
        disks.dedup();
        let ledger = rig.ledger.lock().unwrap().clone();
        for disk in disks {
            fs::write(rig.file(), disk).unwrap();
            *rig.ledger.lock().unwrap() = ledger.clone();
            rig.set_clock(slot, 1000);
            let refused = rig.refused(&mut start(slot), slot + 1, &ALL[..3]);
            resumed += (refused.iter().map(|(_, count)| count).sum::<usize>() < 3) as u32;
        }
    }
    assert!(resumed > 500, "only {resumed} lives voted in the epoch of their start");
}
