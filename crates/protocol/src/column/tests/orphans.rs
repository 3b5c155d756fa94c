//! Rules 2, 4 and 8 while a fault is mended: where a vote goes whose mergers or source are lost.

use std::collections::BTreeSet;

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, batch, request, sum};
use super::*;
use crate::wire::Delivery::Answer;
use crate::wire::Delivery::{Urgent, Wave};

/// Row 3's mergers in the large network, and a seat whose home that is.
const HOME: [u32; 2] = [3, 15];
const SEAT: u16 = 210;

/// The live nodes that a source sends this seat's vote to at once.
fn gatherers(source: &mut Node, seat: u16) -> Vec<u32> {
    source.submit(seat);
    source.run_for(10);
    source.given(seat).difference(&source.lost).copied().collect()
}

/// Whether a merger that is sent the orphan at this time has pushed it to the column so much later.
fn pushes(merger: &mut Node, seat: u16, millis: u64, within: u64) -> bool {
    merger.run_until(millis);
    merger.hear(FOLLOWER, [sum(seat..seat + 1, Urgent)]);
    merger.run_for(within);
    let is_push = |item: &Item| matches!(item, Item::Votes(it, .., Wave) if it.seats.contains(Seat(seat)));
    !merger.who_got(is_push).is_empty()
}

#[test]
fn the_sources_of_a_row_turn_to_the_same_stand_in() {
    let first = |source| gatherers(&mut Node::troubled(Large, source, &HOME), SEAT)[0];
    assert_eq!(BTreeSet::from([27, 39, 51, 63].map(first)), [4].into());
}

#[test]
fn the_first_stand_in_pushes_a_rows_orphans_as_one_sum_and_any_other_as_pieces() {
    for (me, pushed) in
        [(4, vec![SEAT..SEAT + 2, 300..301]), (10, vec![SEAT..SEAT + 1, SEAT + 1..SEAT + 2, 300..301])]
    {
        let mut stand_in = Node::troubled(Large, me, &HOME);
        stand_in.run_until(1800);
        stand_in.hear(FOLLOWER, [SEAT, SEAT + 1, 300].map(|seat| sum(seat..seat + 1, Urgent)));
        stand_in.run_for(100);
        let to_node_0 = |(_, to, item): &(Time, u32, Item)| match item {
            Item::Votes(it, .., Wave) if *to == 0 => Some(it.seats.clone()),
            _ => None,
        };
        let mut sent = Vec::from_iter(stand_in.sent.iter().filter_map(to_node_0));
        sent.sort_by_key(Seats::first);
        assert_eq!(sent, Vec::from_iter(pushed.into_iter().map(seats)));
    }
}

#[test]
fn any_of_those_stand_ins_gathers_an_orphan_although_it_knows_of_no_fault() {
    // Node 10 is the fifteenth gatherer.
    assert!(pushes(&mut Node::without(Large, 10, []), SEAT, 1800, 100));
}

#[test]
fn a_stand_in_does_not_leave_an_orphan_to_those_before_it() {
    let mut stand_in = Node::troubled(Large, 10, &HOME);
    stand_in.run_until(1800);
    stand_in.hear(FOLLOWER, [sum(SEAT..SEAT + 1, Urgent)]);
    stand_in.run_for(20);
    assert_eq!(stand_in.counted(), seats(SEAT..SEAT + 1));
}

#[test]
fn after_a_heal_any_merger_still_gathers_an_orphan() {
    // Node 2 is the twenty-third gatherer.
    let mut merger = Node::troubled(Large, 2, &[]);
    merger.lost.clear();
    assert!(pushes(&mut merger, SEAT, 1800, 100) && !merger.is_troubled());
}

#[test]
fn an_orphan_does_not_wait_a_round_for_its_wave() {
    let mut stand_in = Node::troubled(Large, 4, &HOME);
    assert!(pushes(&mut stand_in, SEAT, 2100, 40));
    assert!(pushes(&mut stand_in, SEAT + 1, 2140, 60));
}

#[test]
fn a_heal_sends_nothing_again_that_a_live_gatherer_has() {
    let mut source = Node::troubled(Large, FOLLOWER, &HOME);
    assert_eq!(gatherers(&mut source, SEAT).len(), 1);
    source.run_until(820);
    source.lost.clear();
    source.run_until(1050);
    assert!(!source.is_troubled() && source.given(SEAT).is_empty());
}

#[test]
fn a_vote_with_a_far_home_goes_to_a_live_near_merger_too() {
    let to = gatherers(&mut Node::troubled(Large, FOLLOWER, &HOME), 64 * 13);
    assert!(to.iter().any(|node| *node < 24) && to.iter().any(|node| *node >= 96), "{to:?}");
}

/// Who has been asked for the pieces of just these seats.
fn asked_for(node: &Node, run: Range<u16>) -> BTreeSet<u32> {
    node.who_got(|item| *item == request(WantKind::Only, seats(run.clone()))).into_iter().collect()
}

#[test]
fn the_other_signer_is_asked_to_split_if_the_source_of_a_crossing_batch_is_lost() {
    // Seat 216 is the first of the fourth node of row 3.
    for (size, operator) in [(Large, 39), (Small, 15)] {
        let mut merger = Node::troubled(size, 0, &[]);
        merger.run_until(1400);
        merger.hear(MERGER, [sum(216..256, Wave)]);
        merger.run_until(1550);
        merger.hear(FOLLOWER, [batch(215..217, Urgent)]);
        merger.lost.insert(FOLLOWER);
        merger.run_until(1900);
        assert!(asked_for(&merger, 216..217).is_superset(&[MERGER, operator].into()), "{size:?}");
    }
}

#[test]
fn the_homes_mergers_are_asked_for_a_shared_seat_even_if_they_seem_silent() {
    let mut merger = Node::troubled(Large, 0, &HOME);
    merger.run_until(1400);
    merger.hear(MERGER, [sum(216..256, Wave)]);
    merger.run_until(1550);
    merger.hear(FOLLOWER, [batch(215..217, Urgent)]);
    merger.run_until(1900);
    assert!(asked_for(&merger, 216..217).is_superset(&HOME.into()));
}

#[test]
fn a_gatherer_passes_a_request_for_part_of_a_batch_on_to_its_source() {
    for size in [Large, Small] {
        let mut gatherer = Node::troubled(size, MERGER, &[]);
        gatherer.hear(FOLLOWER, [batch(216..224, Urgent)]);
        gatherer.run_until(1800);
        gatherer.hear(0, [request(WantKind::Only, seats(216..217))]);
        gatherer.run_for(10);
        assert_eq!(asked_for(&gatherer, 216..217), [FOLLOWER].into(), "{size:?}");
    }
}

#[test]
fn a_request_for_part_of_a_batch_is_heeded_from_one_third_slot_on() {
    let mut gatherer = Node::troubled(Large, MERGER, &[]);
    gatherer.hear(FOLLOWER, [batch(216..224, Urgent)]);
    gatherer.run_until(1400);
    gatherer.hear(0, [request(WantKind::Only, seats(216..217))]);
    gatherer.run_for(10);
    assert_eq!(asked_for(&gatherer, 216..217), [FOLLOWER].into());
}

#[test]
fn a_merger_on_a_small_side_pushes_nothing_to_the_lost() {
    let mut merger = Node::without(Large, 4, (1..128).filter(|node| *node != FOLLOWER));
    assert!(pushes(&mut merger, SEAT, 1800, 100));
    assert_eq!(merger.given(SEAT), [0].into());
}

#[test]
fn a_gatherer_names_the_shared_seats_to_the_source_of_a_batch_that_is_in_the_way() {
    let mut gatherer = Node::troubled(Large, MERGER, &[]);
    gatherer.hear(FOLLOWER, [batch(216..224, Urgent)]);
    gatherer.run_until(1400);
    gatherer.hear(4, [sum(223..226, Wave)]);
    gatherer.run_for(50);
    assert_eq!(asked_for(&gatherer, 223..224), [FOLLOWER].into());
}

#[test]
fn a_merger_asks_for_a_silent_row_although_its_own_vote_has_its_home_there() {
    let mut merger = Node::without(Small, MERGER, []);
    merger.submit(0);
    merger.run_until(1400);
    [1, 2].into_iter().for_each(|row| merger.hear(row.into(), [sum(64 * row..64 * row + 64, Wave)]));
    merger.run_until(1750);
    assert!(!merger.asked(WantKind::Rest).is_empty());
}

#[test]
fn a_follower_asks_for_a_row_of_which_its_total_has_hardly_any_votes() {
    for (first, asks) in [(60, true), (50, false)] {
        let mut node = Node::without(Large, FOLLOWER, []);
        node.run_until(1400);
        node.hear(node.supplier(), [sum(first..Large.seats(), Answer)]);
        node.run_until(2000);
        assert_eq!(!node.asked(WantKind::Rest).is_empty(), asks, "from seat {first}");
    }
}

/// Nodes 24 and 36 are the next in row 0.
#[test]
fn a_source_calls_its_homes_next_mergers_before_it_turns_to_them() {
    let mut node = Node::new(Large, FOLLOWER);
    node.submit(0);
    while !(node.dialled.contains(&24) && node.dialled.contains(&36)) {
        node.run_for(1);
        assert_eq!(node.scene().place.takeovers(0), 0);
    }
}

#[test]
fn a_vote_goes_to_its_witnesses_although_a_thin_early_total_has_shown_it() {
    for (total, is_copied) in [(SEAT..SEAT + 4, true), (0..Large.seats(), false)] {
        let mut source = Node::without(Large, FOLLOWER, []);
        source.submit(SEAT);
        source.run_until(800);
        source.hear(source.supplier(), [sum(total, Answer)]);
        source.run_until(2100);
        assert_eq!(source.given(SEAT).contains(&4), is_copied);
    }
}

/// Its peers hold the votes, as if they had taken over before it. It is the next merger of row 3, whose last source is 87.
#[test]
fn a_node_tries_a_silent_column_all_at_once_takes_over_and_asks_its_rows_sources() {
    let mut node = Node::new(Large, FOLLOWER);
    node.submit(SEAT);
    node.run_until(1330);
    node.lost.extend((0..128).filter(|it| Large.merges(*it)));
    node.peers_hold = Some(Large.seats());
    node.run_until(2300);
    assert_eq!(node.scene().place.takeovers(0), 1);
    assert!(node.who_got(|it| matches!(it, Item::Want(it) if it.wanted == seats(248..256))).contains(&87));
}

/// Nodes 0 and 12 merge for row 0.
#[test]
fn the_cell_of_a_shunned_merger_waits_but_is_counted_in_time_for_our_followers() {
    let mut merger = Node::without(Large, MERGER, []);
    merger.shun(12);
    merger.run_until(1400);
    merger.hear(0, [sum(0..60, Wave)]);
    merger.hear(12, [sum(0..64, Wave)]);
    merger.run_until(2300);
    assert_eq!(merger.counted(), seats(0..60));
    merger.run_until(2500);
    assert_eq!(merger.counted(), seats(0..64));
}
