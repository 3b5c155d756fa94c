//! Rule 9: noticing a fault, and not taking it to be over too soon.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node};
use super::*;
use crate::column::watch::{Peers, alert};

fn peers(roster_size: usize) -> Peers {
    let mut peers = Peers::default();
    peers.begin_slot(roster_size, at(0));
    peers
}

fn probe(peers: &mut Peers, nodes: Range<u32>, millis: u64) {
    nodes.for_each(|node| peers.probed(NodeId(node), 0, at(millis)));
}

/// These nodes' acks of the probes that left at `left` come at `millis`.
fn ack(peers: &mut Peers, nodes: Range<u32>, left: u64, millis: u64) {
    nodes.for_each(|node| _ = peers.acked(NodeId(node), stamp(at(left)), at(millis)));
}

/// The first `live` nodes have answered, and the next `silent` have failed to.
fn called(roster_size: usize, live: u32, silent: u32) -> Peers {
    let mut peers = peers(roster_size);
    probe(&mut peers, 0..live + silent, 0);
    ack(&mut peers, 0..live, 0, 40);
    peers.advance(at(500));
    peers
}

#[test]
fn a_node_that_is_cut_off_at_one_third_slot_knows_before_the_first_round() {
    for size in [Large, Small] {
        let mut node = Node::without(size, FOLLOWER, []);
        node.run_until(1330);
        node.lost.extend(0..128);
        node.run_until(1500);
        assert!(node.is_troubled() && at(1500) < node.times().first_round, "{size:?}");
    }
}

#[test]
fn late_acks_of_older_probes_are_no_heal() {
    let is_healed = |left| {
        let mut peers = called(80, 10, 40);
        probe(&mut peers, 10..14, 600);
        ack(&mut peers, 10..14, left, 640);
        !peers.is_silent(NodeId(40))
    };
    assert!(is_healed(600) && !is_healed(0));
}

#[test]
fn trouble_ends_with_a_heal_and_not_because_more_peers_have_answered() {
    for roster_size in [2500, 80] {
        let mut peers = called(roster_size, 10, 8);
        probe(&mut peers, 18..80, 600);
        ack(&mut peers, 18..80, 600, 640);
        assert!(peers.is_troubled(), "of {roster_size}");
        probe(&mut peers, 10..14, 700);
        ack(&mut peers, 10..14, 700, 740);
        assert!(!peers.is_troubled());
    }
}

#[test]
fn the_tenth_that_is_split_off_stops_guessing_but_a_half_does_not() {
    assert!(called(2500, 10, 90).is_scarce() && !called(2500, 50, 50).is_scarce());
}

#[test]
fn a_node_that_was_held_up_itself_gives_its_peers_one_more_round_trip() {
    let mut peers = called(80, 10, 0);
    probe(&mut peers, 0..10, 600);
    peers.advance(at(1000));
    assert!(!peers.is_troubled());
    peers.advance(at(1000) + peers.patience(0));
    assert!(peers.is_troubled());
}

#[test]
fn late_cells_alert_nobody_while_the_row_answers() {
    let mut node = Node::without(Large, MERGER, []);
    node.run_until(1560);
    assert!(node.times().near_cells < at(1560));
    assert_eq!(node.who_got(|item| matches!(item, Item::Unreached(_))), [0u32; 0]);
}

/// With one committee, six of a row's eight merge nothing.
#[test]
fn an_alert_reaches_those_of_the_row_with_whom_nobody_deals() {
    let (scene, mut io) = scene_of(23, |_| None, 1);
    alert(&scene, &mut io);
    let is_alert = |(_, item): &(u32, Item)| matches!(item, Item::Unreached(_));
    let told = Vec::from_iter(sent(&mut io).into_iter().filter(is_alert).map(|(node, _)| node));
    assert_eq!(told, [33, 43, 53, 63, 73]);
}

#[test]
fn under_load_the_loss_of_a_fifth_is_trouble_once_the_node_is_alert() {
    let mut peers = peers(2500);
    (0..8).for_each(|mate| peers.lag.hear(NodeId(mate), 4));
    probe(&mut peers, 0..50, 0);
    ack(&mut peers, 0..40, 0, 40);
    peers.advance(at(550));
    assert!(peers.is_loaded() && peers.is_silent(NodeId(49)) && !peers.is_troubled());
    peers.is_alert = true;
    assert!(peers.is_troubled());
}
