//! A spare can tell nobody else, so it is the last resort. And a guest has little time to find that out.

use std::collections::BTreeSet;

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, Node, sum};
use super::*;
use crate::wire::Delivery::Answer;

const GUEST: u32 = 200;

#[test]
fn a_guest_follows_a_spare_only_once_no_merger_may_answer() {
    for last_merger_answers in [true, false] {
        let ((scene, mut io), mut duty) = (scene(GUEST), Lone::new(false));
        let answer = |node, io: &mut Io<Sum>| {
            io.peers.probed(NodeId(node), 0, at(0));
            io.peers.acked(NodeId(node), stamp(at(0)), at(0) + TRIP);
        };
        let mut follow = |io: &mut Io<Sum>| {
            duty.follow(&scene, io);
            Vec::from_iter(asked(&mut duty, &scene, io).into_iter().map(|(to, _)| to))
        };
        (20..NODES).for_each(|spare| answer(spare, &mut io));
        silence(0..19, &mut io);
        assert!(follow(&mut io).is_empty() && io.peers.is_probed(NodeId(19)));
        if last_merger_answers {
            answer(19, &mut io)
        } else {
            silence([19], &mut io)
        }
        assert!(matches!(follow(&mut io)[..], [node] if (node == 19) == last_merger_answers));
    }
}

#[test]
fn in_trouble_a_guest_asks_more_suppliers_while_none_may_answer_it_yet() {
    let asks_more = |mut guest: Node| {
        guest.run_until(1333);
        guest.run_until(guest.times().owed_until.0 / 1000);
        !guest.asked(WantKind::Follow).is_empty()
    };
    assert!(asks_more(Node::troubled(Small, GUEST, &[])) && !asks_more(Node::without(Small, GUEST, [])));
}

#[test]
fn in_a_large_network_lasting_doubt_stays_with_the_few_mergers_that_are_left() {
    let lost = Vec::from_iter((0..128).filter(|node| Large.merges(*node) && *node > 1));
    let mut node = Node::troubled(Large, FOLLOWER, &lost).with_total();
    node.peers_hold = Some(Large.seats());
    node.run_until(1999);
    let asked = [WantKind::Rest, WantKind::Follow].into_iter().flat_map(|kind| node.asked(kind));
    assert_eq!(BTreeSet::from_iter(asked), [0, 1].into());
}

#[test]
fn no_region_holds_all_the_first_spares() {
    let place = Node::new(Large, FOLLOWER).scene().place.clone();
    let spares = place.gatherers(3, 0).filter(|node| !Large.merges(node.0));
    assert_eq!(BTreeSet::from_iter(spares.take(8).map(|node| place.region_of(node))).len(), 2);
}

#[test]
fn a_small_side_that_is_split_again_finds_out_at_once_that_its_mergers_are_gone() {
    let (mergers, spare) = (0..16, 39);
    let mut node = Node::without(Large, FOLLOWER, (mergers.end..128).filter(|it| *it != spare));
    node.lost.extend(mergers);
    (0..4).for_each(|merger| node.probe(merger));
    node.run_for(250);
    assert_eq!(node.supplier(), spare);
}

#[test]
fn after_the_last_call_a_merger_whose_total_does_not_fit_takes_the_place_of_a_spare() {
    let is_told = |millis| {
        let mut node = Node::new(Small, FOLLOWER);
        node.lost.extend(0..8);
        node.run_until(20);
        let merger = node.supplier();
        node.run_until(1400);
        assert!(Small.merges(merger) && !Small.merges(node.supplier()));
        node.hear(node.supplier(), [sum(64..256, Answer)]);
        node.run_until(millis);
        node.hear(merger, [sum(0..100, Answer)]);
        node.run_for(1);
        node.asked(WantKind::Follow) == [merger]
    };
    assert!(is_told(2100) && !is_told(1500));
}
