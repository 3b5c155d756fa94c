//! Rule 10, ahead of the rounds. In row 3 of the large network, 3 and 15 merge, and 27 and 39 stand by.

use std::collections::BTreeSet;

use super::scripted::{Node, Size, request};
use super::*;

const STANDBY: u32 = 27;
const SOURCE: u32 = 51;

fn column(size: Size) -> impl Iterator<Item = u32> {
    (0..128).filter(move |node| size.merges(*node))
}

/// A node that has found all well, half a second before these are lost.
fn before_losing(size: Size, me: u32, lost: impl IntoIterator<Item = u32>) -> Node {
    let mut node = Node::new(size, me);
    node.run_until(500);
    node.lost.extend(lost);
    node
}

fn told(node: &Node) -> BTreeSet<u32> {
    node.who_got(|item| *item == Item::Gone(0)).into_iter().collect()
}

fn probed(node: &Node) -> Vec<u32> {
    node.who_got(|item| matches!(item, Item::Probe(_)))
}

fn has_turned(node: &mut Node) -> bool {
    node.scene().place.takeovers(0) > 0
}

#[test]
fn a_source_that_loses_both_its_mergers_tells_their_standbys_and_one_that_loses_one_tells_nobody() {
    let told_after = |size, me, lost: &[u32]| {
        let mut node = before_losing(size, me, lost.iter().copied());
        node.submit(200);
        node.run_until(900);
        told(&node)
    };
    assert_eq!(told_after(Size::Large, SOURCE, &[3, 15]), [27, 39].into());
    assert_eq!(told_after(Size::Large, SOURCE, &[3]), [].into());
    assert_eq!(told_after(Size::Small, 19, &[3, 7]), [].into());
}

#[test]
fn a_standby_takes_over_a_lost_column_before_one_third_slot_and_sees_no_split_in_that() {
    let mut node = before_losing(Size::Large, STANDBY, column(Size::Large));
    node.hear(SOURCE, [Item::Gone(0)]);
    node.run_until(700);
    assert_eq!(told(&node), [3, 15, 39, 51, 63, 75, 87].into());
    assert_eq!(node.asked(WantKind::Cells).len(), 31);
    assert!(!node.is_troubled() && !node.times().is_mending);
}

#[test]
fn a_standby_leaves_a_column_of_which_one_answers_or_whose_neighbours_are_silent_too() {
    let all_but = |node| Vec::from_iter(column(Size::Large).filter(|it| *it != node));
    for lost in [all_but(15), all_but(3), vec![3, 15], Vec::from_iter(column(Size::Large).chain([63, 75]))] {
        let mut node = before_losing(Size::Large, STANDBY, lost.iter().copied());
        node.hear(SOURCE, [Item::Gone(0)]);
        node.run_until(1300);
        assert!(!has_turned(&mut node), "{lost:?}");
    }
}

#[test]
fn a_standby_that_has_lost_many_others_follows_only_most_rows() {
    let lost = Vec::from_iter(column(Size::Large).chain(Size::Large.bystanders()));
    for (rows, turns) in [(8, false), (9, true)] {
        let mut node = Node::without(Size::Large, STANDBY, lost.iter().copied());
        for standby in (36..48).filter(|it| *it != 39).take(rows) {
            node.hear(standby, [request(WantKind::Cells, seats(0..Size::Large.seats()))]);
        }
        node.run_until(1000);
        assert_eq!(has_turned(&mut node), turns);
    }
}

#[test]
fn a_notice_moves_a_source_and_its_votes_only_if_its_own_mergers_are_silent() {
    for (from, lost, turns) in [(STANDBY, &[3, 15][..], true), (STANDBY, &[3], false), (63, &[3, 15], false)]
    {
        let mut node = Node::new(Size::Large, SOURCE);
        node.submit(200);
        node.run_until(500);
        node.lost.extend(lost);
        node.hear(from, [Item::Gone(0)]);
        node.run_until(700);
        assert_eq!(has_turned(&mut node), turns, "from {from}, without {lost:?}");
        assert_eq!(node.given(200), if turns { [27, 39].into() } else { [].into() });
    }
}

#[test]
fn false_words_cost_a_follower_two_probes_and_a_standby_two_in_a_while() {
    let probes_for = |me, from| {
        let (mut node, mut probes) = (before_losing(Size::Large, me, []), 0);
        for _ in 0..50 {
            node.hear(from, [Item::Gone(0), Item::Gone(1), Item::Gone(u16::MAX)]);
            node.run_for(10);
            probes += probed(&node).len();
        }
        assert!(!has_turned(&mut node));
        probes
    };
    assert_eq!(probes_for(SOURCE, STANDBY), 2);
    assert!((15..=15 + 2 * 4).contains(&probes_for(STANDBY, SOURCE)));
}

#[test]
fn a_row_whose_standbys_are_lost_too_is_told_by_those_of_the_next() {
    let mut node = before_losing(Size::Large, STANDBY, column(Size::Large).chain([26, 38]));
    node.hear(SOURCE, [Item::Gone(0)]);
    node.run_until(900);
    assert!(told(&node).is_superset(&[50, 62, 74, 86].into()) && !told(&node).contains(&49));
}

#[test]
fn an_alert_standby_that_has_lost_a_few_others_takes_a_silent_column_for_part_of_a_split() {
    for (others, turns) in [(&[52, 56, 60][..], false), (&[52], true)] {
        let mut node = Node::without(Size::Large, STANDBY, others.iter().copied());
        node.run_until(1340);
        node.lost.extend(column(Size::Large));
        [63, 75, 87].into_iter().for_each(|it| node.hear(it, [Item::Unreached(Vec::new())]));
        node.hear(SOURCE, [Item::Gone(0)]);
        node.run_until(1600);
        assert_eq!((has_turned(&mut node), node.is_troubled()), (turns, false), "{others:?}");
    }
}
