//! Rule 6: neighbours' counts, and digests that need a reason.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, Node, sum};
use super::*;
use crate::wire::Delivery::Answer;

/// The next two of the follower's row.
const NEIGHBOURS: [u32; 2] = [39, 51];

#[test]
fn a_total_is_followed_by_counts_to_two_of_the_row() {
    let node = Node::without(Large, FOLLOWER, []).with_total();
    let counts = Item::Counts(vec![[Large.seats() - 64, 0]]);
    assert_eq!(node.who_got(|item| *item == counts), NEIGHBOURS);
}

#[test]
fn only_a_neighbour_that_has_more_sets_off_a_request() {
    let all = Large.seats();
    for (from, count, is_asked) in [(51, all, true), (51, all - 64, false), (52, all, false)] {
        let mut node = Node::without(Large, FOLLOWER, []).with_total();
        node.hear(from, [Item::Counts(vec![[count, 0]])]);
        node.run_for(30);
        assert_eq!(node.asked(WantKind::Rest).contains(&node.supplier()), is_asked, "{count} from {from}");
    }
}

#[test]
fn a_neighbour_that_keeps_lying_costs_few_requests() {
    let mut node = Node::without(Large, FOLLOWER, []);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(0..Large.seats() - 1, Answer)]);
    node.run_for(1);
    let supplier = node.supplier();
    let lie = |_| {
        node.hear(NEIGHBOURS[1], [Item::Counts(vec![[u16::MAX, u16::MAX]])]);
        node.run_for(20);
        node.who_got(|item| matches!(item, Item::Want(_))).iter().filter(|it| **it == supplier).count()
    };
    // A peer takes only 24 for one duty, and a true lack may need some.
    assert!((1..=6).contains(&(0..100).map(lie).sum::<usize>()));
}

#[test]
fn a_node_whose_peers_agree_compares_seldom_until_one_does_not() {
    let mut node = Node::without(Small, FOLLOWER, []);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(0..Small.seats(), Answer)]);
    node.run_until(2300);
    node.run_until(2600);
    assert_eq!(node.rounds(), []);
    node.hear(8, [Item::Digest(0, vec![Default::default()])]);
    node.run_for(250);
    assert!(!node.rounds().is_empty());
}

#[test]
fn a_calm_node_compares_in_every_round_once_many_waves_have_had_its_counts_ignored() {
    let mut node = Node::without(Small, FOLLOWER, []);
    for (millis, missing) in [(1400, 2), (1470, 1), (1540, 0)] {
        node.run_until(millis);
        node.hear(node.supplier(), [sum(0..Small.seats() - missing, Answer)]);
    }
    node.run_until(1600);
    node.run_until(2600);
    let rounds = node.rounds();
    assert!(rounds.len() >= 8, "{rounds:?}");
    assert!(rounds.windows(2).all(|it| it[1].since(it[0]) == node.times().round()), "{rounds:?}");
}

#[test]
fn a_calm_node_whose_digests_nobody_answers_leaves_out_no_round() {
    let mut node = Node::without(Large, FOLLOWER, []);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(0..Large.seats(), Answer)]);
    node.run_until(node.times().last_call.0 / 1000);
    node.lost.extend(0..128);
    node.run_for(500);
    let rounds = node.rounds();
    assert_eq!(rounds[1].since(rounds[0]), node.times().round(), "{rounds:?}");
}

#[test]
fn under_attack_a_supplier_that_twice_adds_a_vote_or_two_is_dosing() {
    for (is_alarmed, step, is_dosed) in [(true, 1, true), (true, 8, false), (false, 1, false)] {
        let mut node = Node::without(Small, FOLLOWER, []);
        node.run_until(1340);
        node.scene().is_alarmed = is_alarmed;
        for first in [20, 20 - step, 20 - 2 * step] {
            assert!(!node.is_dosed());
            node.hear(node.supplier(), [sum(first..Small.seats(), Answer)]);
            node.run_for(10);
        }
        assert_eq!(node.is_dosed(), is_dosed, "{is_alarmed} {step}");
    }
}
