//! Rules 6 and 12: a node notes whose votes it could not check, and refers those who can to their holders.

use rand::seq::{IteratorRandom, SliceRandom};
use sealcast_protocol::wire::{Item, Subject};
use sealcast_protocol::{Input, Shape};
use types::{NodeId, Seats};

use crate::world::{MS, Plan, World};

const NODES: usize = 32;
const SEEDS: u64 = 4;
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
fn votes_for_a_head_that_few_know_reach_all_who_know_it() {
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

/// Twelve rows in three regions, with round trips of 120 ms. Four nodes and both builders know the second value. Each of
/// the `sources` among those six is given one other node's votes for it. Returns who lacks a committee's when they are due.
fn misses_on_a_small_fork(
    seed: u64,
    are_builders_named: bool,
    sources: &[usize],
    millis: u64,
) -> Vec<(usize, u16)> {
    let (nodes, shape) = (96, Shape { row_size: 8, mergers: 2 });
    let plan =
        Plan { seed, nodes, builders: 2, regions: 3, shape, values: 2, delay: 60 * MS, ..Plan::default() };
    let mut world = World::new(Plan { validators: 12 * nodes, are_builders_named, ..plan });
    let mut fork = (sources.len()..96).choose_multiple(&mut world.rng, 4);
    fork.extend([96, 97]);
    (0..96).filter(|at| !fork.contains(at)).for_each(|at| world.nodes[at].values = 1);
    world.run_until(world.at(1, 500));
    (sources.len()..96).for_each(|at| world.vote(at));
    world.run_until(world.at(1, millis));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 1));
    for ((owner, source), committee) in sources.iter().enumerate().flat_map(|it| (0..4).map(move |c| (it, c)))
    {
        for seats in world.own_seats(owner, &view, committee) {
            world.submit(fork[*source], world.keys.original(&view, committee, &value, seats), false);
        }
    }
    world.run_until(world.at(1, if millis <= 1333 { 2666 } else { 3999 }));
    let duties = fork.into_iter().flat_map(|at| (0..4).map(move |committee| (at, committee)));
    duties
        .filter(|(at, it)| world.held(*at, view.slot, *it) != view.committees[usize::from(*it)].all())
        .collect()
}

fn assert_a_small_fork_delivers(sources: &[usize], times: &[u64]) {
    let cases = times.iter().flat_map(|millis| (0..SEEDS).map(move |seed| (*millis, seed)));
    let misses =
        cases.map(|(millis, seed)| (millis, seed, misses_on_a_small_fork(seed, true, sources, millis)));
    assert_eq!(Vec::from_iter(misses.filter(|it| !it.2.is_empty())), []);
}

#[test]
fn one_nodes_votes_on_a_small_fork_arrive_in_time() {
    assert_a_small_fork_delivers(&[0], &[600, 1333, 3000]);
}

#[test]
fn several_nodes_votes_on_a_small_fork_arrive_in_time() {
    assert_a_small_fork_delivers(&[0, 1, 2, 3], &[600, 1333, 3000]);
}

#[test]
fn a_builders_votes_on_a_small_fork_arrive_in_time() {
    assert_a_small_fork_delivers(&[4], &[600, 1333, 3000]);
}

#[test]
fn a_strangers_votes_on_a_small_fork_arrive_in_time() {
    for (seed, millis) in (0..SEEDS).flat_map(|seed| [600, 1333].map(|it| (seed, it))) {
        assert_eq!(misses_on_a_small_fork(seed, false, &[4], millis), [], "seed {seed}, at {millis} ms");
    }
}

/// A stranger is given so many `singles` for a value that only one node knows. Returns how many that lacks at the deadline.
fn singles_missed_by(knower: usize, (seed, nodes, singles): (u64, u32, u32), millis: u64) -> usize {
    let (shape, stranger, validators) = (Shape { row_size: 8, mergers: 2 }, nodes as usize, singles * nodes);
    let plan = Plan { seed, nodes, builders: 1, shape, values: 2, committees: 1, ..Plan::default() };
    let mut world = World::new(Plan { validators, delay: 60 * MS, are_builders_named: false, ..plan });
    (0..stranger).filter(|at| *at != knower).for_each(|at| world.nodes[at].values = 1);
    world.run_until(world.at(1, millis));
    (1..stranger).for_each(|at| world.vote(at));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 1));
    for seat in world.own_seats(0, &view, 0)[0].iter() {
        world.submit(stranger, world.keys.original(&view, 0, &value, Seats::one(seat)), false);
    }
    world.run_until(world.at(1, 2666));
    validators as usize - world.count(knower, view.slot)
}

#[test]
fn a_stranger_gives_all_its_singles_to_the_node_that_it_has_found() {
    for (seed, knower, millis) in [(1, 29, 600), (2, 30, 1333), (3, 31, 1333)] {
        assert_eq!(singles_missed_by(knower, (seed, 96, 40), millis), 0, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the search ended first")]
fn known_issue_627_a_stranger_finds_the_one_node_of_many_that_knows_its_head() {
    for seed in 0..3 * SEEDS {
        assert_eq!(singles_missed_by(500, (seed, 640, 2), 600), 0, "the search ended first");
    }
}

/// Returns the most bytes that a node has sent, while a merger of committee 0 makes up so many referrals in each tick.
fn most_bytes_under_false_referrals(each_tick: u32) -> usize {
    let mut world = network(1, true, &Vec::from_iter(0..ALL));
    world.run_until(world.at(1, 500));
    (1..NODES).for_each(|at| world.vote(at));
    let (view, known) = (world.view(world.slot(1)), world.value(world.slot(1), 1).name());
    let hostile = view.topology().mergers(1, 0).next().unwrap().index();
    for tick in 0..170 {
        world.run_until(world.at(1, 520 + 20 * u64::from(tick)));
        let referral = |nth: u32| {
            let value = if nth.is_multiple_of(2) { known } else { [(nth % 16) as u8; 32] };
            let seats = view.committees[0].all().iter().skip(nth as usize % 99).step_by(2).collect();
            Item::Referral(Subject { committee: 0, value, seats }, NodeId(nth / 2 % 40))
        };
        let items = Vec::from_iter((tick * each_tick..).take(each_tick as usize).map(referral));
        for to in (0..ALL).filter(|to| *to != hostile) {
            world.send(world.peer(hostile), to, view.slot, items.clone());
        }
        if world.now == world.at(1, 2660) {
            assert!((0..ALL).all(|at| world.count(at, view.slot) == 620));
        }
    }
    world.nodes.iter().map(|node| node.bytes).max().unwrap()
}

#[test]
fn false_referrals_cost_no_vote_and_few_bytes() {
    let [calm, flooded] = [0, 20].map(most_bytes_under_false_referrals);
    // Each node is sent over 100 kB of them.
    assert!(flooded < calm + 25_000, "{flooded} bytes for {calm}");
}

/// A block comes at one-third slot to one node in `so_many`, whose validators vote for it, and to the others within
/// `millis`. Returns the misses of those that have it by half the slot.
fn misses_of_a_late_block(seed: u64, so_many: usize, millis: u64) -> usize {
    let (nodes, shape) = (96, Shape { row_size: 8, mergers: 2 });
    let plan =
        Plan { seed, nodes, regions: 3, shape, values: 2, delay: 60 * MS, loss: 0.003, ..Plan::default() };
    let mut world = World::new(Plan { validators: 24 * nodes, ..plan });
    let mut order = Vec::from_iter(0..96);
    order.shuffle(&mut world.rng);
    let (first, others) = order.split_at(96 / so_many);
    others.iter().for_each(|at| world.nodes[*at].values = 1);
    world.run_until(world.at(1, 1300));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 1));
    others.iter().for_each(|at| world.vote(*at));
    for (at, committee) in first.iter().flat_map(|at| (0..4).map(move |it| (*at, it))) {
        for seats in world.own_seats(at, &view, committee) {
            world.submit(at, world.keys.original(&view, committee, &value, seats), true);
        }
    }
    let mut informed = first.to_vec();
    for (nth, at) in (1..).zip(others) {
        let when = 1333 + millis * nth / others.len() as u64;
        if when <= 2000 {
            world.run_until(world.at(1, when));
            world.turn(*at, Some(Input::Value(value.clone())));
            informed.push(*at);
        }
    }
    world.run_until(world.at(1, 2666));
    let duties = informed.iter().flat_map(|at| (0..).zip(&view.committees).map(move |it| (*at, it)));
    duties.filter(|(at, (it, members))| world.held(*at, view.slot, *it) != members.all()).count()
}

#[test]
fn votes_for_a_block_that_spreads_slowly_reach_all_who_have_it() {
    for (so_many, millis) in [(2, 1_000_000), (4, 3000), (10, 1_000_000), (30, 3000)] {
        let misses = (0..SEEDS).map(|seed| misses_of_a_late_block(seed, so_many, millis));
        assert_eq!(misses.sum::<usize>(), 0, "one in {so_many}, {millis} ms");
    }
}
