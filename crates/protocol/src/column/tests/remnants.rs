//! Rules 3 and 8: what is had from a lost merger's cells, when the last cuts across a piece.

use super::scripted::Size::Small;
use super::scripted::{MERGER, Node, request, sum};
use super::*;
use crate::wire::Delivery::{Answer, Wave};

/// A merger of row 0 in trouble, which has counted seats 200 to 203 as one piece from row 3's first merger.
fn merger() -> Node {
    let mut merger = Node::troubled(Small, 0, &[]);
    merger.run_until(1400);
    merger.hear(MERGER, [sum(200..204, Wave)]);
    merger.run_until(1450);
    assert_eq!(merger.counted(), seats(200..204));
    merger
}

fn lose_sender(merger: &mut Node) {
    merger.lost.insert(MERGER);
    merger.probe(MERGER);
    merger.run_until(2000);
}

#[test]
fn the_difference_of_two_cells_that_cross_a_piece_is_counted_once_their_sender_is_lost() {
    let mut merger = merger();
    merger.hear(MERGER, [sum(202..210, Wave), sum(202..220, Wave)]);
    lose_sender(&mut merger);
    assert_eq!(merger.counted(), seats(200..204).union(&seats(210..220)));
}

#[test]
fn a_cell_that_waits_for_its_check_is_not_lost_to_a_later_one_that_crosses_a_piece() {
    let mut merger = Node::troubled(Small, 0, &[]);
    merger.run_until(1100);
    merger.hear(MERGER, [sum(200..204, Wave), sum(210..220, Wave), sum(202..220, Wave)]);
    lose_sender(&mut merger);
    assert!(seats(200..204).union(&seats(210..220)).is_subset(&merger.counted()));
}

#[test]
fn a_live_sender_that_mends_nothing_is_given_up_at_the_last_call() {
    let mut merger = merger();
    merger.hear(MERGER, [sum(202..210, Wave), sum(202..220, Wave)]);
    merger.run_until(1950);
    assert_eq!(merger.counted(), seats(200..204));
    merger.run_until(2300);
    assert_eq!(merger.counted(), seats(200..204).union(&seats(210..220)));
}

#[test]
fn sums_of_two_senders_are_never_subtracted_unchecked() {
    let mut merger = merger();
    merger.hear(MERGER, [sum(202..210, Wave)]);
    merger.hear(MERGER + 4, [sum(202..220, Wave)]);
    merger.run_until(3000);
    assert!(!merger.checked().contains(&seats(210..220)));
}

#[test]
fn a_small_piece_whose_giver_is_lost_is_asked_of_the_whole_row() {
    let mut merger = merger();
    merger.hear(MERGER, [sum(202..210, Wave)]);
    lose_sender(&mut merger);
    let mate = 4;
    assert!(merger.who_got(|item| *item == request(WantKind::Only, seats(200..204))).contains(&mate));
    merger.hear(mate, [sum(200..202, Answer)]);
    merger.run_for(200);
    assert_eq!(merger.counted(), seats(200..210));
}
