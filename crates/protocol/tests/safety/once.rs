//! A vote that has reached one honest node needs its source no more.

use sealcast_protocol::wire::Delivery;
use sealcast_protocol::{Peer, Shape};
use types::{NodeId, Seats};

use crate::world::{MS, Plan, World, votes};

/// The node whose validators' votes are given. Its own core never has them.
const SOURCE: usize = 0;

/// One vote, given once.
#[derive(Clone, Copy, Debug)]
struct Gift {
    from: Peer,
    to: usize,
    millis: u64,
    delivery: Delivery,
    is_single: bool,
}

/// One row, four rows in two regions, and a large network of twelve. Each has two builders.
fn plans() -> [Plan; 3] {
    [(9, 64, 1, 5), (32, 8, 2, 40), (72, 6, 3, 60)].map(|(nodes, row_size, regions, delay)| Plan {
        nodes,
        builders: 2,
        regions,
        shape: Shape { row_size, mergers: 2 },
        validators: 20 * nodes,
        committees: 3,
        delay: delay * MS,
        ..Plan::default()
    })
}

/// How many nodes lack a committee's gift when it is due.
fn misses(plan: &Plan, gift: Gift) -> usize {
    let mut world = World::new(plan.clone());
    world.run_until(world.at(1, 300));
    (1..plan.nodes as usize).for_each(|at| world.vote(at));
    world.run_until(world.at(1, gift.millis));
    let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 0));
    let mut given = Vec::new();
    for committee in 0..plan.committees {
        let own = world.own_seats(SOURCE, &view, committee).remove(0);
        let seats = if gift.is_single { Seats::one(own.first().unwrap()) } else { own };
        let original = world.keys.original(&view, committee, &value, seats.clone());
        world.send(gift.from, gift.to, slot, vec![votes(&original, gift.delivery)]);
        given.push((committee, seats));
    }
    world.run_until(world.at(1, if gift.millis <= 1333 { 2666 } else { 3999 }));
    let lacks = |at| {
        given.iter().filter(|(committee, seats)| !seats.is_subset(&world.held(at, slot, *committee))).count()
    };
    (1..world.nodes.len()).map(lacks).sum()
}

/// Gives it to a builder and to some nodes of each network: mergers of its home and of other rows, and followers.
fn assert_arrives(from: Peer, delivery: Delivery) {
    let mut missed = Vec::new();
    for (plan, millis) in plans().into_iter().flat_map(|plan| [300, 1330, 2990].map(|it| (plan.clone(), it)))
    {
        let builder = plan.nodes as usize;
        for to in [1, 6, 8, 11, 16].into_iter().filter(|it| *it < builder).chain([builder]) {
            let gift = Gift { from, to, millis, delivery, is_single: to % 2 == 0 };
            if misses(&Plan { seed: to as u64 % 3 + 1, ..plan.clone() }, gift) > 0 {
                missed.push((plan.nodes, to, millis));
            }
        }
    }
    assert_eq!(missed, []);
}

#[test]
fn a_vote_that_a_stranger_gives_once_arrives_everywhere() {
    assert_arrives(Peer::Guest(Peer::NAMED_GUESTS), Delivery::Urgent);
}

#[test]
fn a_vote_that_is_given_once_as_an_answer_arrives_everywhere() {
    assert_arrives(Peer::Node(NodeId(0)), Delivery::Answer);
}

#[test]
fn a_vote_that_is_given_once_as_a_wave_arrives_everywhere() {
    assert_arrives(Peer::Node(NodeId(0)), Delivery::Wave);
}
