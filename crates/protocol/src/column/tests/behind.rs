//! What a node leaves undone while its checks are behind.

use super::scripted::Size::Large;
use super::scripted::{FOLLOWER, MERGER, Node, request, sum};
use super::*;
use crate::wire::Delivery::{Answer, LateAnswer, LateWave, Wave};

/// A slow merger that mends a fault, just after its column has pushed it so many singles at this time.
fn merger(singles: u16, millis: u64) -> Node {
    let mut node = Node::troubled(Large, MERGER, &[]);
    node.run_until(millis);
    node.check_takes = Duration::from_millis(100);
    node.hear(4, (256..256 + singles).map(|seat| sum(seat..seat + 1, Wave)));
    node.run_for(20);
    node
}

/// So many keep it behind for 300 ms, and so few do not.
const MANY: u16 = 760;
const FEW: u16 = 10;

#[test]
fn a_node_that_is_behind_asks_nobody_for_more() {
    let asks = |singles| {
        let mut node = merger(singles, 1500);
        node.run_until(1790);
        !node.asked(WantKind::Rest).is_empty()
    };
    assert!(asks(FEW) && !asks(MANY));
}

#[test]
fn a_node_that_is_behind_checks_nothing_late() {
    let checks_it = |singles| {
        let mut node = merger(singles, 1700);
        node.hear(15, [sum(192..200, LateWave)]);
        node.run_for(200);
        node.checked().contains(&seats(192..200))
    };
    assert!(checks_it(FEW) && !checks_it(MANY));
}

#[test]
fn a_follower_in_doubt_puts_off_a_late_sum_but_counts_it_by_the_deadline() {
    for (peers_hold, checks_it_at_once) in [(None, true), (Some(Large.seats()), false)] {
        let mut node = Node::without(Large, FOLLOWER, []).with_total();
        node.peers_hold = peers_hold;
        node.run_until(2000);
        node.hear(node.supplier(), [sum(0..8, LateAnswer)]);
        node.run_until(2480);
        assert_eq!(seats(0..8).is_subset(&node.counted()), checks_it_at_once);
        node.run_until(2600);
        assert!(seats(0..8).is_subset(&node.counted()));
    }
}

#[test]
fn a_clients_late_vote_is_checked_after_a_total() {
    let mut node = Node::without(Large, FOLLOWER, []).with_total();
    node.run_until(1800);
    node.submit(0);
    node.hear(node.supplier(), [sum(8..64, Answer)]);
    node.run_for(40);
    assert_eq!(node.checked(), [seats(8..64), seats(0..1)]);
}

#[test]
fn from_the_last_call_on_a_merger_that_is_behind_follows_others() {
    let follows = |singles, millis| {
        let mut node = merger(singles, millis);
        node.run_for(250);
        !node.asked(WantKind::Follow).is_empty()
    };
    assert!(follows(MANY, 2000) && !follows(FEW, 2000) && !follows(MANY, 1700));
}

#[test]
fn from_the_last_call_on_a_total_is_checked_before_the_pieces_that_wait() {
    let mut node = merger(MANY, 2000);
    let supplier = node.run_until_it_asks(WantKind::Follow);
    node.hear(supplier, [sum(0..Large.seats(), Answer)]);
    node.run_for(100);
    assert_eq!(node.checked().first(), Some(&seats(0..Large.seats())));
}

#[test]
fn from_the_last_call_on_a_merger_that_is_behind_gives_no_sums() {
    let answers = |singles, millis| {
        let mut node = merger(singles, millis);
        node.run_for(120);
        node.hear(FOLLOWER, [request(WantKind::Rest, seats(0..Large.seats()))]);
        node.run_for(20);
        node.given(256).contains(&FOLLOWER)
    };
    assert!(!answers(MANY, 2000) && answers(FEW, 2000) && answers(MANY, 1700));
}
