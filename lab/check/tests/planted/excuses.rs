//! An excuse covers what the promise says, and no more.

use sealcast_check::Clause::*;
use sealcast_check::record::*;
use sealcast_check::{SUMMARIES_MIB, judge_dirs};

use crate::records::summaries_within;
use crate::story::{BUILDER, Story, at};

/// Node 5 attacks, and gives validator 23's vote to node 4 alone, which tells nobody.
fn given_to_one() -> Story {
    let mut story = Story::healthy();
    let vote = story.last_validator_votes(900);
    story.accepts(4, 960, Source::Peer(5), &vote);
    story.attacker(5);
    story
}

fn arrives(story: &mut Story, node: NodeId, ms: i64, message: Message) {
    story.does(node, ms, Event::Arrived { from: Source::Peer(5), message });
}

fn second_vote(story: &Story, seat: u32) -> Message {
    Message { form: Form::Single, ..story.sum(1, Runs::one(seat)) }
}

#[test]
fn an_attackers_validator_that_signed_nothing_in_conflict_is_owed() {
    let report = given_to_one().breaks(&[DeliveredFromAttackers]);
    assert_eq!(report["not_owed"]["dishonest_validator"], 0);
    assert_eq!(report["by_slot"][0]["misses"]["total"], 5);
    assert_eq!(report["promises"]["delivery"]["broken"], 5);
}

#[test]
fn a_validator_that_signed_two_values_is_not_owed_but_its_neighbours_are() {
    for (seat, broken) in [(23, &[][..]), (22, &[DeliveredFromAttackers])] {
        let mut story = given_to_one();
        let vote = second_vote(&story, seat);
        arrives(&mut story, 1, 970, vote);
        assert_eq!(story.breaks(broken)["not_owed"]["dishonest_validator"], 1);
    }
}

#[test]
fn a_forged_second_vote_excuses_nothing() {
    let mut story = given_to_one();
    let forgery = Message { signature: story.single(22).signature, ..second_vote(&story, 23) };
    arrives(&mut story, 1, 970, forgery);
    story.breaks(&[DeliveredFromAttackers]);
}

#[test]
fn a_validator_that_sealed_two_batchers_is_not_owed() {
    for (batcher, broken) in [(21, &[][..]), (22, &[DeliveredFromAttackers])] {
        let mut story = given_to_one();
        let batches = [story.batch_by(22, 22..24), story.batch_by(batcher, batcher..24)];
        [1, 2].into_iter().zip(batches).for_each(|(node, batch)| arrives(&mut story, node, 970, batch));
        story.breaks(broken);
    }
}

#[test]
fn a_batcher_that_signed_two_memberships_is_not_owed_but_its_members_are() {
    // The count includes the members that had sealed another batcher before.
    for (batcher, broken, dishonest) in [(23, &[][..], 3), (22, &[DeliveredFromAttackers], 2)] {
        let mut story = given_to_one();
        let batches = [story.batch_by(batcher, 22..24), story.batch_by(batcher, 21..24)];
        [1, 2].into_iter().zip(batches).for_each(|(node, batch)| arrives(&mut story, node, 970, batch));
        assert_eq!(story.breaks(broken)["not_owed"]["dishonest_validator"], dishonest);
    }
}

#[test]
fn a_conflict_is_kept_when_a_hosts_summaries_are_packed() {
    for all_mib in [SUMMARIES_MIB, 0.0] {
        let mut story = given_to_one();
        let vote = second_vote(&story, 23);
        arrives(&mut story, 1, 970, vote);
        let report = judge_dirs(&summaries_within(&mut story, all_mib), None).unwrap();
        assert!(report.passed(), "{report}");
    }
}

#[test]
fn a_miss_of_another_vote_is_no_known_issue_although_an_attackers_is_missed_with_it() {
    let known = given_to_one().judge();
    assert!(!known.passed() && known.passed_but_for_known_issues());
    let mut story = given_to_one();
    story.falls_silent(1, 920);
    let report = story.judge();
    assert_eq!(report.broken(), [Delivered, DeliveredFromAttackers]);
    assert!(!report.passed_but_for_known_issues());
}

#[test]
fn a_limit_that_is_exceeded_is_no_known_issue() {
    let mut story = given_to_one();
    story.run.expect.insert("settle_ms.p99".to_owned(), 1.0);
    assert!(!story.judge().passed_but_for_known_issues());
}

#[test]
fn a_vote_from_a_node_below_the_minimum_is_owed_once_a_fit_node_has_it() {
    let mut story = Story::healthy();
    let vote = story.last_validator_votes(900);
    story.accepts(5, 910, Source::Signer, &vote);
    story.pass(5, 3, 950, &vote);
    story.run.nodes[5].below_minimum = true;
    assert_eq!(story.breaks(&[Delivered])["not_owed"]["below_minimum"], 0);
}

#[test]
fn a_run_in_which_nothing_was_owed_fails() {
    let mut story = Story::healthy();
    story.run.nodes.iter_mut().for_each(|node| node.below_minimum = true);
    story.breaks(&[SomethingOwed]);

    // The builder is fit and is judged, but no vote reaches it.
    let mut story = Story::asked();
    story.run.nodes.iter_mut().for_each(|node| node.below_minimum = !node.builder);
    let report = story.breaks(&[SomethingOwed]);
    assert_eq!(report["by_slot"][0]["nodes_owed"], 1);
    assert_eq!(report["promises"]["delivery"]["verdict"], "not_tried");
}

/// Validator 23's vote is released at `ms`, and every node but the builder gets it.
fn late_but_for_the_builder(ms: i64) -> Story {
    let mut story = Story::healthy();
    let vote = story.last_validator_votes_slowly(ms);
    story.accepts(5, ms, Source::Signer, &vote);
    (0..5).for_each(|node| story.fetch(5, node, 2_400, &vote));
    story
}

#[test]
fn a_vote_that_came_by_three_quarters_slot_must_be_at_every_node_by_the_end() {
    assert_eq!(late_but_for_the_builder(2_250).breaks(&[LateDelivered])["findings"][0]["node"], BUILDER);
    late_but_for_the_builder(2_251).passes();

    let mut story = late_but_for_the_builder(2_250);
    story.fetch(5, BUILDER, 2_999, &story.single(23));
    story.passes();
}

#[test]
fn a_late_vote_is_not_owed_to_a_node_that_is_stopped_cut_off_or_below_the_minimum_before_the_end() {
    let faults = [
        (FaultKind::Crash, &[][..]),
        (FaultKind::Partition { others: None, one_way: false }, &[]),
        (FaultKind::Partition { others: Some(vec![5]), one_way: false }, &[LateDelivered]),
        (FaultKind::SlowCpu { factor: 3.0 }, &[]),
        (FaultKind::SlowCpu { factor: 2.0 }, &[LateDelivered]),
    ];
    for (kind, broken) in faults {
        let mut story = late_but_for_the_builder(2_000);
        story.fault(kind, &[BUILDER], 2_900..9_000);
        story.breaks(broken);
    }
}

#[test]
fn a_late_vote_of_an_attackers_validator_is_owed_unless_it_signed_two() {
    for (signs_two, broken) in [(false, &[LateDelivered][..]), (true, &[])] {
        let mut story = Story::healthy();
        let vote = story.last_validator_votes(1_500);
        story.accepts(5, 1_510, Source::Signer, &vote);
        story.pass(5, 3, 1_550, &vote);
        story.attacker(5);
        story.run.attacks[0].from = at(2_500);
        if signs_two {
            let vote = second_vote(&story, 23);
            arrives(&mut story, 1, 2_600, vote);
        }
        story.breaks(broken);
    }
}
