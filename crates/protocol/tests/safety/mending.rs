//! A hostile node in a large network that mends a fault.

use sealcast_protocol::wire::{Delivery, Item};
use sealcast_protocol::{Form, Message, Point, Shape};
use types::Seats;

use crate::world::{Plan, World, votes};

#[test]
fn a_supplier_cannot_hide_a_batch_behind_votes_that_only_it_has() {
    // Node 27 follows node 3. The rest of their row is silent but for the twin, and so is every seventh node.
    let (hostile, follower) = (3, 27);
    let is_silent = |at: usize| ![15, follower, 35].contains(&at) && (at % 12 == 3 || at.is_multiple_of(7));
    for seed in 1..=4 {
        let shape = Shape { row_size: 8, mergers: 2 };
        let mut world = World::new(Plan { seed, nodes: 96, validators: 960, shape, ..Plan::default() });
        (0..96).for_each(|at| world.nodes[at].is_mute = is_silent(at));
        world.nodes[hostile].is_honest = false;
        let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
        let honest = || (0..96).filter(|at| !is_silent(*at));
        let owed = Seats::from_iter(
            honest().flat_map(|at| world.own_seats(at, &view, 0)).flat_map(|it| Vec::from_iter(it.iter())),
        );
        // With the votes that the silent have kept back, its total is fuller than any honest one.
        let hidden = (30..40).flat_map(|at| world.own_seats(at, &view, 0)).min_by_key(Seats::len).unwrap();
        let seats = view.committees[0].all().difference(&hidden);
        let signature = world.keys.vote(&view, 0, &value, &seats).to_bytes();
        let total = Message { committee: 0, value, seats, signature, form: Form::Merge };
        world.run_until(world.at(1, 0));
        world.overheard.clear();
        for millis in (0..=2665).step_by(5) {
            world.run_until(world.at(1, millis));
            for (from, to, frame) in std::mem::take(&mut world.overheard) {
                let reply = |item: &Item| match item {
                    Item::Probe(number) => Some(Item::Ack(*number)),
                    Item::Votes(it, ..) => Some(Item::Got(0, it.seats.first()?)),
                    _ => None,
                };
                world.send(to, from, frame.slot, frame.items.iter().filter_map(reply).collect());
            }
            if millis == 1300 {
                honest().for_each(|at| world.vote(at));
            } else if millis == 1400 {
                world.send(world.peer(hostile), follower, view.slot, vec![votes(&total, Delivery::Answer)]);
            }
        }
        let held = world.held(follower, view.slot, 0);
        assert!(total.seats.is_subset(&held), "the total was counted");
        assert!(owed.is_subset(&held), "at the deadline, with seed {seed}");
    }
}
