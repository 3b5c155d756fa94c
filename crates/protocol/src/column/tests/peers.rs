use super::super::peers::{Peers, stamp};
use super::*;

/// Probes these nodes at `start`, and lets those answer for which `answers` holds.
fn call(peers: &mut Peers, nodes: Range<u32>, start: u64, answers: impl Fn(u32) -> bool) {
    nodes.clone().for_each(|node| peers.probed(NodeId(node), 0, at(start)));
    for node in nodes.filter(|node| answers(*node)) {
        peers.acked(NodeId(node), stamp(at(start)), at(start + 40));
    }
    peers.advance(at(start + 500));
}

#[test]
fn the_silent_are_passed_over_until_they_answer() {
    let mut peers = Peers::default();
    call(&mut peers, 0..3, 0, |node| node > 0);
    assert_eq!(peers.choose(NodeId::all(9), 1, None), [NodeId(1)]);
    call(&mut peers, 0..1, 1000, |_| true);
    assert_eq!(peers.choose(NodeId::all(9), 1, None), [NodeId(0)]);
}

#[test]
fn the_fewer_answer_the_more_are_tried() {
    let mut peers = Peers::default();
    call(&mut peers, 100..228, 0, |node| node % 4 == 0);
    assert_eq!(peers.choose(NodeId::all(50), 1, None).len(), 3);
    assert!(peers.has_lost_many() && !peers.is_scarce());
}

#[test]
fn where_few_answer_only_those_are_chosen_until_the_network_heals() {
    let mut peers = Peers::default();
    call(&mut peers, 0..200, 0, |node| node == 150);
    assert_eq!(peers.choose(NodeId::all(300), 2, None), [NodeId(150)]);
    call(&mut peers, 10..13, 1000, |_| true);
    assert_eq!(peers.choose(NodeId::all(300), 1, None), [NodeId(0)]);
    assert!(peers.was_split());
}

#[test]
fn a_few_who_overstate_their_distance_do_not_move_their_region() {
    let mut peers = Peers::default();
    for node in NodeId::all(16) {
        peers.probed(node, 0, at(0));
        peers.acked(node, stamp(at(0)), at(if node.0 % 4 == 0 { 400 } else { 40 }));
    }
    assert_eq!(peers.distance(0), TRIP);
}

#[test]
fn all_sources_agree_on_one_order_that_holds_everyone_once() {
    let order = |me| scene(me).0.place.gatherers(3, 0).collect::<Vec<_>>();
    let mut all = order(25);
    assert_eq!((&all, &all[..4]), (&order(47), &[3, 13, 4, 14].map(NodeId)[..]));
    all.sort();
    assert!(all.into_iter().eq(NodeId::all(NODES)));
}

#[test]
fn a_random_order_holds_everyone_else_once() {
    for luck in [0, 80, 163, 3_200, 99_991] {
        let mut all: Vec<_> = scene(0).0.place.anyone(luck).collect();
        all.sort();
        assert!(all.into_iter().eq(NodeId::all(NODES).skip(1)));
    }
}
