//! Promises 1 and 2, where the grid's own rules narrow them.

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{BUILDER, Story};

#[test]
fn only_a_merger_takes_a_merge_unasked_and_only_a_cell_from_another_merger() {
    Story::following().passes();
    for (node, peer, seats, broken) in [
        (0, 3, 12..24, &[][..]),
        (4, 3, 12..24, &[MergeTurn]),
        (BUILDER, 0, 12..24, &[MergeTurn]),
        (3, 5, 12..24, &[MergeTurn]),
        (0, 3, 0..24, &[MergeShape]),
    ] {
        let mut story = Story::following();
        story.accepts(node, 2_500, Source::Peer(peer), &story.merge(seats));
        story.breaks(broken);
    }
}

#[test]
fn a_cell_for_another_subtree_than_its_senders_is_taken_only_from_a_third_by_the_receivers_clock() {
    for (ms, skew, broken) in
        [(999, 0, &[MergeTurn][..]), (1_000, 0, &[]), (950, 100, &[]), (1_050, -100, &[MergeTurn])]
    {
        let mut story = Story::following();
        story.attacker(0);
        story.fault(FaultKind::ClockSkew { ms: skew }, &[3], 0..2_000);
        story.accepts(3, ms, Source::Peer(0), &story.merge(22..24));
        story.breaks(broken);
    }
}

#[test]
fn pushing_a_merge_that_is_not_a_cell_between_mergers_is_caught() {
    for (node, to, seats, broken) in [
        (3, 0, 12..24, &[][..]),
        (3, 4, 12..24, &[MergeTurn]),
        (5, 3, 12..24, &[MergeTurn]),
        (3, 0, 0..24, &[MergeShape]),
    ] {
        let mut story = Story::following();
        story.accepts(node, 2_500, Source::Api, &story.single(23));
        story.does(node, 2_510, Event::Forwarded { to: vec![to], message: story.merge(seats) });
        story.breaks(broken);
    }
}

#[test]
fn only_a_wanted_original_is_checked_in_order_to_serve_it_and_only_within_the_quota() {
    let checked = |node, times, make: fn(&Story) -> Message| {
        let mut story = Story::following();
        let check = Event::Checking { from: Source::Peer(4), message: make(&story), purpose: Purpose::Serve };
        (0..times).for_each(|_| story.does(node, 1_500, check.clone()));
        story
    };
    checked(0, 88, |story| story.batch(16..20)).passes();
    checked(0, 89, |story| story.single(16)).breaks(&[CheckQuota]);
    checked(0, 1, |story| story.merge(16..20)).breaks(&[NoIdleCheck]);
    // Nobody has asked node 1 for anything.
    checked(1, 1, |story| story.batch(16..20)).breaks(&[NoIdleCheck]);
}

#[test]
fn serving_what_was_checked_but_never_kept_is_caught() {
    let mut story = Story::following();
    let message = Message { form: Form::Single, ..story.sum(1, Runs::one(16)) };
    let from = Source::Peer(4);
    story.does(0, 1_500, Event::Checking { from, message: message.clone(), purpose: Purpose::Serve });
    story.does(0, 1_510, Event::Answered { to: 1, message });
    story.breaks(&[TracesBack]);
}

/// The node asks node 3 for its whole row, and gets this many of its votes one by one.
fn dribbled(node: NodeId, answers: u32, deal: fn(Source, Message) -> Event) -> Story {
    let mut story = Story::following();
    story.does(node, 850, Event::Asked { to: 3, value: None, wanted: (12..19).into() });
    for seat in 12..12 + answers {
        story.does(node, 860, deal(Source::Peer(3), story.merge(seat..seat + 1)));
    }
    story
}

#[test]
fn a_request_pays_for_only_so_many_answers_whether_they_are_counted_or_only_checked() {
    let accepted = |from, message| Event::Accepted { from, message, answer: true };
    let checked = |from, message| Event::Checking { from, message, purpose: Purpose::New };
    for deal in [accepted, checked] {
        // Two for the request, and one for each of four seats.
        dribbled(1, 6, deal).passes();
        dribbled(1, 7, deal).breaks(&[AnswerQuota]);
        let mut asks_again = dribbled(1, 7, deal);
        asks_again.does(1, 855, Event::Asked { to: 3, value: None, wanted: (12..13).into() });
        asks_again.passes();
        // For a merger every seat counts.
        dribbled(0, 7, deal).passes();
    }
}

#[test]
fn answers_that_only_cut_a_sum_count_towards_the_quota() {
    for (answers, broken) in [(3, &[][..]), (4, &[AnswerQuota])] {
        let mut story = Story::following();
        story.does(1, 1_500, Event::Asked { to: 3, value: None, wanted: (12..13).into() });
        for end in 13..13 + answers {
            story.does(1, 1_510, Event::Kept { from: Source::Peer(3), message: story.merge(12..end) });
        }
        story.breaks(broken);
    }
}
