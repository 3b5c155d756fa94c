//! Rule 4: asking the sources for what their mergers left out.

use super::scripted::Size::{self, Large, Small};
use super::scripted::{MERGER, Node, sum};
use super::*;
use crate::wire::Delivery::{Answer, Wave};

/// Has a merger of this row push a cell that lacks its last source's eight votes, and runs until just before the first round.
fn censor(node: &mut Node, row: u16) {
    node.run_until(1400);
    node.hear(row.into(), [sum(64 * row..64 * row + 56, Wave)]);
    node.run_until(node.times().first_round.0 / 1000 - 1);
}

fn last_source(size: Size, row: u32) -> u32 {
    row + 7 * if size == Small { 4 } else { 12 }
}

#[test]
fn a_vote_that_its_mergers_left_out_is_fetched_from_its_source_and_pushed_to_the_column() {
    for size in [Small, Large] {
        let (mut node, source) = (Node::without(size, MERGER, []), last_source(size, 2));
        censor(&mut node, 2);
        assert_eq!(node.asked(WantKind::Fine), [source]);
        assert_eq!(node.who_got(|it| matches!(it, Item::Want(it) if it.wanted == seats(184..192))), [source]);
        node.hear(source, [sum(184..192, Answer)]);
        node.run_for(100);
        assert!((0..8).all(|merger| merger == MERGER || node.given(184).contains(&merger)));
    }
}

#[test]
fn a_merger_audits_only_the_two_rows_before_its_own() {
    let is_audited = |row: &u16| {
        let mut node = Node::without(Large, MERGER, []);
        censor(&mut node, *row);
        !node.asked(WantKind::Fine).is_empty()
    };
    assert_eq!(Vec::from_iter([0, 1, 2, 4, 5].into_iter().filter(is_audited)), [1, 2]);
}

#[test]
fn nobody_is_audited_in_trouble() {
    let mut node = Node::troubled(Large, MERGER, &[]);
    censor(&mut node, 2);
    assert!(node.asked(WantKind::Fine).is_empty());
}

/// Nodes 2 and 14 merge for row 2.
#[test]
fn the_first_stand_in_for_a_lost_row_asks_its_sources() {
    for (me, asks) in [(MERGER, true), (4, false)] {
        let mut node = Node::troubled(Large, me, &[2, 14]);
        node.run_until(2000);
        assert_eq!(node.asked(WantKind::Fine).contains(&last_source(Large, 2)), asks, "node {me}");
    }
}
