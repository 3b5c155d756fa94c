//! Repair at a follower, when a fault leaves it little time.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, Node, Size, request, sum};
use super::*;
use crate::column::policy::{SLACK, TICK};
use crate::wire::Delivery::Answer;

fn follower(size: Size) -> Node {
    Node::troubled(size, FOLLOWER, &[]).with_total()
}

#[test]
fn until_the_last_call_only_a_fuller_digest_makes_it_ask_another_merger() {
    let asks_by = |peers_hold, millis| {
        let mut node = follower(Large);
        node.peers_hold = Some(peers_hold);
        node.run_until(millis);
        !node.who_got(|item| matches!(item, Item::Want(_))).is_empty()
    };
    assert!(asks_by(Large.seats(), 1990) && !asks_by(Large.seats() - 100, 1990));
    assert!(asks_by(Large.seats() - 100, 2600), "after the last call, a set that nobody shares is doubted");
}

#[test]
fn no_sum_waits_for_another_mergers_turn() {
    let mut node = follower(Large);
    node.peers_hold = Some(Large.seats());
    assert_ne!(node.run_until_it_asks(WantKind::Rest), node.supplier());
    node.hear(node.supplier(), [sum(0..64, Answer)]);
    node.run_for(40);
    assert_eq!(node.counted(), seats(0..Large.seats()));
}

#[test]
fn a_step_that_had_to_probe_is_taken_as_soon_as_a_merger_answers() {
    let ((scene, mut io), mut duty) = (scene(23), Lone::new(false));
    (io.now, duty.tally.pool) = (at(1700), pool_of([0..100, 100..150]));
    duty.admit(answer_from(3, 0..150), SEATS.into(), io.now);
    silence(30..50, &mut io);
    duty.lacking.doubt.is_raised = true;
    assert!(round(&mut duty, false, &scene, &mut io).is_empty());
    io.peers.acked(NodeId(13), stamp(io.now), io.now + TRIP);
    duty.repair().resume(&scene, &mut io);
    assert!(matches!(asked(&mut duty, &scene, &mut io)[..], [(13, _)]));
}

#[test]
fn from_the_last_call_on_it_also_asks_a_peer_that_has_shown_more() {
    for size in [Large, Small] {
        let mut node = follower(size);
        node.peers_hold = Some(size.seats());
        let [before, after] = [1999, 2600].map(|millis| {
            node.run_until(millis);
            node.asked(WantKind::Rest).into_iter().any(|to| !size.merges(to))
        });
        assert!(!before && after, "{size:?}");
    }
}

#[test]
fn near_the_deadline_a_fuller_digest_brings_the_next_round_forward() {
    for size in [Large, Small] {
        let mut node = follower(size);
        node.peers_hold = Some(size.seats());
        node.run_until(1900);
        let [before, after] = [2300, 2666].map(|millis| {
            node.run_until(millis);
            node.rounds().windows(2).map(|pair| pair[1].since(pair[0])).min().unwrap()
        });
        assert!(before > SLACK + TICK && after == SLACK + TICK, "{size:?}: {before:?}, then {after:?}");
    }
}

#[test]
fn a_follower_that_is_asked_in_passing_leaves_cuts_to_the_column() {
    let column = Vec::from_iter((0..128).filter(|node| Large.merges(*node)));
    let asks_for_pieces = |lost: &[u32]| {
        let mut node = Node::troubled(Large, FOLLOWER, lost).with_total();
        node.run_until(2100);
        node.hear(39, [request(WantKind::Rest, seats(0..64).union(&seats(70..Large.seats())))]);
        node.run_for(100);
        !node.asked(WantKind::Only).is_empty()
    };
    assert!(asks_for_pieces(&column) && !asks_for_pieces(&[]));
}

#[test]
fn a_live_supplier_has_one_more_round_for_its_first_total() {
    let mut node = Node::troubled(Large, FOLLOWER, &[]);
    node.run_until(1333);
    let first_round = node.times().first_round.0 / 1000;
    let [first, later] = [first_round + 100, first_round + 250].map(|millis| {
        node.run_until(millis);
        !node.asked(WantKind::Follow).is_empty()
    });
    assert!(!first && later);
}

#[test]
fn when_a_fault_begins_a_near_supplier_is_left_only_if_it_is_lost() {
    for is_lost in [true, false] {
        let mut node = Node::without(Large, FOLLOWER, []);
        let supplier = node.supplier();
        node.lost.extend(Large.bystanders().chain(is_lost.then_some(supplier)));
        Large.bystanders().chain([0]).for_each(|other| node.probe(other));
        node.run_for(400);
        assert!(node.is_troubled());
        assert_eq!(node.supplier() != supplier, is_lost);
    }
}

#[test]
fn if_a_round_of_probes_finds_no_merger_all_near_ones_are_probed() {
    let ((mut scene, mut io), mut duty) = (scene(23), Lone::new(false));
    (io.now, duty.tally.pool) = (at(1700), pool_of([0..100, 100..150]));
    duty.admit(answer_from(3, 0..150), SEATS.into(), io.now);
    for node in (50..NODES).map(NodeId) {
        io.peers.probed(node, 0, at(0));
        io.peers.acked(node, stamp(at(0)), at(0) + TRIP);
    }
    silence(30..50, &mut io);
    scene.times.mend(true);
    duty.lacking.doubt.is_raised = true;
    let [first, second] = [(); 2].map(|()| {
        round(&mut duty, false, &scene, &mut io);
        scene.place.column(0).filter(|node| io.peers.is_probed(*node)).count()
    });
    assert_eq!((first, second), (3, 20));
}
