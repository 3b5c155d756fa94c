//! Rule 11 among whole cores: splits that only a builder bridges, where every vote is a single.

use sealcast_protocol::Shape;
use types::Seats;

use crate::world::{MS, Plan, World};

const NODES: usize = 14;

/// Each node has four validators, and a round trip takes 120 ms.
fn plan(row_size: usize, committees: u16) -> Plan {
    let (nodes, shape) = (NODES as u32, Shape { row_size, mergers: 2 });
    Plan {
        nodes,
        builders: 1,
        are_builders_named: false,
        shape,
        validators: 4 * nodes,
        committees,
        delay: 60 * MS,
        jitter: 2 * MS,
        ..Plan::default()
    }
}

/// The nodes `beyond` reach the others only through the builder, and the `broken` links are down too. Returns in how many
/// slots a node lacks a vote at the deadline: of two for each of eight seeds.
fn misses(plan: Plan, beyond: &[usize], broken: &[(usize, usize)]) -> usize {
    let mut missed = 0;
    for seed in plan.seed..plan.seed + 8 {
        let mut world = World::new(Plan { seed, first_slot: 10 + seed, ..plan.clone() });
        world.run_until(world.at(1, 3800));
        world.part(beyond, &Vec::from_iter((0..NODES).filter(|at| !beyond.contains(at))));
        broken.iter().for_each(|(one, other)| world.part(&[*one], &[*other]));
        for nth in 2..4 {
            let (view, value) = (world.view(world.slot(nth)), world.value(world.slot(nth), 0));
            for at in 0..NODES {
                world.run_until(world.at(nth, 200 + 70 * at as u64));
                for committee in 0..plan.committees {
                    for seat in world.own_seats(at, &view, committee).iter().flat_map(Seats::iter) {
                        let single = world.keys.original(&view, committee, &value, Seats::one(seat));
                        world.submit(at, single, false);
                    }
                }
            }
            world.run_until(world.at(nth, 2666));
            missed +=
                usize::from((0..=NODES).any(|at| world.count(at, view.slot) < plan.validators as usize));
        }
    }
    missed
}

/// They ask again while the answers are on their way.
#[test]
fn two_nodes_behind_a_builder_get_every_single() {
    for beyond in [[5, 11], [4, 13], [3, 9]] {
        assert_eq!(misses(plan(4, 2), &beyond, &[]), 0, "{beyond:?}");
    }
}

/// A link has one answer less than a committee has seats.
#[test]
fn a_node_behind_a_builder_gets_a_committee_in_which_it_has_no_seat() {
    for beyond in [2, 7, 12] {
        assert_eq!(misses(plan(4, 4), &[beyond], &[]), 0, "{beyond}");
    }
}

/// A tiny committee's merger has pushed them.
#[test]
fn a_builder_carries_the_singles_for_which_a_merger_had_no_answers_left() {
    assert_eq!(misses(Plan { seed: 144, ..plan(4, 8) }, &[0, 3], &[]), 0);
}

#[test]
fn a_merger_of_the_only_row_gets_every_single_through_a_builder() {
    assert_eq!(misses(plan(64, 4), &[1], &[]), 0, "the other merger ran out of answers");
}

/// Two silent nodes of 14 are no trouble.
#[test]
fn votes_cross_a_builder_that_has_a_whole_column_behind_it() {
    assert_eq!(misses(plan(64, 2), &[0, 1], &[]), 0);
}

/// The broken link makes ten nodes go-betweens, and none of them reaches the two.
#[test]
fn go_betweens_of_another_cut_do_not_make_votes_cross_a_builder_late() {
    for (beyond, broken) in [([5, 11], (6, 9)), ([0, 7], (2, 4))] {
        assert_eq!(misses(Plan { delay: 100 * MS, ..plan(64, 2) }, &beyond, &[broken]), 0, "{beyond:?}");
    }
}

#[test]
fn detours_end_after_a_heal() {
    let mut world = World::new(plan(4, 2));
    let has_detours = |world: &World| world.nodes.iter().any(|node| !node.detours.is_empty());
    for nth in 0..8 {
        world.run_until(world.at(nth, 200));
        match nth {
            2 => world.part(&[0, 1, 2, 3], &Vec::from_iter(4..NODES)),
            4 => world.cut.clear(),
            _ => {}
        }
        (0..NODES).for_each(|at| world.vote(at));
        world.run_until(world.at(nth, 2666));
        assert!((4..7).contains(&nth) || has_detours(&world) == (2..4).contains(&nth), "in slot {nth}");
    }
}

/// The first builder offers to pass frames on, and loses them. With so many rows, none carries originals.
#[test]
fn a_builder_that_passes_nothing_on_does_not_keep_votes_from_one_that_does() {
    let mut world = World::new(Plan { builders: 2, shape: Shape { row_size: 1, mergers: 1 }, ..plan(1, 2) });
    world.nodes[NODES].passes_nothing_on = true;
    for nth in 0..5 {
        world.run_until(world.at(nth, 200));
        (0..NODES).for_each(|at| world.vote(at));
        world.run_until(world.at(nth, 2666));
        for at in (0..NODES).filter(|_| nth > 2) {
            assert_eq!(world.count(at, world.slot(nth)), 4 * NODES, "node {at} in slot {nth}");
        }
        if nth == 1 {
            world.part(&[0, 1, 2, 3], &Vec::from_iter(4..NODES));
        }
    }
}
