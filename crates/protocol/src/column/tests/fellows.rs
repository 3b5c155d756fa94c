//! A builder that is cut off gives its fellows all that it carries, and no faster than that can leave.

use std::collections::BTreeSet;

use super::scripted::Node;
use super::scripted::Size::Large;
use super::scripted::{batch, sum};
use super::*;
use crate::wire::Delivery;

const BUILDER: u32 = 1000;
const NAMED: u32 = 2000;
const STRANGER: u32 = Peer::NAMED_GUESTS;

/// It has been given a thousand singles, and reaches only these guests.
fn cut_off(guests: impl IntoIterator<Item = u32>) -> Node {
    let mut node = Node::without(Large, BUILDER, 0..128);
    guests.into_iter().for_each(|guest| node.meet(guest));
    (0..1000).for_each(|seat| node.submit(seat));
    node
}

fn single(seat: u16) -> Item {
    sum(seat..seat + 1, Delivery::Urgent)
}

fn votes_to(node: &Node, is_it: impl Fn(u32) -> bool) -> Vec<Seat> {
    let seat = |(_, to, item): &(Time, u32, Item)| match item {
        Item::Votes(subject, ..) if is_it(*to) => subject.seats.first(),
        _ => None,
    };
    node.sent.iter().filter_map(seat).collect()
}

#[test]
fn strangers_are_sent_no_more_than_their_share_holds() {
    let mut node = cut_off(STRANGER..STRANGER + 16);
    node.run_for(1000);
    // What the pool holds, and what it gains in that second.
    let bytes = 104 * votes_to(&node, |to| to >= STRANGER).len();
    assert!((256 << 10..520 << 10).contains(&bytes), "{bytes}");
}

#[test]
fn strangers_that_acknowledge_nothing_keep_nothing_from_other_fellows() {
    let mut node = cut_off((STRANGER..STRANGER + 15).chain([NAMED]));
    node.lost.extend(STRANGER + 1..STRANGER + 15);
    node.run_until(2600);
    // The transport would drop what is over the share, which is the pool and what it gains in two seconds.
    let bytes = 104 * votes_to(&node, |to| to >= STRANGER).len();
    assert!(bytes < 776 << 10, "{bytes}");
    for fellow in [NAMED, STRANGER] {
        assert_eq!(BTreeSet::from_iter(votes_to(&node, |to| to == fellow)).len(), 1000);
    }
}

#[test]
fn a_fellow_that_had_no_room_for_a_long_time_is_sent_all_again() {
    let mut node = cut_off([STRANGER]);
    node.lost.insert(STRANGER);
    node.run_until(1700);
    node.lost.remove(&STRANGER);
    node.run_until(3990);
    assert_eq!(BTreeSet::from_iter(votes_to(&node, |to| to == STRANGER)).len(), 1000);
}

#[test]
fn an_original_does_not_go_back_to_the_fellow_that_sent_it() {
    let mut node = cut_off([NAMED, NAMED + 1]);
    node.run_until(1000);
    node.hear_from(Peer::Guest(NAMED), [single(1010)]);
    node.run_for(500);
    let given = node.given(1010);
    assert!(given.contains(&(NAMED + 1)) && !given.contains(&NAMED));
}

#[test]
fn a_builder_that_reaches_the_roster_carries_a_fellows_original_at_once() {
    let mut node = Node::without(Large, BUILDER, []);
    node.hear_from(Peer::Guest(NAMED), [single(1)]);
    node.run_for(50);
    assert!(!node.given(1).is_empty());
}

#[test]
fn after_a_heal_a_fellows_original_goes_on_to_the_roster_only_if_no_sum_shows_it() {
    let mut node = Node::without(Large, BUILDER, 0..128);
    node.run_until(900);
    node.hear_from(Peer::Guest(NAMED), [single(1), single(900)]);
    node.lost.clear();
    node.run_until(1650);
    assert!(node.given(1).is_empty() && node.given(900).is_empty());
    node.hear(node.supplier(), [sum(0..800, Delivery::Answer)]);
    node.run_until(2300);
    assert!(node.given(1).is_empty() && !node.given(900).is_empty());
}

#[test]
fn a_fellow_whose_batch_cuts_across_ours_is_asked_for_its_pieces() {
    let mut node = Node::without(Large, BUILDER, 0..128);
    node.meet(NAMED);
    node.submit_batch(1..4);
    node.run_for(100);
    node.hear_from(Peer::Guest(NAMED), [batch(3..5, Delivery::Urgent)]);
    node.run_for(100);
    assert_eq!(node.asked(WantKind::Only), [NAMED]);
    node.hear_from(Peer::Guest(NAMED), [3, 4].map(|seat| sum(seat..seat + 1, Delivery::Answer)));
    node.run_for(100);
    assert_eq!(node.counted(), seats(1..5));
}
