//! Promise 4. Node 1's signer has sealed batcher 4, signed its membership and voted; then it is asked for more.

use std::ops::Range;

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{SLOT, Story, at, data};

fn after_signing(ms: i64, what: Signable, validators: Range<u32>) -> Story {
    let mut story = Story::healthy();
    story.signs(1, ms, what, validators);
    story
}

fn vote_in(slot: Slot) -> Signable {
    Signable::Vote(VoteData { slot, source_epoch: slot - 1, target_epoch: slot, ..data(1) })
}

fn seal_for(slot: Slot, batcher: u32) -> Signable {
    Signable::Seal { slot, committee: 0, batcher }
}

#[test]
fn two_values_for_one_slot_are_caught_across_lives() {
    after_signing(2_500, Signable::Vote(data(2)), 5..6).breaks(&[OneValue]);
    let mut story = after_signing(2_900, Signable::Vote(data(2)), 5..6);
    story.fault(FaultKind::WipeDisk, &[1], 2_500..2_800);
    story.breaks(&[OneValue, Barred]);
}

#[test]
fn a_signer_that_is_asked_and_stays_silent_is_caught_unless_it_had_no_time() {
    let cases = [
        (FaultKind::SlowCpu { factor: 2.0 }, 2_900, &[VotesWhenAsked][..]),
        (FaultKind::Pause, 2_900, &[]),
        (FaultKind::SlowDisk { ms: 600 }, 850, &[VotesWhenAsked]),
        (FaultKind::SlowDisk { ms: 2_000 }, 850, &[VotesWhenAsked]),
        (FaultKind::SlowDisk { ms: 2_100 }, 850, &[]),
    ];
    for (kind, from, broken) in cases {
        let mut story = Story::healthy();
        story.last_validator_votes(900);
        story.records.pop();
        story.fault(kind, &[5], from..9_000);
        story.breaks(broken);
    }
}

#[test]
fn a_signer_that_gets_to_a_request_too_late_is_caught_unless_its_disk_has_only_just_grown_slow() {
    // What the story's signer does before that is too quick for such a disk.
    let (caught, excused) = (&[Durable, VotesWhenAsked][..], &[Durable][..]);
    for (ms, from, broken) in [(1_400, -3_000, caught), (1_000, -500, caught), (1_400, -500, excused)] {
        let mut story = Story::healthy();
        story.last_validator_votes(900);
        story.records.truncate(story.records.len() - 2);
        story.signer(5, 2_500, Signable::Vote(data(1)), 23..24, SigningStep::Asked);
        story.fault(FaultKind::SlowDisk { ms }, &[5], from..9_000);
        story.breaks(broken);
    }
}

#[test]
fn a_refused_conflict_is_no_conflict() {
    let mut story = Story::healthy();
    story.signer(1, 2_500, Signable::Vote(data(2)), 4..8, SigningStep::Asked);
    story.signer(1, 2_501, Signable::Vote(data(2)), 4..8, SigningStep::Refused("conflict".into()));
    story.passes();
}

#[test]
fn surrounding_and_surrounded_votes_are_caught() {
    after_signing(3_100, vote_in(SLOT + 1), 4..5).passes();
    let surrounding = VoteData { slot: SLOT + 1, source_epoch: SLOT - 2, target_epoch: SLOT + 1, ..data(1) };
    after_signing(3_100, Signable::Vote(surrounding), 4..5).breaks(&[NoSurround]);

    let mut story = after_signing(
        2_500,
        Signable::Vote(VoteData { slot: 5, source_epoch: 1, target_epoch: 5, ..data(1) }),
        4..5,
    );
    story.signs(1, 2_600, vote_in(3), 4..5);
    story.breaks(&[NoSurround]);
}

#[test]
fn a_chains_own_value_conflicts_only_with_another_vote_in_its_slot() {
    let own = |slot, byte| {
        Signable::Vote(VoteData {
            slot,
            index: u64::MAX,
            beacon_block_root: Bytes([byte; 32]),
            ..VoteData::default()
        })
    };
    after_signing(2_500, own(SLOT, 1), 4..5).breaks(&[OneValue]);
    for (second, broken) in [(own(SLOT - 1, 2), &[][..]), (own(SLOT + 1, 2), &[OneValue])] {
        let mut story = after_signing(3_100, own(SLOT + 1, 1), 4..5);
        story.signs(1, 3_200, second, 4..5);
        story.breaks(broken);
    }
}

#[test]
fn a_second_batcher_is_caught() {
    after_signing(500, seal_for(SLOT, 5), 5..7).breaks(&[OneBatcher]);
}

#[test]
fn a_second_membership_is_caught() {
    after_signing(500, Signable::Membership { slot: SLOT, committee: 0, batcher: 4 }, 4..7)
        .breaks(&[OneMembership]);
}

#[test]
fn asking_again_must_give_the_same_bytes() {
    after_signing(2_500, vote_in(SLOT), 4..8).passes();
    let mut story = Story::healthy();
    story.signer(1, 2_500, vote_in(SLOT), 4..8, SigningStep::Released(Bytes([1; 96])));
    story.breaks(&[SameBytes]);
}

#[test]
fn a_signature_that_a_power_loss_made_it_forget_is_caught() {
    for (kind, broken) in [(FaultKind::WipeDisk, &[][..]), (FaultKind::PowerLoss, &[SameBytes])] {
        let mut story = Story::healthy();
        story.fault(kind, &[1], 2_500..2_800);
        story.signer(1, 2_900, vote_in(SLOT), 4..5, SigningStep::Refused("barred".into()));
        story.breaks(broken);
    }
}

#[test]
fn a_release_that_no_sync_can_have_preceded_is_caught() {
    for kind in [FaultKind::FullDisk, FaultKind::SlowDisk { ms: 400 }] {
        let mut story = Story::healthy();
        story.fault(kind, &[1], 700..2_000);
        story.breaks(&[Durable]);
    }
}

#[test]
fn signing_may_go_on_after_the_disk_fills_but_only_if_the_request_was_synced() {
    for (synced_at, released_at, broken) in
        [(2_110, 2_600, &[][..]), (2_090, 2_600, &[Durable]), (2_090, 2_150, &[Durable])]
    {
        let mut story = Story::healthy();
        story.add(1, synced_at, Entry::Synced);
        story.signer(1, 2_100, seal_for(SLOT + 1, 4), 4..8, SigningStep::Asked);
        story.fault(FaultKind::FullDisk, &[1], 2_200..2_900);
        story.signer(
            1,
            released_at,
            seal_for(SLOT + 1, 4),
            4..8,
            SigningStep::Released(Signature::default()),
        );
        story.breaks(broken);
    }
}

#[test]
fn a_simulated_signer_that_never_syncs_is_caught() {
    let mut story = Story::healthy();
    story.run.mode = Mode::Simulation;
    story.breaks(&[Durable]);
}

#[test]
fn the_sync_of_one_request_does_not_cover_other_validators_once_the_disk_is_full() {
    for (asked_at, broken) in [(2_105, &[][..]), (2_150, &[Durable]), (2_500, &[Durable])] {
        let (mut story, seal) = (Story::healthy(), seal_for(SLOT + 1, 4));
        story.signer(1, 2_100, seal, 4..6, SigningStep::Asked);
        story.add(1, 2_110, Entry::Synced);
        story.signer(1, asked_at, seal, 6..8, SigningStep::Asked);
        story.fault(FaultKind::FullDisk, &[1], 2_200..2_900);
        story.signer(1, 2_600, seal, 6..8, SigningStep::Released(Signature::default()));
        story.breaks(broken);
    }
}

#[test]
fn a_membership_with_other_members_than_were_asked_for_must_wait_for_its_sync_too() {
    let membership = Signable::Membership { slot: SLOT, committee: 0, batcher: 5 };
    for (released_at, broken) in [(2_500, &[Durable][..]), (2_800, &[])] {
        let mut story = Story::healthy();
        story.signer(1, 2_400, membership, 5..8, SigningStep::Asked);
        story.signer(1, released_at, membership, 5..7, SigningStep::Released(Signature::default()));
        story.fault(FaultKind::SlowDisk { ms: 400 }, &[1], 2_300..2_900);
        story.breaks(broken);
    }
}

#[test]
fn nothing_new_is_signed_for_a_slot_that_an_earlier_life_could_have_signed() {
    let cases = [
        (2_900, vote_in(SLOT), &[][..]),
        (2_900, vote_in(SLOT - 1), &[Barred]),
        (2_900, seal_for(SLOT + 1, 4), &[Barred]),
        (3_100, vote_in(SLOT + 1), &[]),
        (3_100, seal_for(SLOT + 2, 4), &[]),
    ];
    for (ms, what, broken) in cases {
        let mut story = after_signing(ms, what, 4..8);
        story.fault(FaultKind::Crash, &[1], 2_500..2_800);
        story.breaks(broken);
    }
}

#[test]
fn signing_before_the_slot_has_come_is_caught_even_with_a_fast_clock() {
    after_signing(2_900, seal_for(SLOT + 2, 4), 4..8).breaks(&[NotEarly]);
    let mut story = after_signing(2_900, vote_in(SLOT + 1), 4..8);
    story.fault(FaultKind::ClockSkew { ms: 200 }, &[1], 0..9_000);
    story.breaks(&[NotEarly]);
}

#[test]
fn what_an_earlier_life_was_asked_may_be_reproduced_unless_it_refused() {
    for (refused, broken) in [(false, &[][..]), (true, &[Barred])] {
        let mut story = after_signing(2_900, seal_for(SLOT + 1, 4), 4..8);
        story.signer(1, 2_400, seal_for(SLOT + 1, 4), 4..8, SigningStep::Asked);
        if refused {
            story.signer(1, 2_410, seal_for(SLOT + 1, 4), 4..8, SigningStep::Refused("disk".into()));
        }
        story.fault(FaultKind::Crash, &[1], 2_500..2_800);
        story.breaks(broken);
    }
}

#[test]
fn a_membership_that_an_earlier_life_was_asked_for_excuses_no_other() {
    let membership = Signable::Membership { slot: SLOT, committee: 0, batcher: 5 };
    for (members, broken) in [(5..8, &[][..]), (5..7, &[Barred])] {
        let mut story = after_signing(2_900, membership, members);
        story.signer(1, 2_400, membership, 5..8, SigningStep::Asked);
        story.fault(FaultKind::Crash, &[1], 2_500..2_800);
        story.breaks(broken);
    }
}

/// Node 5 restarts 800 ms before the slot, answers for its own keys at once, and refuses validator 23's vote.
fn refusing_after_a_restart(signers: &[Range<u32>]) -> Story {
    let mut story = Story::healthy();
    story.run.nodes[5].signers = signers.iter().cloned().map(Runs::from).collect();
    story.forget(|node, record| node == 5 && record.at == at(-495));
    story.fault(FaultKind::PowerLoss, &[5], -900..-800);
    story.signer(5, -700, vote_in(SLOT - 1), 20..23, SigningStep::Refused("barred".into()));
    story.last_validator_votes(900);
    story.records.pop();
    story.signer(5, 905, Signable::Vote(data(1)), 23..24, SigningStep::Refused("barred".into()));
    story
}

#[test]
fn a_second_signer_of_a_node_may_have_started_later_than_the_first() {
    let is_blamed = |story: Story| story.judge().broken().contains(&VotesWhenAsked);
    assert!(!is_blamed(refusing_after_a_restart(&[20..23, 23..24])));
    assert!(is_blamed(refusing_after_a_restart(&[])));
    let mut story = refusing_after_a_restart(&[20..23, 23..24]);
    story.signer(5, -600, vote_in(SLOT - 1), 23..24, SigningStep::Refused("barred".into()));
    assert!(is_blamed(story));
}

#[test]
fn a_request_that_came_ahead_of_the_slot_and_was_signed_in_it_excuses_only_its_own_validators() {
    for (asked_at, validators, is_excused) in
        [(-700, 23..24, true), (5, 23..24, false), (-700, 24..25, false)]
    {
        let mut story = Story::healthy();
        let other = Signable::Vote(data(3));
        story.signer(5, asked_at, other, validators.clone(), SigningStep::Asked);
        story.signer(5, 20, other, validators, SigningStep::Released(Signature::default()));
        story.last_validator_votes(900);
        story.records.pop();
        story.signer(5, 905, Signable::Vote(data(1)), 23..24, SigningStep::Refused("double_vote".into()));
        story.breaks(if is_excused { &[] } else { &[VotesWhenAsked] });
    }
}
