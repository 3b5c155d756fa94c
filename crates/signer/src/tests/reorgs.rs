//! Epochs of several slots, in which a real chain may move a validator's duty.

use std::fs;

use proptest::prelude::*;
use types::FeedKind;

use super::*;

const REAL_CHAINS: [FeedKind; 2] = [FeedKind::Beacon, FeedKind::External];

/// Epoch 1 is slots 4 to 7. The rig gives everyone a duty in every slot, as reorgs could.
fn rig(feed: FeedKind) -> Rig {
    let rig = Rig::new();
    Rig { spec: Spec { slots_per_epoch: 4, feed, ..rig.spec.clone() }, ..rig }
}

fn run_slot(rig: &Rig, signer: &mut Signer, slot: Slot) -> Vec<Vec<u32>> {
    signer.preseal(slot).unwrap();
    rig.enter(signer, slot);
    shape(&rig.cast(signer, slot, &[]))
}

#[test]
fn beside_a_beacon_chain_a_vote_can_be_repeated_for_a_whole_epoch_of_mainnets_length() {
    let rig = Rig::on(FeedKind::Beacon, 32);
    let mut signer = rig.sealed_for(Slot(10));
    assert!(!rig.cast(&mut signer, Slot(10), &[]).is_empty());
    // A record is pruned only by slots in which it has signed.
    for slot in Slot(11).through(Slot(10 + 32)) {
        signer.preseal(slot).unwrap();
        rig.enter(&mut signer, slot);
    }
    let recorded = signer.recorded_voters(Slot(10)).unwrap();
    assert_eq!(Vec::from_iter(recorded.iter().map(|(_, voters)| voters.len())), [ALL.len()]);
}

#[test]
fn a_duty_that_moves_later_in_its_epoch_is_not_done_again_on_any_disk() {
    for (feed, disk) in REAL_CHAINS.into_iter().flat_map(|feed| ["empty", "old", "own"].map(|it| (feed, it)))
    {
        for (voted, restarted) in [(4, 4), (4, 5), (4, 6), (5, 5), (6, 6), (7, 7)] {
            let rig = rig(feed);
            drop(rig.start());
            let old = fs::read(rig.file()).unwrap();
            assert_eq!(shape(&rig.cast(&mut rig.sealed_for(Slot(voted)), Slot(voted), &[])), batched());
            match disk {
                "old" => fs::write(rig.file(), old).unwrap(),
                "empty" => fs::remove_file(rig.file()).unwrap(),
                _ => {}
            }
            rig.set_clock(Slot(restarted), 1000);
            let mut signer = rig.start();
            for slot in restarted + 1..8 {
                assert!(run_slot(&rig, &mut signer, Slot(slot)).is_empty());
            }
            // Only then did the last life leave a note, since no duty of its epoch was open.
            let has_resumed = disk == "own" && restarted == 4;
            let expected = if has_resumed { batched() } else { singles() };
            assert_eq!(run_slot(&rig, &mut signer, Slot(8)), expected, "{feed:?}, {disk} disk");
        }
    }
}

#[test]
fn nor_by_a_signer_that_is_given_the_key_without_its_history() {
    for feed in REAL_CHAINS {
        let from = rig(feed);
        let to = Rig { now_ms: from.now_ms.clone(), ledger: from.ledger.clone(), ..rig(feed) };
        let mut signer = to.open_with(&[]).unwrap();
        from.cast(&mut from.sealed_for(Slot(5)), Slot(5), &[]);
        signer.add_keys(ALL.map(|index| SecretKey::interop(index.0).into()).into()).unwrap();
        identify(&mut signer);
        to.tell(&mut signer, Slot(5));
        for (slot, expected) in [(6, vec![]), (7, vec![]), (8, singles())] {
            assert_eq!(run_slot(&to, &mut signer, Slot(slot)), expected);
        }
    }
}

#[test]
fn only_a_real_chain_that_has_begun_costs_the_rest_of_the_epoch() {
    for (feed, first) in [(FeedKind::Development, 6), (FeedKind::External, 8), (FeedKind::Beacon, 8)] {
        let rig = rig(feed);
        assert_eq!(rig.start().first_slot(), Slot(0));
        rig.set_clock(Slot(5), 1000);
        assert_eq!(rig.start().first_slot(), Slot(first));
    }
}

#[test]
fn a_start_in_the_slot_of_an_orderly_stop_votes_from_the_next() {
    // The first life begins in epoch 0, or too late to vote in epoch 1 itself.
    for (began, restarted, first) in [(3, 5, 6), (3, 6, 8), (4, 5, 8)] {
        let rig = rig(FeedKind::Beacon);
        rig.set_clock(Slot(began), 1000);
        let mut signer = rig.start();
        rig.enter(&mut signer, Slot(5));
        signer.stop();
        rig.set_clock(Slot(restarted), 1000);
        let mut signer = rig.start();
        assert_eq!(signer.first_slot(), Slot(first));
        assert_eq!(run_slot(&rig, &mut signer, Slot(first)), singles());
    }
}

#[test]
fn but_not_with_a_key_that_the_stopped_signer_lacked_or_had_just_got() {
    for is_added in [false, true] {
        let rig = rig(FeedKind::Beacon);
        let mut signer = rig.open_with(&ALL[1..]).unwrap();
        rig.set_clock(Slot(5), 1000);
        if is_added {
            signer.add_keys(vec![SecretKey::interop(0).into()]).unwrap();
        }
        rig.tell(&mut signer, Slot(5));
        signer.stop();
        assert_eq!(run_slot(&rig, &mut rig.start(), Slot(6)), singles()[1..]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Each life ends in order or not, after up to two slots in which it may vote. The next has any earlier disk.
    #[test]
    fn no_order_of_stops_crashes_and_old_disks_lets_a_key_vote_twice_in_an_epoch(
        lives in prop::collection::vec((prop::collection::vec(any::<bool>(), 0..3), any::<bool>(), 0..3usize), 2..6)
    ) {
        let (rig, mut slot, mut disks) = (rig(FeedKind::Beacon), Slot(3), Vec::new());
        rig.set_clock(slot, 1000);
        for (votes, stops, age) in lives {
            let mut signer = rig.start();
            for is_on_duty in votes {
                slot += 1;
                rig.enter(&mut signer, slot);
                if is_on_duty {
                    rig.cast(&mut signer, slot, &[]);
                }
            }
            rig.set_clock(slot, 1000);
            if stops { signer.stop() } else { drop(signer) }
            disks.push(fs::read(rig.file()).unwrap());
            fs::write(rig.file(), &disks[disks.len().saturating_sub(age + 1)]).unwrap();
        }
    }
}

#[test]
fn an_old_disk_with_the_note_of_a_stop_is_no_leave_to_vote_again() {
    let rig = rig(FeedKind::Beacon);
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(4));
    signer.stop();
    let old = fs::read(rig.file()).unwrap();
    assert_eq!(run_slot(&rig, &mut rig.start(), Slot(5)), singles());
    fs::write(rig.file(), old).unwrap();
    assert!(run_slot(&rig, &mut rig.start(), Slot(6)).is_empty());
}

#[test]
fn duties_that_change_after_their_seals_are_done_with_singles() {
    let rig = rig(FeedKind::Beacon);
    let mut signer = rig.sealed_for(Slot(5));
    let mut duties = signer.plans[&Slot(5)].duties();
    signer.reassign(Slot(5), duties.clone());
    assert!(signer.plans[&Slot(5)].groups[0].batch.is_some(), "the same duties keep their seals");
    duties.remove(0);
    signer.reassign(Slot(5), duties);
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), singles()[1..]);
}
