//! The second half of promise 3: votes count until the slot ends, and not after.

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{SLOT, Story, at};

#[test]
fn a_late_vote_must_be_accepted_and_spread() {
    let late = |accepted: bool, spread: bool| {
        let mut story = Story::healthy();
        let vote = story.last_validator_votes(1_500);
        story.submits(5, 1_510, vote.clone(), 200, "");
        if accepted {
            story.accepts(5, 1_512, Source::Api, &vote);
        }
        if spread {
            story.pass(5, 3, 1_600, &vote);
        }
        story
    };
    late(false, false).breaks(&[LateAccepted, LateSpread]);
    late(true, false).breaks(&[LateSpread]);
    let report = late(true, true).passes();
    assert_eq!(report["slot_end_coverage"]["min"], 1.0 - 1.0 / 24.0);
    assert_eq!(report["settle_ms"]["max"], 120.0);
}

#[test]
fn the_api_must_refuse_a_vote_after_the_end_and_say_why() {
    let replies = [
        (400, "the slot is over", &[][..]),
        (200, "", &[OverRefused]),
        (400, "", &[OverRefused]),
        (500, "oops", &[OverRefused]),
    ];
    for (status, error, broken) in replies {
        let mut story = Story::healthy();
        story.submits(5, 3_000, story.single(23), status, error);
        story.breaks(broken);
    }
}

#[test]
fn an_api_that_never_replies_to_a_vote_after_the_end_fails_the_run_unless_it_was_paused() {
    for (is_paused, broken) in [(false, &[Complete][..]), (true, &[])] {
        let mut story = Story::healthy();
        let (message, error) = (story.single(23), String::new());
        let hung = Submission { slot: SLOT, committee: 0, message, replied: at(6_100), status: None, error };
        story.add(5, 3_100, Entry::Submitted(Box::new(hung)));
        if is_paused {
            story.fault(FaultKind::Pause, &[5], 3_101..9_000);
        }
        story.breaks(broken);
    }
}

#[test]
fn the_slot_ends_by_the_nodes_own_clock() {
    for (skew, ms, broken) in
        [(0, 2_999, &[][..]), (0, 3_000, &[OverDropped]), (-200, 3_100, &[]), (200, 2_900, &[OverDropped])]
    {
        let mut story = Story::healthy();
        story.fault(FaultKind::ClockSkew { ms: skew }, &[3], 0..9_000);
        story.accepts(3, ms, Source::Peer(5), &story.single(23));
        story.breaks(broken);
    }
}

#[test]
fn an_aggregate_that_changes_after_the_end_is_caught() {
    let mut story = Story::healthy();
    story.serves(3, 3_600, story.aggregate(0, (0..24).into()));
    story.breaks(&[ServedIsAccepted, OverFrozen]);
}

#[test]
fn a_vote_that_comes_to_a_later_life_whose_clock_is_behind_must_be_counted_by_that_life() {
    for (is_counted, broken) in [(true, &[][..]), (false, &[LateAccepted])] {
        let mut story = Story::healthy();
        story.read();
        story.fault(FaultKind::ClockSkew { ms: -4_000 }, &[5], 3_700..9_000);
        story.fault(FaultKind::Crash, &[5], 3_700..3_800);
        story.submits(5, 6_000, story.single(23), 200, "");
        if is_counted {
            story.accepts(5, 6_002, Source::Api, &story.single(23));
        }
        story.breaks(broken);
    }
}
