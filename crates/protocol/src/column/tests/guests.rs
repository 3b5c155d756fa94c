//! What a guest does on the roster's behalf.

use super::*;
use crate::column::bridging::detours::Detours;

const GUEST: u32 = 100_000;

fn answer(node: u32, io: &mut Io<Sum>) {
    io.peers.acked(NodeId(node), stamp(io.now), io.now + TRIP);
}

#[test]
fn a_guest_offers_no_detour_to_a_node_that_it_reaches_only_through_another() {
    for is_direct in [true, false] {
        let ((scene, mut io), mut detours) = (scene(GUEST), Detours::default());
        detours.take(Peer::Guest(1), &[NodeId(3)], &scene, &mut io);
        sent(&mut io);
        if !is_direct {
            io.ways.expect(NodeId(3), Peer::Guest(2));
        }
        answer(3, &mut io);
        detours.tend(true, false, &[], &scene, &mut io);
        assert_eq!(sent(&mut io).contains(&(1, Item::Detour(Vec::new()))), is_direct);
    }
}

#[test]
fn nodes_that_have_died_give_up_their_places_at_a_guest() {
    let ((scene, mut io), mut detours) = (scene(GUEST), Detours::default());
    let mut is_offered = |node: u32, millis| {
        io.now = at(millis);
        while let Some(due) = io.peers.next_timeout().filter(|due| *due <= io.now) {
            io.peers.advance(due);
        }
        detours.take(peer(node), &[NodeId(40)], &scene, &mut io);
        sent(&mut io);
        [node, 40].into_iter().for_each(|node| answer(node, &mut io));
        detours.tend(true, false, &[], &scene, &mut io);
        let items = sent(&mut io);
        answer(node, &mut io);
        items.contains(&(node, Item::Detour(Vec::new())))
    };
    assert_eq!([1, 2, 3, 4].map(|node| is_offered(node, 100)), [true, true, true, false]);
    assert_eq!([1000, 2000].map(|millis| is_offered(4, millis)), [false, true]);
}
