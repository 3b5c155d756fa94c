//! One life.

use super::*;

#[test]
fn each_committee_and_home_votes_as_one_batch_announced_or_not() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    let mut announced = 0;
    signer.announce(5, &[], |_| announced += 1).unwrap();
    assert_eq!(announced, 2);
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[])), batched());

    signer.preseal(6).unwrap();
    rig.enter(&mut signer, 6);
    assert_eq!(shape(&rig.cast(&mut signer, 6, &[])), batched());
}

#[test]
fn a_member_absent_after_the_membership_leaves_the_others_as_singles() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    signer.announce(5, &[], drop).unwrap();
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[2])), [vec![0], vec![1], vec![3], vec![4, 5, 6], vec![7]]);
}

#[test]
fn a_member_absent_before_the_membership_is_left_out_unless_it_is_the_batcher() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[2, 4])), [vec![0, 1, 3], vec![5], vec![6], vec![7]]);
    // Turning up later gets it a single, and no second membership.
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[]))[..2], [vec![0, 1, 3], vec![2]]);
}

/// Slot 5 has begun: the batch of three is announced, and the batch of four only drafted.
fn drafted() -> (Rig, Signer) {
    let rig = Rig { announce_up_to: 3, ..Rig::new() };
    let mut signer = rig.sealed_for(5);
    let mut batchers = Vec::new();
    signer.announce(5, &[], |membership| batchers.push(membership.batcher)).unwrap();
    signer.draft(5);
    signer.announce(5, &[], |membership| batchers.push(membership.batcher)).unwrap();
    assert_eq!(batchers, [4, 4]);
    assert_eq!(rig.ledger.lock().unwrap().memberships.len(), 1);
    (rig, signer)
}

#[test]
fn a_large_batch_outlives_any_absentee_but_its_batcher() {
    let (rig, mut signer) = drafted();
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[])), batched());

    let (rig, mut signer) = drafted();
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[2, 5])), [vec![0, 1, 3], vec![4], vec![6], vec![7]]);
    // The draft is gone for good, even if everyone turns up after all.
    signer.draft(5);
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[]))[..2], [vec![0, 1, 3], vec![2]]);

    let (rig, mut signer) = drafted();
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[0]))[..3], singles()[1..4]);
}

#[test]
fn a_draft_stays_inside_until_it_is_recorded_and_yields_to_what_is() {
    let (rig, mut signer) = drafted();
    rig.disk_ops.store(0, Relaxed);
    assert!(rig.cast(&mut signer, 5, &[]).is_empty());
    assert_eq!(rig.ledger.lock().unwrap().memberships.len(), 1);

    let (rig, mut signer) = drafted();
    rig.cast(&mut signer, 5, &[2]);
    drop(signer);
    // Started long before, so that no horizon keeps it from drafting.
    rig.set_clock(0, 0);
    let mut signer = rig.sealed_for(5);
    signer.draft(5);
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[]))[..2], [vec![0, 1, 3], vec![2]]);
}

#[test]
fn whole_batches_leave_before_the_singles_of_a_broken_one() {
    let (rig, mut signer) = drafted();
    let mut order = Vec::new();
    signer.cast(&rig.value(5, 0), &[0], |ballots| order.extend(shape(&ballots)));
    assert_eq!(order, [vec![4, 5, 6], vec![7], vec![1], vec![2], vec![3]]);
}

#[test]
fn a_validator_that_sealed_a_stranger_votes_alone() {
    let rig = Rig::new();
    let mut signer = rig.start();
    rig.enter(&mut signer, 4);
    assert_eq!(refusal(signer.seal(&[1], 5, 0, 999)), None);
    signer.preseal(5).unwrap();
    assert_eq!(refusal(signer.seal(&[2], 5, 0, 999)), Some(Refusal::DoubleSeal));
    rig.enter(&mut signer, 5);
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[]))[..2], [vec![0, 2, 3], vec![1]]);
}

#[test]
fn a_split_gives_the_singles_that_the_batch_sums_and_never_a_new_vote() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    let batch = rig.cast(&mut signer, 5, &[7]).remove(0);
    let mut pieces = Vec::new();
    signer.split(5, &[0, 1, 2, 3, 7, 999], |_, some| pieces.extend(some)).unwrap();
    assert_eq!(shape(&pieces), singles()[..4]);
    assert_eq!(pieces.iter().map(Ballot::signature).sum::<Signature>(), *batch.signature());
}

#[test]
fn each_bad_request_gets_its_own_reason() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    let first = signer.vote(&[0], &rig.value(5, 0));
    assert!(first[0].is_ok());
    assert_eq!(signer.vote(&[0, 999], &rig.value(5, 0)), [first[0].clone(), Err(Refusal::UnknownValidator)]);
    assert_eq!(refusal(signer.vote(&[0], &rig.value(5, 1))), Some(Refusal::DoubleVote));
    assert_eq!(refusal(signer.vote(&[1], &rig.value(5, 1))), None);
    assert_eq!(refusal(signer.vote(&[0], &rig.value(2, 0))), Some(Refusal::NoDuty));

    rig.enter(&mut signer, 6);
    let mut with = |change: fn(&mut AttestationData)| {
        let mut data = rig.value(6, 0);
        change(&mut data);
        refusal(signer.vote(&[0], &data)).map(|why| why.label())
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
        let mut signer = rig.sealed_for(5);
        if clock_leads {
            rig.set_clock(6, 0)
        } else {
            rig.tell(&mut signer, 6)
        }
        assert_eq!(refusal(signer.vote(&[0], &rig.value(6, 0))), Some(Refusal::NotYet));
        assert_eq!(refusal(signer.seal(&[0], 7, 0, 0)), Some(Refusal::NotYet));
        assert_eq!(refusal(signer.seal(&[0], Slot::MAX, 0, 0)), Some(Refusal::NotYet));
        rig.enter(&mut signer, 6);
        assert_eq!(refusal(signer.vote(&[0], &rig.value(6, 0))), None);
        assert_eq!(refusal(signer.seal(&[0], 7, 0, 0)), None);
    }
}

#[test]
fn a_late_vote_is_still_signed_after_the_next_slots() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    rig.enter(&mut signer, 6);
    assert_eq!(shape(&rig.cast(&mut signer, 6, &[])), singles());
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[])), batched());
}

#[test]
fn the_record_stops_growing_and_pruned_votes_still_bind() {
    let rig = Rig::new();
    let mut signer = rig.start();
    let mut sizes = Vec::new();
    for slot in 0..200 {
        rig.enter(&mut signer, slot);
        signer.cast(&rig.value(slot, 0), &[slot as u32 % 8], drop);
        signer.preseal(slot + 1).unwrap();
        sizes.push(std::fs::metadata(rig.file()).unwrap().len());
    }
    assert!(sizes[100..].iter().max() <= sizes[..100].iter().max());
    drop(signer);
    // With the clock and the feed both set back, only the record stands in the way.
    rig.set_clock(49, 0);
    let mut signer = rig.start();
    rig.enter(&mut signer, 51);
    assert_eq!(refusal(signer.vote(&[0], &rig.value(51, 1))), Some(Refusal::BelowMarks));
    assert_eq!(refusal(signer.seal(&[0], 52, 0, 3)), Some(Refusal::TooOld));
}

#[test]
fn a_folder_serves_one_signer_and_one_chain() {
    let mut rig = Rig::new();
    let signer = rig.sealed_for(5);
    assert!(matches!(rig.try_start(), Err(RecordError::Locked(_))));
    drop(signer);
    rig.spec.genesis_validators_root[0] ^= 1;
    assert!(matches!(rig.try_start(), Err(RecordError::OtherChain(_))));
}

#[test]
fn exported_votes_seals_and_memberships_bind_the_signer_that_imports_them() {
    let (old, new) = (Rig::new(), Rig::new());
    old.cast(&mut old.sealed_for(5), 5, &[2]);
    let open = |rig: &Rig| Record::open(rig.dir.path(), rig.spec.genesis_validators_root).unwrap();
    let exported = open(&old);
    let json = serde_json::to_string(&(exported.export(), exported.export_seals())).unwrap();
    let (votes, seals) = serde_json::from_str(&json).unwrap();
    open(&new).import(&votes, Some(&seals)).unwrap();
    assert_eq!(open(&new).export(), votes);
    assert_eq!(open(&new).export_seals(), seals);

    // Started long before, so that no horizon helps it.
    let mut signer = new.sealed_for(5);
    assert_eq!(refusal(signer.vote(&[0], &new.value(5, 1))), Some(Refusal::BelowMarks));
    assert_eq!(refusal(signer.seal(&[0], 5, 0, 3)), Some(Refusal::DoubleSeal));
    let mut sizes = Vec::new();
    signer.announce(5, &[], |membership| sizes.push(membership.members.len())).unwrap();
    assert_eq!(sizes, [3, 3]);
}

#[test]
fn shared_keys_are_batched_apart_from_the_next_slot_that_is_sealed() {
    let rig = Rig::new();
    let mut signer = rig.sealed_for(5);
    signer.note_shared(&[1, 3, 4, 99]);
    signer.preseal(5).unwrap();
    assert_eq!(shape(&rig.cast(&mut signer, 5, &[])), batched());

    for slot in [6, 7] {
        signer.preseal(slot).unwrap();
        rig.enter(&mut signer, slot);
        signer.announce(slot, &[], drop).unwrap();
        let parted = [vec![0, 2], vec![1, 3], vec![4], vec![5, 6], vec![7]];
        assert_eq!(shape(&rig.cast(&mut signer, slot, &[])), parted);
    }
}
