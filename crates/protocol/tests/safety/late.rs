//! Votes that are cast after one-third slot are spread in spite of faults.

use sealcast_protocol::{Input, Shape};

use crate::world::{MS, Plan, World};

const NODES: usize = 96;

/// Twelve rows in three regions, with round trips of 120 ms.
fn large(seed: u64) -> Plan {
    let (nodes, shape) = (NODES as u32, Shape { row_size: 8, mergers: 2 });
    Plan { seed, nodes, regions: 3, shape, validators: 24 * nodes, delay: 60 * MS, ..Plan::default() }
}

/// How many of these nodes lack a vote that one of them holds, in each committee of the second slot.
fn misses(world: &World, nodes: &[usize]) -> usize {
    let in_committee = |committee| {
        let held = Vec::from_iter(nodes.iter().map(|at| world.held(*at, world.slot(1), committee)));
        held.iter().filter(|ours| held.iter().any(|it| !it.is_subset(ours))).count()
    };
    (0..world.plan.committees).map(in_committee).sum()
}

#[test]
fn beside_a_chain_the_votes_of_an_empty_slot_reach_the_aggregators() {
    let misses_with = |seed| {
        let mut world = World::new(Plan { loss: 0.01, ..large(seed) });
        (0..NODES).for_each(|at| world.turn(at, Some(Input::AggregatorsWait)));
        world.run_until(world.at(1, 1373));
        let (down, up): (Vec<_>, Vec<_>) = (0..NODES).partition(|at| (at + seed as usize) % 5 < 2);
        down.iter().for_each(|at| world.nodes[*at].is_mute = true);
        up.iter().for_each(|at| world.vote(*at));
        world.run_until(world.at(1, 2666));
        misses(&world, &up)
    };
    assert_eq!([0, 1, 2, 3].map(misses_with), [0; 4]);
}

#[test]
fn late_votes_outlive_a_split_that_begins_with_their_wave() {
    let misses_with = |seed| {
        let mut world = World::new(Plan { delay: 40 * MS, ..large(seed) });
        world.run_until(world.at(1, 500));
        (0..NODES).filter(|at| at % 47 != 5).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 2990));
        (0..NODES).filter(|at| at % 47 == 5).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 3030));
        let (one, other): (Vec<_>, Vec<_>) = (0..NODES).partition(|at| (at + seed as usize) % 5 < 2);
        world.part(&one, &other);
        world.run_until(world.at(1, 3999));
        misses(&world, &one) + misses(&world, &other)
    };
    assert_eq!([0, 1, 2, 3].map(misses_with), [0; 4]);
}
