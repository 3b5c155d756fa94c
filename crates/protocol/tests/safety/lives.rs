//! A node that restarts within a slot knows nothing of what it took before, and of what it sent only what its disk says.

use sealcast_protocol::wire::Item;
use sealcast_protocol::{Forward, Input, Message, Shape, Strategy};
use types::Seats;

use crate::world::{MS, Plan, World};

fn assert_each_forward_adds_a_vote(world: &World, node: usize) {
    let mut earlier: Vec<&Message> = Vec::new();
    for (_, forward) in world.forwards.iter().filter(|(at, _)| *at == node) {
        let of_duty =
            earlier.iter().filter(|it| (it.slot(), it.committee) == (forward.slot(), forward.committee));
        let forwarded = of_duty.fold(Seats::new(), |all, it| all.union(&it.seats));
        let adds = earlier.contains(&&**forward) || !forward.seats.is_subset(&forwarded);
        assert!(adds, "a forward adds no vote to those of an earlier life: {:?}", forward.seats);
        earlier.push(forward);
    }
    assert!(!earlier.is_empty());
}

fn restart_on_its_own_disk(world: &mut World, node: usize) {
    let (slot, own) = (world.slot(1), world.forwards.iter().filter(|(at, _)| *at == node));
    let forwards = own.filter(|(_, it)| it.slot() == slot).map(|(_, it)| Forward::from(&**it)).collect();
    world.restart(node);
    world.turn(node, Some(Input::Forwarded(slot, forwards)));
}

/// A merger restarts after its first cell, and one more vote of its row comes. Gives the network at the deadline, and that
/// merger. With one merger in a row, nobody else can speak for that row.
fn restarts_of_a_merger(restart: fn(&mut World, usize)) -> impl Iterator<Item = (World, usize)> {
    let cases = [1, 2].into_iter().flat_map(|it| [600, 1000, 1300].map(|millis| (it, millis)));
    cases.map(move |(mergers, millis)| {
        let shape = Shape { row_size: 4, mergers };
        let mut world = World::new(Plan { nodes: 12, shape, delay: 40 * MS, ..Plan::default() });
        let (slot, view) = (world.slot(1), world.view(world.slot(1)));
        let row = Vec::from_iter(view.topology().members(0).iter().map(|it| it.index()));
        let (merger, last) = (row[0], row[3]);
        let own = world.own_seats(last, &view, 0).remove(0);
        let (straggler, value) = (Seats::one(own.first().unwrap()), world.value(slot, 0));
        world.run_until(world.at(1, 100));
        (0..12).filter(|at| *at != last).for_each(|at| world.vote(at));
        world.submit(last, world.keys.original(&view, 0, &value, own.difference(&straggler)), true);
        world.run_until(world.at(1, millis));
        restart(&mut world, merger);
        if mergers > 1 {
            world.vote(merger);
        }
        world.submit(last, world.keys.original(&view, 0, &value, straggler), true);
        world.run_until(world.at(1, 2666));
        (world, merger)
    })
}

#[test]
fn a_restarted_mergers_row_is_delivered() {
    let cases = [World::restart, restart_on_its_own_disk].into_iter().flat_map(restarts_of_a_merger);
    for (case, (mut world, merger)) in cases.enumerate() {
        let view = world.view(world.slot(1));
        for at in (0..12).filter(|at| *at != merger) {
            assert_eq!(world.held(at, view.slot, 0), view.committees[0].all(), "node {at}, case {case}");
        }
    }
}

fn assert_no_merger_repeats_itself(restart: fn(&mut World, usize)) {
    for (mut world, merger) in restarts_of_a_merger(restart) {
        world.run_until(world.at(2, 0));
        assert_each_forward_adds_a_vote(&world, merger);
    }
}

#[test]
fn a_merger_that_restarts_on_its_own_disk_pushes_no_part_of_its_earlier_cell() {
    assert_no_merger_repeats_itself(restart_on_its_own_disk);
}

#[test]
#[should_panic(expected = "a forward adds no vote to those of an earlier life")]
fn known_issue_624_a_merger_that_restarts_on_an_empty_disk_pushes_no_part_of_its_earlier_cell() {
    assert_no_merger_repeats_itself(World::restart);
}

/// Its column is offered what it may not push. Nobody else has those votes.
#[test]
fn votes_are_delivered_whose_cell_a_restarted_merger_had_written_down_and_never_sent() {
    for (seed, millis) in (0..4).flat_map(|seed| [600, 1000, 1300].map(|millis| (seed, millis))) {
        let shape = Shape { row_size: 4, mergers: 1 };
        let mut world = World::new(Plan { seed, nodes: 12, shape, delay: 40 * MS, ..Plan::default() });
        let (slot, view) = (world.slot(1), world.view(world.slot(1)));
        let merger = view.topology().ranking(0, 0).next().unwrap().index();
        world.run_until(world.at(1, 100));
        (0..12).filter(|at| *at != merger).for_each(|at| world.vote(at));
        world.run_until(world.at(1, millis));
        world.restart(merger);
        let seats = view.committees[0].all();
        let lost = Forward { committee: 0, seats: seats.clone(), signature: [0; 96], is_merge: true };
        world.turn(merger, Some(Input::Forwarded(slot, vec![lost])));
        world.vote(merger);
        world.run_until(world.at(1, 2666));
        for at in (0..12).filter(|at| *at != merger) {
            assert_eq!(world.held(at, slot, 0), seats, "node {at}, seed {seed}, {millis} ms");
        }
    }
}

/// The node has lost its disk too, or it would count the batch again before it took the single.
#[test]
#[should_panic(expected = "a forward adds no vote to those of an earlier life")]
fn known_issue_624_a_single_is_not_pushed_after_an_earlier_life_pushed_its_batch() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(1, 100));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let own = world.own_seats(8, &view, 0).remove(0);
    world.vote(8);
    world.restart(8);
    world.submit(8, world.keys.original(&view, 0, &value, Seats::one(own.first().unwrap())), false);
    world.run_until(world.at(2, 0));
    assert_each_forward_adds_a_vote(&world, 8);
}

/// As where the other roster nodes are behind NAT. The builder's first two gatherers are then out of its reach.
#[test]
fn a_guests_vote_is_given_again_to_the_only_gatherer_that_took_it_and_has_restarted() {
    for (seed, millis) in (0..4).flat_map(|seed| [640, 800, 1000, 1200].map(|millis| (seed, millis))) {
        let plan = Plan { seed, nodes: 4, builders: 1, validators: 96, delay: 50 * MS, ..Plan::default() };
        let mut world = World::new(plan);
        world.part(&[4], &[1, 2, 3]);
        for nth in 1..3 {
            world.run_until(world.at(nth, 20));
            let (view, value) = (world.view(world.slot(nth)), world.value(world.slot(nth), 0));
            (1..4).for_each(|at| world.vote(at));
            for committee in 0..4 {
                for seats in world.own_seats(0, &view, committee) {
                    world.submit(4, world.keys.original(&view, committee, &value, seats), true);
                }
            }
        }
        world.run_until(world.at(2, millis));
        world.restart(0);
        world.run_until(world.at(2, 2666));
        assert_eq!([1, 2, 3].map(|at| world.count(at, world.slot(2))), [96; 3], "seed {seed}, {millis} ms");
    }
}

/// With twelve nodes, most are down. Sets that differ then raise no doubt, and only their sizes count.
#[test]
fn its_own_new_votes_do_not_make_a_node_ready_that_lacks_its_peers_fewer() {
    for (seed, nodes, node) in
        (0..16).flat_map(|seed| [(seed, 2, 0), (seed, 4, 0), (seed, 4, 3), (seed, 12, 0), (seed, 12, 3)])
    {
        let mut world = World::new(Plan { seed, nodes, validators: 200, committees: 1, ..Plan::default() });
        let (slot, view) = (world.slot(1), world.view(world.slot(1)));
        world.run_until(world.at(1, 100));
        (4..nodes as usize).for_each(|at| world.nodes[at].is_mute = true);
        world.vote(1);
        world.loses = Box::new(move |from, to, frame| {
            (to == node || (from == node && seed % 2 == 0))
                && frame.items.iter().any(|it| matches!(it, Item::Votes(..)))
        });
        world.run_until(world.at(1, 1400 + 60 * seed));
        world.restart(node);
        let others = view.committees[0].all().difference(&world.own_seats(1, &view, 0)[0]);
        world.submit(node, world.keys.original(&view, 0, &world.value(slot, 0), others), false);
        while world.now < world.at(1, 3950) {
            world.run_until(world.now + 20 * MS);
            let is_ready = world.nodes[node].core.is_ready();
            assert!(!is_ready, "node {node} of {nodes} is ready without its peer's votes, with seed {seed}");
        }
    }
}
