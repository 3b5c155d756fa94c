//! A node whose own account leaves something out, or makes something up.

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{SLOT, Story, data};

#[test]
fn checking_a_duplicate_without_tracing_it_is_caught() {
    // One that it had checked and traced before, and one that it had not.
    for make in [|story: &Story| story.merge(0..12), |story: &Story| story.single(3)] {
        let mut story = Story::healthy();
        story.verifies(1, 1_500, &make(&story));
        story.breaks(&[ChecksAreTraced]);
    }
}

#[test]
fn a_check_may_be_missing_from_the_trace_only_just_before_a_kill() {
    for (killed, broken) in [(2_600, &[][..]), (2_800, &[ChecksAreTraced])] {
        let mut story = Story::healthy();
        story.verifies(1, 2_500, &story.single(3));
        story.fault(FaultKind::Crash, &[1], killed..9_000);
        story.breaks(broken);
    }
}

#[test]
fn taking_a_valid_message_without_checking_it_is_caught() {
    let from = Source::Peer(5);
    let mut story = Story::healthy();
    story.traces(1, 2_500, Event::Checking { from, message: story.single(23), purpose: Purpose::New });
    story.traces(1, 2_500, Event::Accepted { from, message: story.single(23), answer: false });
    story.breaks(&[VerifiedFirst]);

    let mut story = Story::healthy();
    story.traces(1, 2_500, Event::Kept { from, message: story.single(3) });
    story.breaks(&[VerifiedFirst]);
}

#[test]
fn only_what_its_signer_released_may_go_unchecked_as_its_own() {
    for (is_released, broken) in [(true, &[][..]), (false, &[VerifiedFirst])] {
        let mut story = Story::healthy();
        let message = story.single(23);
        if is_released {
            story.signer(5, 2_490, Signable::Vote(data(1)), 23..24, SigningStep::Released(message.signature));
        }
        story.traces(5, 2_500, Event::Accepted { from: Source::Signer, message, answer: false });
        story.breaks(broken);
    }
}

#[test]
fn evidence_must_be_checked_and_valid() {
    for (seat, is_checked, broken) in
        [(4, true, &[][..]), (4, false, &[VerifiedFirst]), (5, true, &[Verifies])]
    {
        let mut story = Story::healthy();
        let second = Message { form: Form::Single, members: Runs::one(4), ..story.sum(1, Runs::one(seat)) };
        if is_checked {
            let (from, message, purpose) = (Source::Api, second.clone(), Purpose::Evidence);
            story.does(1, 2_500, Event::Checking { from, message, purpose });
        }
        story.does(1, 2_500, Event::Evidence(Box::new([story.batch(4..8), second])));
        story.breaks(broken);
    }
}

#[test]
fn memberships_are_checked_ahead_only_within_the_quota() {
    for (checks, broken) in [(24 + 64, &[][..]), (24 + 65, &[CheckQuota])] {
        let mut story = Story::healthy();
        let claims = vec![Verification { committee: 0, vote: None }; checks].into();
        story.add(0, 100, Entry::Verified { slot: SLOT, claims });
        story.breaks(broken);
    }
}

#[test]
fn an_answer_that_is_sent_more_often_than_it_is_traced_is_caught() {
    for (times, broken) in [(1, &[][..]), (2, &[WireIsTraced])] {
        let mut story = Story::healthy();
        let message = story.merge(0..11);
        story.asks(1, 3, 1_400, &message);
        story.does(3, 1_500, Event::Answered { to: 1, message: message.clone() });
        let heard =
            Entry::Heard { listener: 1, slot: SLOT, committee: 0, message: message.into(), answer: true };
        (0..times).for_each(|_| story.add(3, 1_500, heard.clone()));
        story.breaks(broken);
    }
}

#[test]
fn what_came_on_the_wire_from_an_honest_peer_is_owed_though_the_trace_hides_it() {
    for (from, ms, broken) in [(5, 950, &[Delivered][..]), (5, 1_001, &[LateDelivered]), (2, 950, &[])] {
        let mut story = Story::healthy();
        story.attacker(2);
        let Message { value, members, .. } = story.last_validator_votes(900);
        story.add(3, ms, Entry::Received { from, slot: SLOT, committee: 0, value, members });
        story.fault(FaultKind::Crash, &[5], 990..9_000);
        story.breaks(broken);
    }
}

#[test]
fn a_counter_that_differs_from_its_measurement_is_caught() {
    for &counter in Counter::ALL {
        let gap = if counter == Counter::CpuUs { 10_001 } else { 1 };
        for claimed in [50_000 - gap, 50_000 + gap] {
            let mut story = Story::healthy();
            story.add(2, 3_000, Entry::Counted { slot: SLOT, counter, claimed, measured: 50_000 });
            story.breaks(&[CountsAgree]);
        }
    }
}

#[test]
fn a_counter_that_was_not_read_fails_the_run() {
    let mut story = Story::healthy();
    story
        .forget(|node, it| node == 2 && matches!(it.entry, Entry::Counted { counter: Counter::Answers, .. }));
    story.breaks(&[Complete]);
}
