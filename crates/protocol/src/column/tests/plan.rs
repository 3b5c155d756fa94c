//! Rule 9: the plan for a fault that hits every row, and that slow is not gone.

use super::scripted::Size::Large;
use super::scripted::{FOLLOWER, MERGER, Node, sum};
use super::*;
use crate::wire::Delivery::{Urgent, Wave};

/// Row 2, before ours, is home to seats 128 to 191. These are its mergers, and one of its followers.
const OF_ROW_2: [u32; 2] = [2, 14];
const ORPHAN: u32 = 26;
/// All of row 3 but its merger and one follower, and so its second merger too.
const OF_ROW_3: [u32; 6] = [15, 39, 51, 63, 75, 87];

/// A node that finds just after one-third slot that these are lost, and most of row 3.
fn hit(me: u32, lost: &[u32]) -> Node {
    let mut node = Node::without(Large, me, []);
    node.run_until(1335);
    node.lost.extend(OF_ROW_3.iter().chain(lost));
    node.run_until(1380);
    node
}

/// The first merger of each near row but these pushes its cell.
fn hear_cells(node: &mut Node, but: &[u32]) {
    for row in (0..12).filter(|row| *row != MERGER && !but.contains(row)) {
        node.hear(row, [sum(64 * row as u16..64 * (row as u16 + 1), Wave)]);
    }
}

#[test]
fn the_next_merger_tells_a_row_whose_cells_have_not_come_that_it_stands_in() {
    for (lost, told) in [(&OF_ROW_2[..], 8), (&[], 0)] {
        let mut node = hit(MERGER, lost);
        hear_cells(&mut node, lost);
        node.run_until(1700);
        let nodes = node.who_got(|it| *it == Item::StandsIn(0));
        assert!(nodes.len() == told && nodes.iter().all(|it| it % 12 == 2), "{nodes:?}");
    }
}

#[test]
fn a_stand_in_pushes_the_rows_votes_as_one_sum_and_its_totals_wait_for_others() {
    let mut node = hit(MERGER, &OF_ROW_2);
    node.hear(FOLLOWER, [sum(192..193, Urgent), request_to_follow()]);
    hear_cells(&mut node, &OF_ROW_2);
    node.run_until(1600);
    for seat in 128..132 {
        node.hear(ORPHAN, [sum(seat..seat + 1, Urgent)]);
        node.run_for(20);
        assert!(node.given(0).is_empty() && node.given(128).is_empty());
    }
    node.run_until(2100);
    let pushed = |it: &Item| matches!(it, Item::Votes(of, .., Wave) if of.seats == seats(128..132));
    assert!(node.who_got(pushed).contains(&0));
    assert_eq!(node.given(0), [FOLLOWER].into());
}

#[test]
fn a_row_that_has_lost_both_mergers_with_no_wider_fault_is_pushed_as_one_sum_too() {
    let mut node = Node::without(Large, MERGER, OF_ROW_2);
    node.hear(ORPHAN, (128..132).map(|seat| sum(seat..seat + 1, Urgent)));
    node.run_until(1500);
    assert!(!node.is_troubled());
    assert!(
        node.who_got(|it| matches!(it, Item::Votes(of, .., Wave) if of.seats == seats(128..132)))
            .contains(&0)
    );
}

fn request_to_follow() -> Item {
    super::scripted::request(WantKind::Follow, seats(0..Large.seats()))
}

#[test]
fn a_row_follows_the_first_near_merger_that_stands_in_and_gives_it_its_votes() {
    let mut node = Node::without(Large, FOLLOWER, []);
    node.submit(200);
    node.run_until(1335);
    node.lost.extend(OF_ROW_3.iter().chain(&[MERGER]));
    node.run_until(1560);
    // One merges nothing, one is far, and one comes later in the public order.
    [28, 96, 7, 5].into_iter().for_each(|from| node.hear(from, [Item::StandsIn(0)]));
    node.run_for(60);
    assert_eq!((node.supplier(), node.given(200)), (5, [5].into()));
}

#[test]
fn a_large_network_waits_for_slow_peers_while_there_is_time() {
    let mut node = Node::new(Large, FOLLOWER);
    node.run_until(200);
    node.lost.extend(0..128);
    node.call_everyone();
    node.run_until(460);
    assert!(!node.is_troubled());
    node.run_until(500);
    assert!(node.is_troubled());
}

#[test]
fn a_builders_offer_of_a_detour_does_not_end_the_plan() {
    let (mut node, builder) = (hit(FOLLOWER, &Vec::from_iter(48..96)), Peer::Guest(200));
    node.meet(200);
    node.hear_from(builder, [request_to_follow()]);
    node.call_everyone();
    node.run_until(1700);
    assert!(node.scene().plan.is_on() && node.who_got(|it| matches!(it, Item::Detour(_))).contains(&200));
    node.hear_from(builder, [Item::Detour(Vec::new())]);
    node.run_for(50);
    assert!(node.scene().plan.is_on());
}
