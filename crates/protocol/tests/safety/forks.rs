//! Rule 18: every node learns whose votes could not be checked, and no stranger can make it think so.

use std::cell::Cell;
use std::rc::Rc;

use sealcast_protocol::wire::{Item, Subject};
use sealcast_protocol::{Input, Shape};
use types::Seats;

use crate::world::{MS, Plan, World};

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
fn every_node_is_told_of_the_votes_on_a_small_fork() {
    for (seed, (fork, millis)) in (0..).zip([
        (&[0][..], 500),
        (&[0], 2990),
        (&[0, 1, 2, 3], 500),
        (&[0, 1, 2, 3, 4, 5, 6, 7], 1400),
        (&[20], 500),
        (&[NODES], 500),
    ]) {
        let mut world = network(seed, true, fork);
        let seats = run_a_slot(&mut world, fork[0], millis);
        for at in (0..ALL).filter(|at| !fork.contains(at)) {
            assert_eq!(unchecked(&world, at), seats, "node {at}, of the fork {fork:?} at {millis} ms");
            assert_eq!(world.nodes[at].behind_in, [], "it knows whose votes it lacks");
        }
    }
}

#[test]
fn nothing_is_passed_on_of_votes_that_are_counted_or_that_a_stranger_has_made_up() {
    for fork in [Vec::from_iter(0..ALL), vec![NODES]] {
        let (mut world, words) = (network(1, false, &fork), Rc::new(Cell::new(0)));
        let sent = words.clone();
        world.loses = Box::new(move |_, _, frame| {
            let is_word =
                |item: &&Item| matches!(item, Item::Offer(Subject { value, .. }) if *value == [0; 32]);
            sent.set(sent.get() + frame.items.iter().filter(is_word).count());
            false
        });
        world.run_until(world.at(1, 400));
        let (slot, seats) = (world.slot(1), world.view(world.slot(1)).committees[0].all());
        for to in 0..NODES {
            let word = Item::Offer(Subject { committee: 0, value: [0; 32], seats: seats.clone() });
            world.send(world.peer(NODES + 1), to, slot, vec![word]);
        }
        run_a_slot(&mut world, NODES, 500);
        assert!(words.get() == 0 && world.nodes.iter().all(|node| node.unchecked.is_empty()));
    }
}

#[test]
fn builders_are_told_that_any_key_may_be_voting_on_a_node_that_cannot_be_heard() {
    let mut world = network(1, false, &[]);
    world.run_until(world.at(1, 0));
    (0..NODES).for_each(|at| world.turn(at, Some(Input::Estranged(world.slot(1)))));
    world.run_until(world.at(2, 0));
    let all = Vec::from_iter(world.view(world.slot(1)).committees.iter().map(|it| it.all()));
    assert!((NODES..ALL).all(|at| unchecked(&world, at) == all));
    assert!((0..NODES).all(|at| world.nodes[at].unchecked.is_empty()));
}

#[test]
fn every_node_is_told_in_the_same_slot_of_votes_of_which_one_node_has_proof() {
    // Mergers and others, before the deadline and a round trip after a stranger sends its proofs.
    for (at, millis) in (0..8).flat_map(|at| [(at, 0), (at, 3150)]) {
        let mut world = network(at as u64, false, &[]);
        world.run_until(world.at(1, millis.min(500)));
        let (slot, view) = (world.slot(1), world.view(world.slot(1)));
        let seats = |committee| world.own_seats(20, &view, committee).pop().unwrap_or_default();
        let seats = Vec::from_iter((0..world.plan.committees).map(seats));
        let prove = |world: &mut World| {
            for (committee, seats) in (0..).zip(&seats) {
                world.turn(at, Some(Input::VotedElsewhere(slot, committee, seats.clone())));
            }
        };
        (millis == 0).then(|| prove(&mut world));
        world.run_until(world.at(1, 500));
        (0..NODES).filter(|at| *at != 20).for_each(|at| world.vote(at));
        world.run_until(world.at(1, millis.max(500)));
        (millis > 0).then(|| prove(&mut world));
        world.run_until(world.at(2, 0));
        assert!(seats.iter().any(|it| !it.is_empty()));
        for told in 0..ALL {
            assert_eq!(unchecked(&world, told), seats, "node {told}, by node {at} at {millis} ms");
        }
    }
}

#[test]
fn every_node_counts_a_latecomers_vote_or_awaits_it_and_none_is_told_of_one_that_is_in_time() {
    for (at, millis) in (0..8).flat_map(|at| [500, 2900, 3300, 3550, 3650, 3800, 3990].map(|it| (at, it))) {
        let mut world = network(millis + at as u64, false, &[]);
        world.run_until(world.at(1, 0));
        let (slot, view) = (world.slot(1), world.view(world.slot(1)));
        let seats = |committee| world.own_seats(at, &view, committee).pop().unwrap_or_default();
        let seats = Vec::from_iter((0..world.plan.committees).map(seats));
        for (committee, seats) in (0..).zip(&seats) {
            world.turn(at, Some(Input::Latecomers(slot, committee, seats.clone())));
        }
        world.run_until(world.at(1, 500));
        (0..NODES).filter(|other| *other != at).for_each(|other| world.vote(other));
        world.run_until(world.at(1, millis));
        world.vote(at);
        world.run_until(world.at(1, 3999));
        assert_eq!(world.count(at, slot), 640);
        for told in (0..ALL).filter(|told| *told != at) {
            let node = &world.nodes[told];
            let awaited = (0..world.plan.committees).map(|it| node.awaited.get(&(slot, it)).cloned());
            let awaited = Vec::from_iter(awaited.map(Option::unwrap_or_default));
            let case = format!("node {told}, of node {at} at {millis} ms");
            match millis {
                ..3000 => assert!(node.awaited.is_empty(), "{case}"),
                _ => assert!(world.count(told, slot) == 640 || awaited == seats, "{case}"),
            }
            assert!(node.unchecked.is_empty(), "{case}");
        }
    }
}

#[test]
fn every_node_is_told_of_a_small_fork_though_a_merger_dies_or_restarts_after_its_total() {
    for (lost, is_back) in (0..NODES).filter(|at| at % 8 < 4).flat_map(|at| [(at, false), (at, true)]) {
        let mut world = network(lost as u64, false, &[20]);
        world.run_until(world.at(1, 500));
        (1..NODES).for_each(|at| world.vote(at));
        let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 1));
        let seats = |committee| world.own_seats(0, &view, committee).pop().unwrap_or_default();
        let seats = Vec::from_iter((0..world.plan.committees).map(seats));
        for (committee, seats) in (0..).zip(&seats).filter(|it| !it.1.is_empty()) {
            world.submit(20, world.keys.original(&view, committee, &value, seats.clone()), true);
        }
        world.run_until(world.at(1, 2700));
        if is_back {
            world.restart(lost);
        } else {
            world.part(&[lost], &Vec::from_iter((0..ALL).filter(|at| *at != lost)));
        }
        world.run_until(world.at(2, 0));
        for at in (0..ALL).filter(|at| ![20, lost].contains(at)) {
            assert_eq!(unchecked(&world, at), seats, "node {at}, without node {lost}, back: {is_back}");
            assert_eq!(world.nodes[at].behind_in, [], "node {at} can still deny the others");
        }
    }
}

/// One row, with round trips of 200 ms. A vote on a small fork enters at node 20, and so many of its mergers are cut off
/// after two thirds. Returns the seeds and nodes that end with neither word of it nor a doubt.
fn untold_without_mergers(lost: usize) -> Vec<(u64, usize)> {
    let mut untold = Vec::new();
    for seed in 0..20 {
        let plan =
            Plan { seed, nodes: NODES as u32, builders: 2, are_builders_named: false, ..Plan::default() };
        let shape = Shape { row_size: NODES as _, mergers: 2 };
        let mut world = World::new(Plan { shape, validators: 640, values: 2, delay: 100 * MS, ..plan });
        (0..ALL).filter(|at| *at != 20).for_each(|at| world.nodes[at].values = 1);
        world.run_until(world.at(1, 500));
        (1..NODES).for_each(|at| world.vote(at));
        let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 1));
        let own = |committee| (committee, world.own_seats(0, &view, committee).pop().unwrap_or_default());
        let (committee, seats) = (0..world.plan.committees).map(own).max_by_key(|it| it.1.len()).unwrap();
        world.submit(20, world.keys.original(&view, committee, &value, seats.clone()), true);
        world.run_until(world.at(1, 2700));
        let row = view.committees[usize::from(committee)].common_home(&seats).unwrap();
        let lost = Vec::from_iter(view.topology().mergers(row, committee).take(lost).map(|it| it.index()));
        let rest = Vec::from_iter((0..ALL).filter(|at| !lost.contains(at)));
        world.part(&lost, &rest);
        world.run_until(world.at(2, 10));
        let would_deny = |at: &usize| {
            let is_told = seats.is_subset(&unchecked(&world, *at)[usize::from(committee)]);
            *at != 20 && !is_told && !world.nodes[*at].behind_in.contains(&slot)
        };
        untold.extend(rest.into_iter().filter(would_deny).map(|at| (seed, at)));
    }
    untold
}

#[test]
fn no_node_denies_a_vote_on_a_small_fork_while_each_row_has_a_merger_left() {
    assert_eq!(untold_without_mergers(1), []);
}

#[test]
#[should_panic(expected = "nodes would deny the vote")]
fn known_issue_335_no_node_denies_a_vote_on_a_small_fork_though_a_row_loses_all_its_mergers() {
    assert_eq!(untold_without_mergers(2), [], "nodes would deny the vote");
}

#[test]
fn every_node_counts_or_awaits_the_votes_of_batches_that_overlap_and_are_not_split() {
    for (seed, millis) in (0..12).flat_map(|seed| [800, 2800].map(|millis| (seed, millis))) {
        let mut world = network(seed, false, &[]);
        world.nodes.iter_mut().for_each(|node| node.is_split_ignored = true);
        world.run_until(world.at(1, 500));
        (1..NODES).for_each(|at| world.vote(at));
        world.run_until(world.at(1, millis));
        let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 0));
        let own = |committee| (committee, world.own_seats(0, &view, committee).pop().unwrap_or_default());
        let (committee, seats) = (0..world.plan.committees).map(own).max_by_key(|it| it.1.len()).unwrap();
        let seats = Vec::from_iter(seats.iter());
        for (through, batch) in [(7 + seed as usize, &seats[..3]), (31, &seats[2..4])] {
            let batch = batch.iter().copied().collect();
            world.submit(through, world.keys.original(&view, committee, &value, batch), false);
        }
        world.run_until(world.at(1, 3999));
        let voted: Seats = seats[..4].iter().copied().collect();
        // The driver of a source knows of the other batch from the sum that it cannot count.
        for at in (0..ALL).filter(|at| ![7 + seed as usize, 31].contains(at)) {
            let awaited = world.nodes[at].awaited.get(&(slot, committee)).cloned().unwrap_or_default();
            let known = world.held(at, slot, committee).union(&awaited);
            assert!(voted.is_subset(&known) && awaited.is_subset(&voted), "node {at}, {seed}, {millis} ms");
            assert!(world.nodes[at].unchecked.is_empty(), "it leaves no doubt of later slots");
        }
    }
}
