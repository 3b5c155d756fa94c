//! One life.

use super::*;

#[test]
fn each_committee_and_home_votes_as_one_batch_announced_or_not() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    let mut announced = 0;
    signer.announce(Slot(5), &[], |_| announced += 1).unwrap();
    assert_eq!(announced, 2);
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), batched());

    signer.preseal(Slot(6)).unwrap();
    rig.enter(&mut signer, Slot(6));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(6), &[])), batched());
}

#[test]
fn a_member_absent_after_the_membership_leaves_the_others_as_singles() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    signer.announce(Slot(5), &[], drop).unwrap();
    assert_eq!(
        shape(&rig.cast(&mut signer, Slot(5), &[ValidatorIndex(2)])),
        [vec![0], vec![1], vec![3], vec![4, 5, 6], vec![7]]
    );
}

#[test]
fn a_member_absent_before_the_membership_is_left_out_unless_it_is_the_batcher() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    assert_eq!(
        shape(&rig.cast(&mut signer, Slot(5), &[ValidatorIndex(2), ValidatorIndex(4)])),
        [vec![0, 1, 3], vec![5], vec![6], vec![7]]
    );
    // Turning up later gets it a single, and no second membership.
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[]))[..2], [vec![0, 1, 3], vec![2]]);
}

/// Slot 5 has begun: the batch of three is announced, and the batch of four only drafted.
fn drafted() -> (Rig, Signer) {
    let rig = Rig { announce_up_to: 3, ..Rig::new() };
    let mut signer = rig.sealed_for(Slot(5));
    let mut batchers = Vec::new();
    signer.announce(Slot(5), &[], |membership| batchers.push(membership.batcher)).unwrap();
    signer.draft(Slot(5));
    signer.announce(Slot(5), &[], |membership| batchers.push(membership.batcher)).unwrap();
    assert_eq!(batchers, [ValidatorIndex(4); 2]);
    assert_eq!(rig.ledger.lock().unwrap().memberships.len(), 1);
    (rig, signer)
}

#[test]
fn a_large_batch_outlives_any_absentee_but_its_batcher() {
    let (rig, mut signer) = drafted();
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), batched());

    let (rig, mut signer) = drafted();
    assert_eq!(
        shape(&rig.cast(&mut signer, Slot(5), &[ValidatorIndex(2), ValidatorIndex(5)])),
        [vec![0, 1, 3], vec![4], vec![6], vec![7]]
    );
    // The draft is gone for good, even if everyone turns up after all.
    signer.draft(Slot(5));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[]))[..2], [vec![0, 1, 3], vec![2]]);

    let (rig, mut signer) = drafted();
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[ValidatorIndex(0)]))[..3], singles()[1..4]);
}

#[test]
fn a_draft_stays_inside_until_it_is_recorded_and_yields_to_what_is() {
    let (rig, mut signer) = drafted();
    rig.disk_ops.store(0, Relaxed);
    assert!(rig.cast(&mut signer, Slot(5), &[]).is_empty());
    assert_eq!(rig.ledger.lock().unwrap().memberships.len(), 1);

    let (rig, mut signer) = drafted();
    rig.cast(&mut signer, Slot(5), &[ValidatorIndex(2)]);
    drop(signer);
    // Started long before, so that no horizon keeps it from drafting.
    rig.set_clock(Slot(0), 0);
    let mut signer = rig.sealed_for(Slot(5));
    signer.draft(Slot(5));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[]))[..2], [vec![0, 1, 3], vec![2]]);
}

#[test]
fn whole_batches_leave_before_the_singles_of_a_broken_one() {
    let (rig, mut signer) = drafted();
    let mut order = Vec::new();
    signer.cast(&rig.value(Slot(5), 0), &[ValidatorIndex(0)], |ballots| order.extend(shape(&ballots)));
    assert_eq!(order, [vec![4, 5, 6], vec![7], vec![1], vec![2], vec![3]]);
}

#[test]
fn a_validator_that_sealed_a_stranger_votes_alone() {
    let rig = Rig::new();
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(4));
    assert_eq!(refusal(signer.seal(&[ValidatorIndex(1)], Slot(5), 0, ValidatorIndex(999))), None);
    signer.preseal(Slot(5)).unwrap();
    assert_eq!(
        refusal(signer.seal(&[ValidatorIndex(2)], Slot(5), 0, ValidatorIndex(999))),
        Some(Refusal::DoubleSeal)
    );
    rig.enter(&mut signer, Slot(5));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[]))[..2], [vec![0, 2, 3], vec![1]]);
}

#[test]
fn a_split_gives_the_singles_that_the_batch_sums_and_never_a_new_vote() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    let batch = rig.cast(&mut signer, Slot(5), &[ValidatorIndex(7)]).remove(0);
    let mut pieces = Vec::new();
    signer
        .split(
            Slot(5),
            &[
                ValidatorIndex(0),
                ValidatorIndex(1),
                ValidatorIndex(2),
                ValidatorIndex(3),
                ValidatorIndex(7),
                ValidatorIndex(999),
            ],
            |_, some| pieces.extend(some),
        )
        .unwrap();
    assert_eq!(shape(&pieces), singles()[..4]);
    assert_eq!(pieces.iter().map(Ballot::signature).sum::<Signature>(), *batch.signature());
}

#[test]
fn each_bad_request_gets_its_own_reason() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    let first = signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(5), 0));
    assert!(first[0].is_ok());
    assert_eq!(
        signer.vote(&[ValidatorIndex(0), ValidatorIndex(999)], &rig.value(Slot(5), 0)),
        [first[0].clone(), Err(Refusal::UnknownValidator)]
    );
    assert_eq!(refusal(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(5), 1))), Some(Refusal::DoubleVote));
    assert_eq!(refusal(signer.vote(&[ValidatorIndex(1)], &rig.value(Slot(5), 1))), None);
    assert_eq!(refusal(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(2), 0))), Some(Refusal::NoDuty));

    rig.enter(&mut signer, Slot(6));
    let mut with = |change: fn(&mut AttestationData)| {
        let mut data = rig.value(Slot(6), 0);
        change(&mut data);
        refusal(signer.vote(&[ValidatorIndex(0)], &data)).map(|why| why.label())
    };
    assert_eq!(with(|data| data.source.epoch = 3), Some("surround_vote"));
    assert_eq!(with(|data| data.source.epoch = 6), Some("bad_value"));
    assert_eq!(with(|data| data.target.epoch = 1 << 40), Some("bad_value"));
    assert_eq!(with(|data| data.index = 1), Some("bad_value"));
    assert_eq!(with(|_| ()), None);
}

#[test]
fn nothing_is_signed_until_both_clock_and_feed_have_come_that_far() {
    for clock_leads in [true, false] {
        let rig = Rig::new();
        let mut signer = rig.sealed_for(Slot(5));
        if clock_leads {
            rig.set_clock(Slot(6), 0)
        } else {
            rig.tell(&mut signer, Slot(6))
        }
        assert_eq!(refusal(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(6), 0))), Some(Refusal::NotYet));
        assert_eq!(
            refusal(signer.seal(&[ValidatorIndex(0)], Slot(7), 0, ValidatorIndex(0))),
            Some(Refusal::NotYet)
        );
        assert_eq!(
            refusal(signer.seal(&[ValidatorIndex(0)], Slot::MAX, 0, ValidatorIndex(0))),
            Some(Refusal::NotYet)
        );
        rig.enter(&mut signer, Slot(6));
        assert_eq!(refusal(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(6), 0))), None);
        assert_eq!(refusal(signer.seal(&[ValidatorIndex(0)], Slot(7), 0, ValidatorIndex(0))), None);
    }
}

#[test]
fn a_late_vote_is_still_signed_after_the_next_slots() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    rig.enter(&mut signer, Slot(6));
    assert_eq!(shape(&rig.cast(&mut signer, Slot(6), &[])), singles());
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), batched());
}

#[test]
fn the_record_stops_growing_and_pruned_votes_still_bind() {
    let rig = Rig::new();
    let mut signer = rig.start();
    let mut sizes = Vec::new();
    for slot in 0..200 {
        rig.enter(&mut signer, Slot(slot));
        signer.cast(&rig.value(Slot(slot), 0), &[ValidatorIndex(slot as u32 % 8)], drop);
        signer.preseal(Slot(slot + 1)).unwrap();
        sizes.push(std::fs::metadata(rig.file()).unwrap().len());
    }
    assert!(sizes[100..].iter().max() <= sizes[..100].iter().max());
    drop(signer);
    // With the clock and the feed both set back, only the record stands in the way.
    rig.set_clock(Slot(49), 0);
    let mut signer = rig.start();
    rig.enter(&mut signer, Slot(51));
    assert_eq!(
        refusal(signer.vote(&[ValidatorIndex(0)], &rig.value(Slot(51), 1))),
        Some(Refusal::BelowMarks)
    );
    assert_eq!(
        refusal(signer.seal(&[ValidatorIndex(0)], Slot(52), 0, ValidatorIndex(3))),
        Some(Refusal::TooOld)
    );
}

#[test]
fn a_folder_serves_one_signer_and_one_chain() {
    let mut rig = Rig::new();
    let signer = rig.sealed_for(Slot(5));
    assert!(matches!(rig.try_start(), Err(RecordError::Locked(_))));
    drop(signer);
    rig.spec.genesis_validators_root[0] ^= 1;
    assert!(matches!(rig.try_start(), Err(RecordError::OtherChain(_))));
}

#[test]
fn exported_votes_seals_and_memberships_bind_the_signer_that_imports_them() {
    let (old, new) = (Rig::new(), Rig::new());
    old.cast(&mut old.sealed_for(Slot(5)), Slot(5), &[ValidatorIndex(2)]);
    let open = |rig: &Rig| Record::open(rig.dir.path(), rig.spec.genesis_validators_root).unwrap();
    let exported = open(&old);
    let json = serde_json::to_string(&(exported.export(), exported.export_seals())).unwrap();
    let (votes, seals) = serde_json::from_str(&json).unwrap();
    open(&new).import(&votes, Some(&seals)).unwrap();
    assert_eq!(open(&new).export(), votes);
    assert_eq!(open(&new).export_seals(), seals);

    // Started long before, so that no horizon helps it.
    let mut signer = new.sealed_for(Slot(5));
    assert_eq!(refusal(signer.vote(&[ValidatorIndex(0)], &new.value(Slot(5), 1))), Some(Refusal::BelowMarks));
    assert_eq!(
        refusal(signer.seal(&[ValidatorIndex(0)], Slot(5), 0, ValidatorIndex(3))),
        Some(Refusal::DoubleSeal)
    );
    let mut sizes = Vec::new();
    signer.announce(Slot(5), &[], |membership| sizes.push(membership.members.len())).unwrap();
    assert_eq!(sizes, [3, 3]);
}

#[test]
fn a_warning_of_shared_keys_counts_although_it_comes_before_the_keys_are_identified() {
    let rig = Rig::new();
    rig.set_clock(Slot(3), 0);
    let mut signer = rig.open().unwrap();
    signer.note_shared(&[ValidatorIndex(1), ValidatorIndex(3)]);
    identify(&mut signer);
    rig.tell(&mut signer, Slot(3));
    rig.enter(&mut signer, Slot(4));
    signer.preseal(Slot(5)).unwrap();
    rig.enter(&mut signer, Slot(5));
    let parted = [vec![0, 2], vec![1, 3], vec![4, 5, 6], vec![7]];
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), parted);
}

#[test]
fn shared_keys_are_batched_apart_from_the_next_slot_that_is_sealed() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(Slot(5));
    signer.note_shared(&[ValidatorIndex(1), ValidatorIndex(3), ValidatorIndex(4), ValidatorIndex(99)]);
    signer.preseal(Slot(5)).unwrap();
    assert_eq!(shape(&rig.cast(&mut signer, Slot(5), &[])), batched());

    for slot in [6, 7] {
        signer.preseal(Slot(slot)).unwrap();
        rig.enter(&mut signer, Slot(slot));
        signer.announce(Slot(slot), &[], drop).unwrap();
        let parted = [vec![0, 2], vec![1, 3], vec![4], vec![5, 6], vec![7]];
        assert_eq!(shape(&rig.cast(&mut signer, Slot(slot), &[])), parted);
    }
}
