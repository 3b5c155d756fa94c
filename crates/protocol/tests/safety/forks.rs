//! Rule 6: a node notes whose votes it could not check, and no stranger can make it think so.

use sealcast_protocol::Shape;
use sealcast_protocol::wire::{Item, Subject};
use types::Seats;

use crate::world::{Plan, World};

const NODES: usize = 32;
const ALL: usize = NODES + 2;

/// Four rows and two builders. Only those on the `fork` know the second value.
fn network(seed: u64, are_builders_named: bool, fork: &[usize]) -> World {
    let (nodes, shape) = (NODES as u32, Shape { row_size: 8, mergers: 2 });
    let plan = Plan { seed, nodes, builders: 2, are_builders_named, shape, values: 2, ..Plan::default() };
    let mut world = World::new(Plan { validators: 640, ..plan });
    (0..ALL).filter(|at| !fork.contains(at)).for_each(|at| world.nodes[at].values = 1);
    world
}

/// The validators of node 0 vote for the second value through this node, and all others for the first. Returns their seats.
fn run_a_slot(world: &mut World, through: usize, millis: u64) -> Vec<Seats> {
    world.run_until(world.at(1, 500));
    (1..NODES).for_each(|at| world.vote(at));
    world.run_until(world.at(1, millis));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 1));
    let vote = |committee| {
        let seats = world.own_seats(0, &view, committee).pop().unwrap_or_default();
        if !seats.is_empty() {
            world.submit(through, world.keys.original(&view, committee, &value, seats.clone()), true);
        }
        seats
    };
    let seats = (0..view.committees.len() as u16).map(vote).collect();
    world.run_until(world.at(2, 0));
    seats
}

fn unchecked(world: &World, at: usize) -> Vec<Seats> {
    let of = |committee| world.nodes[at].unchecked.get(&(world.slot(1), committee)).cloned();
    (0..world.plan.committees).map(|committee| of(committee).unwrap_or_default()).collect()
}

#[test]
fn the_mergers_note_the_votes_on_a_small_fork() {
    for (seed, (through, millis)) in (0..).zip([(0, 500), (0, 2990), (20, 500), (NODES, 500)]) {
        let mut world = network(seed, true, &[through]);
        let seats = run_a_slot(&mut world, through, millis);
        let view = world.view(world.slot(1));
        for (committee, seats) in (0..).zip(&seats).filter(|(_, seats)| !seats.is_empty()) {
            let row = view.committees[usize::from(committee)].common_home(seats).unwrap();
            for at in view.topology().mergers(row, committee).map(|it| it.index()).filter(|at| *at != through)
            {
                assert_eq!(&unchecked(&world, at)[usize::from(committee)], seats, "node {at}, seed {seed}");
            }
        }
    }
}

#[test]
fn nothing_is_noted_of_votes_that_are_counted_or_that_a_stranger_has_made_up() {
    for fork in [Vec::from_iter(0..ALL), vec![NODES]] {
        let mut world = network(1, false, &fork);
        world.run_until(world.at(1, 400));
        let (slot, seats) = (world.slot(1), world.view(world.slot(1)).committees[0].all());
        for to in 0..NODES {
            let offer = Item::Offer(Subject { committee: 0, value: [9; 32], seats: seats.clone() });
            world.send(world.peer(NODES + 1), to, slot, vec![offer]);
        }
        run_a_slot(&mut world, NODES, 500);
        assert!(world.nodes.iter().all(|node| node.unchecked.is_empty()));
    }
}

#[test]
#[should_panic(expected = "lacks votes for a head that it knows")]
fn known_issue_627_votes_for_a_head_that_few_know_reach_all_who_know_it() {
    for seed in 0..4 {
        let fork = [20, 21, 30, NODES, NODES + 1];
        let mut world = network(seed, true, &fork);
        let seats = run_a_slot(&mut world, fork[0], 500);
        for (at, (committee, seats)) in
            fork.into_iter().flat_map(|at| (0..).zip(&seats).map(move |it| (at, it)))
        {
            let held = world.held(at, world.slot(1), committee);
            assert!(
                seats.is_subset(&held),
                "node {at} lacks votes for a head that it knows, with seed {seed}"
            );
        }
    }
}
