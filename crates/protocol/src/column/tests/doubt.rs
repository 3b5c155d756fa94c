//! Rules 10 and 11: a censor's padding keeps every node in doubt, and that must not make each deal with everyone.

use super::scripted::Size::{Short, Small};
use super::scripted::{FOLLOWER, Node, request};
use super::*;

/// The nth gatherer of a short column. The first six are its mergers.
fn gatherer(nth: usize) -> u32 {
    Node::new(Short, 0).scene().place.gatherers(0, 0).nth(nth).unwrap().0
}

#[test]
fn a_follower_in_lasting_doubt_asks_outside_the_column_only_after_trouble() {
    let asks_outside = |node: Node| {
        let mut node = node.with_total();
        node.peers_hold = Some(Small.seats());
        node.run_until(2660);
        node.who_got(|item| matches!(item, Item::Want(_))).into_iter().any(|to| !Small.merges(to))
    };
    assert!(asks_outside(Node::troubled(Small, FOLLOWER, &[])));
    assert!(!asks_outside(Node::without(Small, FOLLOWER, [])));
}

#[test]
fn only_a_spare_that_makes_up_for_a_short_column_has_its_total_cut_for_an_asker() {
    let seeks_cuts = |me| {
        let mut node = Node::without(Short, me, []).with_total();
        node.run_until(2000);
        node.hear(gatherer(20), [request(WantKind::Fine, seats(64..72))]);
        node.run_for(100);
        !node.asked(WantKind::Only).is_empty()
    };
    assert!(seeks_cuts(gatherer(7)) && !seeks_cuts(gatherer(8)));
}

#[test]
fn doubt_sends_an_original_to_no_spare_before_the_deadline_if_the_column_has_six_mergers() {
    let mut node = Node::without(Short, gatherer(20), []);
    node.submit(64);
    let mut node = node.with_total();
    node.peers_hold = Some(Short.seats());
    node.run_until(2660);
    assert!(node.given(64).into_iter().eq([0, 2, 3, 5]));
}
