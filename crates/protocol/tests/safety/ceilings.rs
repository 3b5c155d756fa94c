//! A node's ceiling keeps out no vote that it must count, and it acknowledges nothing that its ceiling will keep out.

use sealcast_protocol::wire::{Delivery, Item, Want, WantKind};
use sealcast_protocol::{Message, Peer};
use types::{NodeId, Seat, Seats};

use crate::world::{Plan, World, votes};

/// Valid singles of these seats of committee 0, in this slot of the run.
fn singles(world: &mut World, nth: u64, seats: impl Iterator<Item = u16>) -> Vec<Message> {
    let (view, value) = (world.view(world.slot(nth)), world.value(world.slot(nth), 0));
    seats.map(|seat| world.keys.original(&view, 0, &value, Seats::one(Seat(seat)))).collect()
}

/// Node 8 sends node 7 so many of committee 0's 16,000 votes, which nodes 0 and 1 merge. Returns how many node 7 has
/// acknowledged, and how many it holds at the slot's end.
fn acknowledged_and_held(count: u16, are_mergers_dead: bool) -> (usize, usize) {
    let mut world = World::new(Plan { validators: 16_000, committees: 1, check: 10, ..Plan::default() });
    (world.nodes[8].is_honest, world.nodes[8].is_mute) = (false, true);
    if are_mergers_dead {
        world.part(&[7], &[0, 1]);
    }
    for (nth, frame) in (0..).zip(singles(&mut world, 1, 0..count).chunks(100)) {
        world.run_until(world.at(1, 400 + 4 * nth));
        let items = frame.iter().map(|it| votes(it, Delivery::Urgent)).collect();
        world.send(Peer::Node(NodeId(8)), 7, world.slot(1), items);
    }
    world.run_until(world.at(1, 3990));
    let replies = world.overheard.iter().filter(|(from, ..)| *from == 7).flat_map(|it| &it.2.items);
    (replies.filter(|it| matches!(it, Item::Got(..))).count(), world.count(7, world.slot(1)))
}

#[test]
fn a_stand_in_counts_all_the_votes_of_lost_mergers() {
    assert_eq!(acknowledged_and_held(16_000, true), (16_000, 16_000));
}

#[test]
fn a_node_acknowledges_no_more_favours_than_it_will_do() {
    let (acknowledged, held) = acknowledged_and_held(8000, false);
    assert!(0 < acknowledged && acknowledged <= held && held < 8000, "{acknowledged} and {held}");
}

#[test]
fn a_clients_false_singles_keep_out_no_other_vote() {
    let mut world = World::new(Plan { committees: 1, check: 10, ..Plan::default() });
    world.run_until(world.at(1, 100));
    let [first, second] = singles(&mut world, 1, 0..2).try_into().unwrap();
    for seat in (0..900).cycle().take(12_000) {
        let signature = if seat == 0 { second.signature } else { first.signature };
        world.submit(7, Message { seats: Seats::one(Seat(seat)), signature, ..first.clone() }, false);
    }
    world.run_until(world.at(1, 1000));
    (0..9).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 2666));
    assert_eq!(world.count(7, world.slot(1)), 900);
}

#[test]
fn the_ceiling_grows_with_what_members_follow() {
    const MEMBERS: u32 = 800;
    let mut world =
        World::new(Plan { nodes: 1, validators: 6400, committees: 64, mbit_s: 1e4, ..Plan::default() });
    world.run_until(world.at(1, 20));
    let follow = |committee| {
        let wanted = (Seat(0)..Seat(100)).into();
        Item::Want(Want { committee, kind: WantKind::Follow, wanted, loose: Seats::new() })
    };
    for member in Peer::MEMBERS..Peer::MEMBERS + MEMBERS {
        world.send(Peer::Guest(member), 0, world.slot(1), (0..64).map(follow).collect());
    }
    world.run_until(world.at(1, 600));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    // So few are its own that they hardly raise the ceiling.
    for committee in 0..64 {
        world.submit(0, world.keys.original(&view, committee, &value, (Seat(0)..Seat(2)).into()), true);
    }
    world.run_until(world.at(1, 2666));
    let totals = world.overheard.iter().flat_map(|it| &it.2.items).filter(|it| matches!(it, Item::Votes(..)));
    assert_eq!(totals.count(), 64 * MEMBERS as usize);
}

#[test]
fn a_post_of_false_singles_does_not_hold_up_the_next_post() {
    let mut world = World::new(Plan { committees: 1, check: 50_000, ..Plan::default() });
    world.run_until(world.at(1, 100));
    let [first, second] = singles(&mut world, 1, 0..2).try_into().unwrap();
    for seat in (2..900).cycle().take(30_000) {
        world.submit(7, Message { seats: Seats::one(Seat(seat)), ..first.clone() }, false);
    }
    world.run_until(world.at(1, 120));
    world.submit(7, second, false);
    world.run_until(world.at(1, 1333));
    assert_eq!(world.count(7, world.slot(1)), 1);
}
