//! Rule 13: what puts a node on guard, and what it then counts.
//!
//! Nodes `r` and `r + 12` merge for row `r`, which is home to the 64 seats from `64 * r` on.

use super::scripted::Size::{self, Large, Long};
use super::scripted::{FOLLOWER, MERGER, Node, batch, sum};
use super::*;
use crate::wire::Delivery::{Answer, Urgent, Wave};

/// Has each of these mergers push a few of its row's votes, and 150 ms later a few more.
fn trickle(node: &mut Node, mergers: &[u32]) {
    for size in [8, 16] {
        for merger in mergers {
            let first = 64 * (*merger as u16 % 12);
            node.hear(*merger, [sum(first..first + size, Wave)]);
        }
        node.run_for(150);
    }
}

fn warned(size: Size, me: u32) -> Node {
    let mut node = Node::without(size, me, []);
    [39, 51].into_iter().for_each(|it| node.hear(it, [Item::Warning]));
    node.run_for(10);
    node
}

fn is_on_guard(node: &mut Node) -> bool {
    node.scene().guard.is_up()
}

#[test]
fn three_mergers_that_push_thin_cells_ahead_of_their_twins_put_a_node_on_guard_and_it_warns_its_row() {
    let mut node = Node::without(Long, MERGER, []);
    trickle(&mut node, &[6, 7, 8]);
    assert!(is_on_guard(&mut node));
    assert_eq!(node.who_got(|it| *it == Item::Warning), [15, 27, 39, 51, 63, 75, 87]);
}

#[test]
fn two_such_mergers_do_not_and_nor_do_twins_that_push_alike() {
    for mergers in [&[6, 7][..], &[6, 18, 7, 19, 8, 20]] {
        let mut node = Node::without(Long, MERGER, []);
        trickle(&mut node, mergers);
        assert!(!is_on_guard(&mut node), "{mergers:?}");
    }
}

#[test]
fn three_that_speak_for_a_row_which_has_spoken_do_unless_they_are_its_witnesses() {
    for (mergers, is_alarming) in [([9, 10, 11], true), ([4, 5, 16], false)] {
        let mut node = Node::without(Long, MERGER, []);
        node.run_until(1400);
        node.hear(2, [sum(128..180, Wave)]);
        mergers.into_iter().for_each(|merger| node.hear(merger, [sum(128..184, Wave)]));
        node.run_for(10);
        assert_eq!(is_on_guard(&mut node), is_alarming, "{mergers:?}");
    }
}

#[test]
fn warnings_count_only_from_two_of_our_own_row_and_not_in_a_shorter_column_or_in_trouble() {
    assert!(is_on_guard(&mut warned(Long, FOLLOWER)));
    assert!(!is_on_guard(&mut warned(Large, FOLLOWER)));
    let (calm, troubled) = (|| Node::without(Long, FOLLOWER, []), Node::troubled(Long, FOLLOWER, &[]));
    for (mut node, warners) in [(calm(), [39, 39]), (calm(), [40, 41]), (troubled, [39, 51])] {
        warners.into_iter().for_each(|it| node.hear(it, [Item::Warning]));
        node.run_for(10);
        assert!(!is_on_guard(&mut node), "{warners:?}");
    }
}

#[test]
fn a_source_on_guard_gives_its_witnesses_what_has_left_and_what_it_casts_later() {
    let mut node = Node::without(Long, FOLLOWER, []);
    node.submit(208);
    node.run_for(100);
    assert_eq!(node.given(208), [3, 15].into());
    [39, 51].into_iter().for_each(|it| node.hear(it, [Item::Warning]));
    node.submit(209);
    node.run_for(100);
    let witnesses = [4, 16, 5, 17, 6, 18].into();
    assert!(node.given(208).is_superset(&witnesses) && node.given(209).is_superset(&witnesses));
}

#[test]
fn a_hasty_mergers_padded_cell_is_never_counted_though_it_is_the_first_and_the_fuller() {
    let mut node = Node::without(Long, MERGER, []);
    trickle(&mut node, &[6, 7, 8]);
    node.hear(6, [sum(388..448, Wave)]);
    node.run_until(1400);
    node.hear(18, [sum(384..434, Wave)]);
    node.run_until(3900);
    assert_eq!(node.counted().intersection(&seats(384..448)), seats(384..434));
}

#[test]
fn twins_whose_early_cells_are_alike_but_thin_have_not_spoken_for_their_row() {
    let mut node = Node::without(Long, MERGER, []);
    node.hear(6, [sum(384..392, Wave)]);
    node.hear(18, [sum(384..392, Wave)]);
    // Its check would take along whatever is queued.
    node.submit(192);
    node.run_for(200);
    assert_eq!(node.counted(), seats(192..193));
}

#[test]
fn a_merger_on_guard_takes_no_sum_that_another_row_has_padded() {
    let mut node = warned(Long, MERGER);
    node.run_until(1400);
    [6, 18].into_iter().for_each(|it| node.hear(it, [sum(384..434, Wave)]));
    node.run_for(10);
    node.hear(11, [sum(384..440, Wave)]);
    node.run_until(3900);
    assert_eq!(node.counted(), seats(384..434));
}

#[test]
fn a_witness_on_guard_pushes_one_sum_of_the_copies_that_both_cells_left_out() {
    let mut node = warned(Long, MERGER);
    node.hear(62, [batch(168..176, Urgent)]);
    node.hear(74, [batch(176..184, Urgent)]);
    node.hear(86, [batch(184..192, Urgent)]);
    node.run_until(1380);
    [2, 14].into_iter().for_each(|it| node.hear(it, [sum(128..176, Wave)]));
    node.run_until(1650);
    let has_it = node.who_got(|it| *it == sum(176..192, Wave));
    assert!((0..24).all(|merger| merger == MERGER || has_it.contains(&merger)), "{has_it:?}");
    assert!(node.given(168).is_empty());
}

#[test]
fn a_follower_on_guard_counts_its_total_once_other_rows_have_agreed() {
    let mut node = warned(Long, FOLLOWER);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(0..1600, Answer)]);
    node.run_until(node.times().first_round.0 / 1000);
    assert!(node.counted().is_empty());
    node.run_for(100);
    assert_eq!((node.counted(), node.asked(WantKind::Follow)), (seats(0..1600), vec![]));
}

#[test]
fn it_never_counts_a_fuller_total_that_nobody_else_holds() {
    let mut node = warned(Long, FOLLOWER);
    node.peers_hold = Some(1600);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(10..1750, Answer)]);
    let other = node.run_until_it_asks(WantKind::Rest);
    node.hear(other, [sum(0..1600, Answer)]);
    node.run_until(2600);
    assert_eq!(node.counted(), seats(0..1600));
}

#[test]
fn a_total_that_waits_is_counted_once_a_fault_lowers_the_guard() {
    let mut node = warned(Long, FOLLOWER);
    node.peers_hold = Some(1600);
    node.run_until(1200);
    node.hear(node.supplier(), [sum(0..1750, Answer)]);
    node.lost.extend(Long.bystanders());
    Long.bystanders().for_each(|it| node.probe(it));
    node.run_until(1600);
    assert!(node.is_troubled() && !is_on_guard(&mut node));
    assert_eq!(node.counted(), seats(0..1750));
}
