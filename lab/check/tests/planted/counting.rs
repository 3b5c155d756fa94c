//! Promise 1. Most tests have a node count validator 23, who is not due to vote, after the deadline.

use std::ops::Range;

use sealcast_check::Clause::*;
use sealcast_check::Statement;
use sealcast_check::record::*;

use crate::story::{BUILDER, STRANGER, Story};

fn accepted_by(node: NodeId, from: Source, make: impl FnOnce(&Story) -> Message) -> Story {
    let mut story = Story::healthy();
    story.accepts(node, 2_500, from, &make(&story));
    story
}

fn with_batch(spoil: impl FnOnce(&Story, &mut Sealed)) -> Story {
    accepted_by(5, Source::Api, |story| {
        let mut batch = story.batch(20..24);
        if let Form::Batch(sealed) = &mut batch.form {
            spoil(story, sealed);
        }
        batch
    })
}

#[test]
fn a_vote_that_its_validator_did_not_sign_is_caught() {
    accepted_by(5, Source::Api, |story| story.single(23)).passes();
    accepted_by(5, Source::Api, |story| Message {
        signature: story.single(22).signature,
        ..story.single(23)
    })
    .breaks(&[Verifies]);
}

#[test]
fn a_vote_for_another_value_is_caught() {
    let other = |story: &Story| story.sum(1, Runs::one(23)).signature;
    accepted_by(5, Source::Api, |story| Message { signature: other(story), ..story.single(23) })
        .breaks(&[Verifies]);
}

#[test]
fn a_served_aggregate_with_a_key_that_is_not_in_its_bitlist_is_caught() {
    let mut story = Story::healthy();
    let padded = Aggregate { signature: story.merge(0..24).signature, ..story.aggregate(0, (0..23).into()) };
    story.serves(2, 2_000, padded);
    story.breaks(&[Verifies]);
}

#[test]
fn a_bitlist_of_the_wrong_length_is_caught() {
    let mut story = Story::healthy();
    let long =
        Aggregate { members: Members::Bits(Bitlist::new(25, 0..23)), ..story.aggregate(0, (0..23).into()) };
    story.serves(2, 2_000, long);
    assert!(story.judge().broken().contains(&Verifies));
}

#[test]
fn the_identity_point_on_the_wire_is_caught() {
    let mut story = Story::healthy();
    let message = Message { signature: Signature::padded(&[0xc0]), ..story.merge(0..2) };
    story.does(0, 850, Event::Forwarded { to: vec![3], message });
    story.breaks(&[Verifies, NoIdentity]);
}

#[test]
fn a_batch_with_a_member_who_sealed_another_batcher_is_caught() {
    with_batch(|_, _| ()).passes();
    with_batch(|story, it| it.seal = story.sign(Statement::Seal { batcher: 20 }, &(20..23).into()))
        .breaks(&[BatchSealed]);
}

#[test]
fn a_batch_whose_batcher_signed_another_membership_is_caught() {
    let other = |story: &Story| story.sign(Statement::Membership { batcher: 20 }, &(20..23).into());
    with_batch(|story, it| it.batcher_signature = other(story)).breaks(&[BatchSealed]);
}

#[test]
fn a_batch_whose_batcher_is_no_member_is_caught() {
    accepted_by(5, Source::Api, |story| story.batch_by(12, 20..24)).breaks(&[BatchSealed]);
}

#[test]
fn a_batch_of_one_is_caught() {
    accepted_by(5, Source::Api, |story| story.batch(23..24)).breaks(&[BatchSealed]);
}

#[test]
fn a_batch_that_spans_homes_is_caught_in_the_trace_and_at_the_api() {
    accepted_by(5, Source::Api, |story| story.batch(10..24)).breaks(&[BatchInOneSubtree]);
    for (status, broken) in [(400, &[][..]), (200, &[BatchInOneSubtree])] {
        let mut story = Story::healthy();
        story.submits(2, 900, story.batch(10..14), status, "");
        story.breaks(broken);
    }
}

#[test]
fn an_unsealed_bundle_is_caught_whatever_it_is_called() {
    accepted_by(5, Source::Api, |story| story.merge(22..24)).breaks(&[NoUnsealedBundle]);
    accepted_by(3, Source::Peer(5), |story| Message { form: Form::Single, ..story.merge(22..24) })
        .breaks(&[NoUnsealedBundle]);
}

#[test]
fn an_unasked_merge_is_taken_only_from_a_merger_whose_turn_it_is() {
    let merge = |story: &Story| story.merge(12..24);
    accepted_by(0, Source::Peer(3), merge).passes();
    // From a source, and from a merger by a node or builder that is none.
    for (node, peer) in [(3, 5), (4, 3), (1, 3), (6, 3)] {
        accepted_by(node, Source::Peer(peer), merge).breaks(&[MergeTurn]);
    }
    for peer in [BUILDER, STRANGER] {
        accepted_by(1, Source::Peer(peer), merge).breaks(&[MergeFromRoster, MergeTurn]);
    }
}

#[test]
fn asking_a_stranger_lets_in_its_singles_and_batches_but_no_merge() {
    let answered = |peer, make: fn(&Story) -> Message, is_counted: bool| {
        let mut story = Story::healthy();
        let (from, message) = (Source::Peer(peer), make(&story));
        let (value, wanted) = (Some(message.value), Runs::one(message.members.span().end - 1));
        story.does(1, 2_400, Event::Asked { to: peer, value, wanted });
        let taken = if is_counted {
            Event::Accepted { from, message, answer: true }
        } else {
            Event::Kept { from, message }
        };
        story.does(1, 2_500, taken);
        story
    };
    answered(5, |story| story.merge(0..24), true).passes();
    for peer in [BUILDER, STRANGER] {
        answered(peer, |story| story.single(23), true).passes();
        answered(peer, |story| story.batch(20..24), true).passes();
        answered(peer, |story| story.merge(0..24), true).breaks(&[MergeFromRoster]);
        answered(peer, |story| story.merge(0..2), false).breaks(&[MergeFromRoster]);
    }
}

#[test]
fn connecting_again_renews_no_quota_of_merges() {
    let mut story = Story::healthy();
    story.accepts(0, 840, Source::Peer(3), &story.merge(12..14));
    story.accepts(0, 850, Source::Peer(3), &story.merge(12..16));
    story.add(0, 2_300, Entry::Link { peer: 3, up: false });
    story.add(0, 2_400, Entry::Link { peer: 3, up: true });
    story.accepts(0, 2_500, Source::Peer(3), &story.merge(12..24));
    story.breaks(&[MergeQuota]);
}

#[test]
fn an_api_that_calls_an_invalid_message_a_success_is_caught_unless_it_added_nothing() {
    let forged = |story: &Story, seat| Message { signature: story.single(0).signature, ..story.single(seat) };
    for (seat, status, broken) in [(23, 400, &[][..]), (23, 200, &[InvalidRefused]), (22, 200, &[])] {
        let mut story = Story::healthy();
        story.submits(5, 2_500, forged(&story, seat), status, "");
        story.breaks(broken);
    }
    let unsealed: [fn(&Story) -> Message; 2] =
        [|story| story.merge(22..24), |story| story.batch_by(12, 20..24)];
    for make in unsealed {
        let mut story = Story::healthy();
        story.submits(5, 2_500, make(&story), 200, "");
        story.breaks(&[InvalidRefused]);
    }
}

#[test]
fn a_held_signature_with_an_extra_seat_is_caught() {
    let padded = |story: &Story| Message { members: (12..24).into(), ..story.merge(12..23) };
    accepted_by(0, Source::Peer(3), padded).breaks(&[Verifies]);
}

#[test]
fn a_merge_that_straddles_subtrees_is_caught() {
    accepted_by(3, Source::Peer(0), |story| story.merge(0..24)).breaks(&[MergeShape]);
    accepted_by(0, Source::Peer(3), |story| story.merge(0..24)).breaks(&[MergeShape]);
}

#[test]
fn one_merge_too_many_on_a_link_is_caught() {
    let mut story = Story::healthy();
    story.accepts(0, 840, Source::Peer(3), &story.merge(12..14));
    story.accepts(0, 850, Source::Peer(3), &story.merge(12..16));
    story.accepts(0, 2_500, Source::Peer(3), &story.merge(12..24));
    story.breaks(&[MergeQuota]);
}

#[test]
fn an_answer_that_nobody_asked_for_is_caught() {
    let mut story = Story::healthy();
    story.asks(1, 5, 2_400, &story.merge(0..2));
    story.does(
        1,
        2_500,
        Event::Accepted { from: Source::Peer(5), message: story.merge(20..24), answer: true },
    );
    story.breaks(&[MergeAskedFor]);
}

#[test]
fn a_merger_that_sends_a_vote_from_nowhere_is_caught() {
    let mut story = Story::healthy();
    story.does(3, 2_500, Event::Forwarded { to: vec![0], message: story.merge(12..24) });
    story.breaks(&[TracesBack]);
}

#[test]
fn a_best_aggregate_that_loses_a_vote_is_caught() {
    let mut story = Story::healthy();
    story.serves(2, 3_300, story.aggregate(0, (1..23).into()));
    story.serves(2, 3_600, story.aggregate(0, (1..23).into()));
    story.breaks(&[NeverShrinks, ServedIsAccepted, Delivered]);
}

#[test]
fn a_restarted_node_may_serve_what_its_last_life_accepted_and_nothing_else() {
    for (served, broken) in [(0..23, &[][..]), (0..24, &[ServedIsAccepted])] {
        let mut story = Story::healthy();
        story.fault(FaultKind::Crash, &[2], 2_200..2_300);
        for ms in [3_300, 3_600] {
            story.serves(2, ms, story.aggregate(0, served.clone().into()));
        }
        story.breaks(broken);
    }
}

/// Node 2 has served seats 0 to 22 when this fault strikes it, and serves only 0 to 21 after the slot.
fn forgetful_after(kind: FaultKind) -> Story {
    let mut story = Story::healthy();
    story.fault(kind, &[2], 2_200..2_300);
    for ms in [3_300, 3_600] {
        story.serves(2, ms, story.aggregate(0, (0..22).into()));
    }
    story
}

#[test]
fn a_served_vote_that_a_restart_loses_is_caught() {
    forgetful_after(FaultKind::Crash).breaks(&[OutlivesRestart]);
    forgetful_after(FaultKind::PowerLoss).breaks(&[OutlivesRestart]);
    let mut anothers_disk = forgetful_after(FaultKind::Crash);
    anothers_disk.fault(FaultKind::FullDisk, &[3], 1_900..2_100);
    anothers_disk.breaks(&[OutlivesRestart]);
}

#[test]
fn a_served_vote_may_be_lost_with_its_disk() {
    forgetful_after(FaultKind::WipeDisk).passes();
    let mut full = forgetful_after(FaultKind::Crash);
    full.fault(FaultKind::FullDisk, &[2], 1_900..2_100);
    full.passes();
    let mut by_a_script = forgetful_after(FaultKind::Crash);
    by_a_script.run.faults[0].from_outside = true;
    by_a_script.passes();
}

/// Node 2 has had seats 0 to 22, is restarted, and accepts a sum of 22 and 23. It lists these in its last two readings.
fn restarted_and_listing(readings: [&[Range<u32>]; 2]) -> Story {
    let mut story = Story::healthy();
    story.fault(FaultKind::Crash, &[2], 2_200..2_300);
    story.asks(2, 5, 2_400, &story.merge(22..24));
    story.does(
        2,
        2_500,
        Event::Accepted { from: Source::Peer(5), message: story.merge(22..24), answer: true },
    );
    for (ms, listed) in [3_300, 3_600].into_iter().zip(readings) {
        story.lists(2, ms, &Vec::from_iter(listed.iter().map(|it| story.aggregate(0, it.clone().into()))));
    }
    story
}

#[test]
fn a_sum_that_overlaps_an_earlier_lifes_must_be_listed_beside_it() {
    let (both, earlier) = (&[0..23, 22..24][..], std::slice::from_ref(&(0..23)));
    restarted_and_listing([both; 2]).passes();
    restarted_and_listing([earlier; 2]).breaks(&[ServedIsAccepted]);
    restarted_and_listing([both, earlier]).breaks(&[NeverShrinks, ServedIsAccepted, OverFrozen]);
}

#[test]
fn a_sum_that_is_listed_apart_without_cause_is_caught() {
    for listed in [[0..22, 22..24], [0..24, 22..24]] {
        restarted_and_listing([&listed; 2]).breaks(&[ServedIsAccepted]);
    }
    restarted_and_listing([&[22..23, 22..24]; 2]).breaks(&[OutlivesRestart, ServedIsAccepted]);
    let mut never_restarted = Story::healthy();
    for ms in [3_300, 3_600] {
        never_restarted.lists(2, ms, &[0..22, 21..23].map(|it| never_restarted.aggregate(0, it.into())));
    }
    never_restarted.breaks(&[NeverShrinks, ServedIsAccepted, Delivered]);
}

#[test]
fn a_false_sum_beside_the_best_aggregate_is_caught() {
    let mut story = restarted_and_listing([&[0..23, 22..24]; 2]);
    let [best, mut other] = [0..23, 22..24].map(|it| story.aggregate(0, it.into()));
    other.signature = best.signature;
    for ms in [3_300, 3_600] {
        story.lists(2, ms, &[best.clone(), other.clone()]);
    }
    story.breaks(&[Verifies]);
}

#[test]
fn a_served_vote_that_the_trace_does_not_show_is_caught() {
    let mut story = Story::healthy();
    for ms in [3_300, 3_600] {
        story.serves(2, ms, story.aggregate(0, (0..24).into()));
    }
    story.breaks(&[ServedIsAccepted]);
}
