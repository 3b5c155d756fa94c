//! What a guest does on the roster's behalf, and how much of the roster it calls.

use super::*;
use crate::column::bridge::{Detours, Ways};
use crate::column::watch::RollCall;

const GUEST: u32 = 100_000;

fn answer(node: u32, io: &mut Io<Sum>) {
    io.peers.acked(NodeId(node), stamp(io.now), io.now + TRIP);
}

#[test]
fn a_guest_offers_no_detour_to_a_node_that_it_reaches_only_through_another() {
    for is_direct in [true, false] {
        let ((scene, mut io), mut detours, mut ways) = (scene(GUEST), Detours::default(), Ways::default());
        detours.take(Peer::Guest(1), &[NodeId(3)], &mut ways, &scene, &mut io);
        sent(&mut io);
        if !is_direct {
            ways.expect(NodeId(3), Peer::Guest(2));
        }
        answer(3, &mut io);
        detours.tend(true, false, &mut ways, &[], &scene, &mut io);
        assert_eq!(sent(&mut io).contains(&(1, Item::Detour(Vec::new()))), is_direct);
    }
}

#[test]
fn when_a_one_way_cut_turns_round_the_other_side_gets_the_places_of_the_unheard() {
    let ((scene, mut io), mut detours, mut ways) = (scene(GUEST), Detours::default(), Ways::default());
    let mut is_offered = |node: u32, is_unheard: bool| {
        let named = Vec::from_iter([NodeId(40)].into_iter().chain(is_unheard.then_some(NodeId(node))));
        detours.take(peer(node), &named, &mut ways, &scene, &mut io);
        sent(&mut io);
        [node, 40].into_iter().for_each(|node| answer(node, &mut io));
        detours.tend(true, false, &mut ways, &[], &scene, &mut io);
        sent(&mut io).contains(&(node, Item::Detour(Vec::new())))
    };
    assert_eq!([1, 2, 3, 4].map(|node| is_offered(node, true)), [true, true, true, false]);
    assert!(is_offered(1, false));
    assert!(is_offered(4, true));
}

#[test]
fn nodes_that_have_died_give_up_their_places_at_a_guest() {
    let ((scene, mut io), mut detours, mut ways) = (scene(GUEST), Detours::default(), Ways::default());
    let mut is_offered = |node: u32, millis| {
        io.now = at(millis);
        while let Some(due) = io.peers.next_timeout().filter(|due| *due <= io.now) {
            io.peers.advance(due);
        }
        detours.take(peer(node), &[NodeId(40)], &mut ways, &scene, &mut io);
        sent(&mut io);
        [node, 40].into_iter().for_each(|node| answer(node, &mut io));
        detours.tend(true, false, &mut ways, &[], &scene, &mut io);
        let items = sent(&mut io);
        answer(node, &mut io);
        items.contains(&(node, Item::Detour(Vec::new())))
    };
    assert_eq!([1, 2, 3, 4].map(|node| is_offered(node, 100)), [true, true, true, false]);
    assert_eq!([1000, 2000].map(|millis| is_offered(4, millis)), [false, true]);
}

#[test]
fn a_guest_calls_all_of_a_huge_roster_only_if_few_answer() {
    const ROSTER: u32 = 8000;
    let called = |do_all_answer: bool| {
        let shape = Shape { row_size: 64, mergers: 2 };
        let topology = Arc::new(Topology::new(NodeId::all(ROSTER).map(|node| (node, None)), shape));
        let homes = Arc::new(Homes::new(topology.clone(), vec![None]));
        let view = SlotView::new(Slot(0), Time(0), Duration::from_secs(12), homes, [[ValidatorIndex(0)]]);
        let (mut io, mut roll_call, mut called) = (Io::new(1000.0, 1), RollCall::default(), 0);
        io.peers.begin_slot(ROSTER as usize, at(0));
        let place = Place::new(&topology, &Role::Member(NodeId(GUEST)), 0);
        let scene = Scene::new(view.into(), place.into(), &mut io);
        silence(0..100, &mut io);
        for millis in (2000..4000).step_by(2) {
            io.now = at(millis);
            roll_call.tend(|_| false, &scene, &mut io);
            while let Some((Peer::Node(node), ..)) = io.outbox.next(&mut io.limiter, io.now) {
                io.peers.probed(node, 0, io.now);
                called += 1;
                if do_all_answer {
                    answer(node.0, &mut io);
                }
            }
        }
        called
    };
    // Each that answers is also sent up to four hellos.
    assert!(5 * called(true) < 12_288 + ROSTER);
    assert!(called(false) >= ROSTER - 100);
}
