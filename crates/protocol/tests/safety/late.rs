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

/// A vote is cast in time, and its client later posts it to a merger too. Returns how many nodes lack it before the
/// first late wave.
fn lacking_a_vote_that_is_also_posted_late(is_home: bool) -> usize {
    let mut world = World::new(Plan { slot: 2000 * MS, delay: 100 * MS, ..large(1) });
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let merger = |row, rank| view.topology().ranking(row, 0).nth(rank).unwrap().index();
    let (source, twin, second) = (merger(0, 5), merger(0, 1), merger(if is_home { 0 } else { 7 }, 0));
    let seats = world.own_seats(source, &view, 0).remove(0);
    world.nodes[twin].is_mute = true;
    world.run_until(world.at(1, 300));
    (0..NODES).filter(|at| *at != source).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 660));
    world.vote(source);
    world.run_until(world.at(1, 730));
    world.submit(second, world.keys.original(&view, 0, &value, seats.clone()), false);
    world.run_until(world.at(1, 1200));
    (0..NODES).filter(|at| *at != twin && !seats.is_subset(&world.held(*at, view.slot, 0))).count()
}

#[test]
fn a_late_copy_at_a_merger_does_not_hold_up_an_owed_vote() {
    assert_eq!([true, false].map(lacking_a_vote_that_is_also_posted_late), [0; 2]);
}
