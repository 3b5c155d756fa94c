//! Epochs of several slots, in which a real chain may move a validator's duty.

use std::fs;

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
            assert_eq!(run_slot(&rig, &mut signer, Slot(8)), singles(), "{feed:?}, {disk} disk");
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
