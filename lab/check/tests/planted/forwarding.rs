//! Promise 2.

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{SLOT, Story, at};

/// Node 1 has had no dealings with it in the healthy story.
const FROM: Source = Source::Peer(3);

#[test]
fn accepting_a_message_with_nothing_unseen_is_caught_across_values() {
    let mut story = Story::healthy();
    let message = Message { form: Form::Single, ..story.sum(1, Runs::one(3)) };
    story.does(
        1,
        2_500,
        Event::Checking { from: FROM, message: message.clone(), purpose: Purpose::Evidence },
    );
    story.does(1, 2_500, Event::Accepted { from: FROM, message, answer: false });
    story.breaks(&[AcceptsOnlyUnseen]);
}

#[test]
fn checking_a_message_with_nothing_unseen_is_caught() {
    for purpose in [Purpose::New, Purpose::Asked, Purpose::Evidence] {
        let mut story = Story::healthy();
        story.does(1, 1_500, Event::Checking { from: FROM, message: story.single(3), purpose });
        story.breaks(&[NoIdleCheck]);
    }
}

#[test]
fn evidence_may_be_checked_but_only_within_the_quota() {
    for (checks, broken) in [(10, &[][..]), (100, &[CheckQuota])] {
        let mut story = Story::healthy();
        let message = Message { form: Form::Single, ..story.sum(1, Runs::one(3)) };
        let check = Event::Checking { from: FROM, message, purpose: Purpose::Evidence };
        (0..checks).for_each(|_| story.does(1, 1_500, check.clone()));
        story.breaks(broken);
    }
}

#[test]
fn a_forward_that_adds_no_validator_is_caught() {
    let mut story = Story::healthy();
    story.does(0, 1_500, Event::Forwarded { to: vec![3], message: story.merge(0..11) });
    story.breaks(&[ForwardAddsVote]);
}

#[test]
fn sending_the_same_message_to_more_peers_is_still_one_forward() {
    let mut story = Story::healthy();
    story.does(1, 1_500, Event::Forwarded { to: vec![2], message: story.batch(4..8) });
    assert_eq!(story.passes()["per_node_slot"]["forwards"]["max"], 1.0);
}

#[test]
fn more_forwards_than_seats_are_caught() {
    let mut story = Story::healthy();
    (0..23)
        .for_each(|seat| story.does(0, 1_500, Event::Forwarded { to: vec![1], message: story.single(seat) }));
    story.does(0, 1_500, Event::Forwarded { to: vec![1], message: story.batch(4..8) });
    story.breaks(&[ForwardAddsVote, ForwardBound]);
}

#[test]
fn an_answer_with_no_wanted_vote_is_caught() {
    let mut story = Story::healthy();
    story.asks(1, 3, 1_400, &story.merge(12..14));
    story.does(3, 1_500, Event::Answered { to: 1, message: story.merge(0..12) });
    story.breaks(&[AnswerWanted]);
}

#[test]
fn a_request_that_names_no_value_is_for_any_value_but_only_for_its_seats() {
    let other = Some(Bytes([2; 32]));
    let unwanted = &[MergeAskedFor, NoIdleCheck, AnswerWanted][..];
    for (value, wanted, broken) in [(None, 0..2, &[][..]), (None, 12..14, unwanted), (other, 0..2, unwanted)]
    {
        let mut story = Story::healthy();
        story.does(1, 1_400, Event::Asked { to: 3, value, wanted: wanted.clone().into() });
        story.does(3, 1_410, Event::AskedBy { from: 1, value, wanted: wanted.into() });
        story.does(3, 1_500, Event::Answered { to: 1, message: story.merge(0..2) });
        story.does(1, 1_510, Event::Kept { from: FROM, message: story.merge(0..2) });
        story.breaks(broken);
    }
}

#[test]
fn an_answer_is_repeated_only_on_a_new_request_and_where_it_may_have_been_lost() {
    use Transport::*;
    let cases = [
        (Connections, true, true, &[][..]),
        (Connections, true, false, &[AnswerOnce]),
        (Connections, false, true, &[AnswerOnce]),
        (Connections, false, false, &[AnswerOnce]),
        (Datagrams, false, true, &[]),
        (Datagrams, false, false, &[AnswerOnce]),
    ];
    for (transport, reconnects, asks_again, broken) in cases {
        let mut story = Story::healthy();
        story.run.transport = transport;
        story.asks(1, 3, 1_400, &story.merge(0..12));
        story.does(3, 1_500, Event::Answered { to: 1, message: story.merge(0..12) });
        story.add(3, 1_550, Entry::Link { peer: if reconnects { 1 } else { 2 }, up: true });
        story.asks(1, 3, 1_560, &story.merge(if asks_again { 0..12 } else { 12..14 }));
        story.does(3, 1_600, Event::Answered { to: 1, message: story.merge(0..12) });
        story.breaks(broken);
    }
}

#[test]
fn connecting_again_renews_no_quota_of_answers() {
    let mut story = Story::healthy();
    for ms in (1_400..).step_by(10).take(24) {
        story.add(3, ms, Entry::Link { peer: 1, up: true });
        story.asks(1, 3, ms + 1, &story.merge(0..12));
        story.does(3, ms + 2, Event::Answered { to: 1, message: story.merge(0..12) });
    }
    story.breaks(&[AnswerBound]);
}

#[test]
fn as_many_answers_as_seats_are_caught() {
    let mut story = Story::healthy();
    story.asks(1, 3, 1_400, &story.merge(0..23));
    for seats in (0..23).map(|seat| seat..seat + 1).chain(std::iter::once(0..2)) {
        story.does(3, 1_500, Event::Answered { to: 1, message: story.merge(seats) });
    }
    story.breaks(&[AnswerBound]);
}

#[test]
fn a_finer_cut_is_kept_but_never_pushed_on_or_counted() {
    let cut = |seats: std::ops::Range<u32>| {
        let mut story = Story::healthy();
        story.asks(0, 3, 1_400, &story.merge(seats.clone()));
        story.does(0, 1_500, Event::Kept { from: FROM, message: story.merge(seats) });
        story
    };
    cut(12..14).passes();
    cut(22..24).breaks(&[FinerCutStays]);
    let mut story = cut(12..14);
    story.does(0, 1_600, Event::Forwarded { to: vec![3], message: story.merge(12..14) });
    story.breaks(&[FinerCutStays]);
}

#[test]
fn a_message_on_the_wire_that_the_trace_hides_is_caught() {
    for (seats, broken) in [(0..12, &[][..]), (0..11, &[WireIsTraced])] {
        let mut story = Story::healthy();
        let message = Box::new(story.merge(seats));
        story.add(0, 870, Entry::Heard { listener: 50, slot: SLOT, committee: 0, message, answer: false });
        story.breaks(broken);
    }
}

#[test]
fn only_attackers_and_strangers_may_be_banned() {
    for (peer, broken) in [(2, &[][..]), (99, &[]), (1, &[NoHonestBan])] {
        let mut story = Story::healthy();
        story.attacker(2);
        story.add(0, 1_500, Entry::Banned { peer, until: at(9_000) });
        story.breaks(broken);
    }
}
