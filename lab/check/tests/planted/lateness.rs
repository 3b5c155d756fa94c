//! The second half of promise 3: votes count until the slot ends, and not after.

use sealcast_check::Clause::*;
use sealcast_check::record::*;
use sealcast_check::{SUMMARIES_MIB, judge_dirs};

use crate::records::summaries_within;
use crate::story::{BUILDER, SLOT, Story, at};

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
    late(false, false).breaks(&[LateAccepted, LateSpread, LateDelivered]);
    late(true, false).breaks(&[LateSpread, LateDelivered]);
    let report = late(true, true).breaks(&[LateDelivered]);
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

const ALL_OTHERS: [NodeId; 5] = [0, 1, 2, 5, BUILDER];

/// Node 3 has counted seats 21 and 22. Node 4's client gives it a batch of 20 and 21, late. Their signer is node 5.
fn late_and_overlapping(dead: &[NodeId]) -> Story {
    let mut story = Story::asked();
    story.fetch(5, 3, 900, &story.merge(21..23));
    story.fetch(3, 4, 900, &story.merge(12..16));
    story.fetch(4, 3, 900, &story.merge(16..20));
    story.accepts(4, 1_400, Source::Api, &story.batch(20..22));
    story.fault(FaultKind::Crash, dead, 990..9_000);
    story
}

#[test]
fn an_overlap_excuses_a_late_vote_only_if_no_other_node_could_count_it() {
    assert_eq!(late_and_overlapping(&ALL_OTHERS).passes()["not_owed"]["inseparable_overlap"], 2);

    // A piece that splits them is of use until the slot's end.
    let mut story = late_and_overlapping(&ALL_OTHERS);
    let piece = story.single(21);
    story.does(
        4,
        2_500,
        Event::Checking { from: Source::Api, message: piece.clone(), purpose: Purpose::Asked },
    );
    story.does(4, 2_500, Event::Kept { from: Source::Api, message: piece });
    story.breaks(&[LateSpread, LateDelivered]);

    // Node 0 holds neither sum, and could take either.
    assert!(late_and_overlapping(&ALL_OTHERS[1..]).judge().broken().contains(&LateSpread));
}

#[test]
fn a_signer_that_was_connected_until_two_thirds_slot_could_have_split_a_late_vote() {
    for (crash, is_owed) in [(2_900, true), (1_300, false)] {
        let mut story = late_and_overlapping(&[0, 1, 2, BUILDER]);
        story.fault(FaultKind::Crash, &[5], crash..9_000);
        assert_eq!(story.judge().broken().contains(&LateSpread), is_owed, "{crash}");
    }
}

/// A single that splits the two sums comes to node 4, which drops it.
fn with_dropped_piece(ms: i64) -> Story {
    let mut story = late_and_overlapping(&ALL_OTHERS);
    story.does(4, ms, Event::Arrived { from: Source::Api, message: story.single(21) });
    story
}

#[test]
fn a_splitting_piece_ends_the_excuse_if_it_arrives_within_the_slot_although_it_is_dropped() {
    with_dropped_piece(2_500).breaks(&[LateSpread, LateDelivered]);
    with_dropped_piece(3_000).passes();
}

#[test]
fn late_pieces_are_kept_when_a_hosts_summaries_are_packed() {
    for (ms, broken) in [(2_500, &[LateSpread, LateDelivered][..]), (3_000, &[])] {
        let mut story = with_dropped_piece(ms);
        // Nodes 3 and 4 are pooled.
        story.run.nodes.iter_mut().zip([0, 0, 0, 1, 1, 2, 2]).for_each(|(node, host)| node.host = host);
        let report = judge_dirs(&summaries_within(&mut story, SUMMARIES_MIB), None).unwrap();
        assert_eq!(report.broken(), broken, "{report}");
    }
}

/// Node 5's signer releases a vote at 2,500 ms, which the node never counts.
fn starved(spans: &[(i64, i64)]) -> Story {
    let mut story = Story::healthy();
    story.last_validator_votes_slowly(2_500);
    for &(from, until) in spans {
        story.fault(FaultKind::SlowCpu { factor: 50.0 }, &[5], from..until);
    }
    story
}

#[test]
fn a_starved_cpu_excuses_a_late_vote_only_if_no_healthy_250_ms_remain() {
    for span in [(2_100, 2_500), (2_750, 2_900), (2_500, 2_501), (2_400, 2_750)] {
        starved(&[span]).breaks(&[LateAccepted]);
    }
    starved(&[(2_400, 2_600), (2_850, 3_000)]).breaks(&[LateAccepted]);
    starved(&[(2_400, 2_600), (2_849, 3_000)]).passes();
    starved(&[(2_400, 2_751)]).passes();
}

#[test]
fn a_healthy_node_must_count_a_vote_that_it_took_just_before_the_end() {
    let mut story = Story::healthy();
    let vote = story.last_validator_votes(2_900);
    story.submits(5, 2_910, vote, 200, "");
    story.breaks(&[LateAccepted]);
}

#[test]
fn a_late_vote_that_a_starved_cpu_excuses_is_counted_in_the_report() {
    assert_eq!(starved(&[(2_400, 2_900)]).passes()["not_owed"]["below_minimum"], 1);

    let mut story = starved(&[(2_400, 2_900)]);
    story.accepts(5, 2_950, Source::Signer, &story.single(23));
    assert_eq!(story.passes()["not_owed"]["below_minimum"], 0);
}
