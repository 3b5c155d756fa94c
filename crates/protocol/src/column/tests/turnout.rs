//! Rule 7: repair goes by what this slot has brought.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, sum};
use super::*;
use crate::column::tally::covers_late;
use crate::wire::Delivery::{Answer, Late, LateAnswer};

/// Whether it asks anyone for votes from one-third slot to this time.
fn asks_until(node: &mut Node, millis: u64) -> bool {
    node.run_until(1333);
    node.run_until(millis);
    !node.who_got(|item| matches!(item, Item::Want(_))).is_empty()
}

/// Whether each digest of the next so many milliseconds covers late votes.
fn digests_for(node: &mut Node, millis: u64) -> Vec<bool> {
    node.run_for(millis);
    let covers = |(.., item): &(_, _, Item)| match item {
        Item::Digest(salt, _) => Some(covers_late(*salt)),
        _ => None,
    };
    let mut all = Vec::from_iter(node.sent.iter().filter_map(covers));
    all.dedup();
    all
}

#[test]
fn nobody_is_asked_for_votes_that_nobody_has() {
    for (size, me) in [(Small, FOLLOWER), (Small, MERGER), (Large, FOLLOWER), (Large, MERGER)] {
        assert!(!asks_until(&mut Node::without(size, me, []), 3900), "node {me} of {size:?}");
    }
}

#[test]
fn a_missing_total_is_sought_once_a_digest_or_a_vote_of_our_own_shows_that_there_is_one() {
    let [mut told, mut voter] = [(); 2].map(|()| Node::without(Small, FOLLOWER, []));
    told.peers_hold = Some(Small.seats());
    voter.submit(10);
    assert!(asks_until(&mut told, 1800) && asks_until(&mut voter, 1650));
}

#[test]
fn a_small_total_is_counted_if_no_more_have_voted() {
    let mut node = Node::without(Small, FOLLOWER, []);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(0..40, Answer)]);
    node.run_until(node.times().first_round.0 / 1000 + 50);
    assert_eq!((node.counted(), node.asked(WantKind::Follow)), (seats(0..40), vec![]));
}

#[test]
fn digests_leave_late_votes_out_while_many_come() {
    for (many, covered) in [(128, &[false, true][..]), (8, &[true])] {
        let mut node = Node::without(Small, FOLLOWER, []);
        node.run_until(2900);
        node.hear(node.supplier(), [sum(0..many, LateAnswer)]);
        node.run_for(20);
        assert_eq!(digests_for(&mut node, 500), covered, "{many} votes");
    }
}

#[test]
fn a_merger_knows_that_from_its_rows_originals() {
    let mut node = Node::without(Small, MERGER, []);
    node.run_until(2900);
    node.hear(FOLLOWER, (192..208).map(|seat| sum(seat..seat + 1, Late)));
    node.run_for(20);
    assert_eq!(digests_for(&mut node, 500), [false, true]);
}

#[test]
fn late_votes_are_repaired_before_the_deadline_only_if_most_were_on_time() {
    for (voted, covered) in [(180, true), (120, false)] {
        let mut node = Node::without(Small, FOLLOWER, []);
        node.run_until(1400);
        node.hear(node.supplier(), [sum(0..voted, Answer)]);
        assert_eq!(digests_for(&mut node, 900), if covered { &[false, true][..] } else { &[false] });
        assert!(!digests_for(&mut node, 350).contains(&!covered), "{voted} votes");
    }
}

#[test]
#[should_panic(expected = "no digest is sent")]
fn known_issue_1382_digests_go_on_until_the_deadline() {
    for (voted, covered) in [(180, true), (120, false)] {
        let mut node = Node::without(Small, FOLLOWER, []);
        node.run_until(1400);
        node.hear(node.supplier(), [sum(0..voted, Answer)]);
        node.run_until(2300);
        let digests = digests_for(&mut node, 350);
        assert!(!digests.is_empty(), "no digest is sent");
        assert_eq!(digests, [covered], "{voted} votes");
    }
}
