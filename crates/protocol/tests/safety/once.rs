//! A vote that has reached one honest node needs its source no more.

use sealcast_protocol::wire::Delivery;
use sealcast_protocol::{Form, Message, Peer, Shape};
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

/// One vote of the source's batch is spread early as a single, so that the batch fits only at its home's mergers. It is
/// then given to another node, by a peer or else by a client. Returns how many nodes lack it at the deadline.
fn misses_of_a_batch_that_is_partly_counted(plan: &Plan, from: Option<Peer>, to: usize) -> usize {
    let mut world = World::new(plan.clone());
    world.run_until(world.at(1, 300));
    let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 0));
    let seats = world.own_seats(SOURCE, &view, 0).remove(0);
    world.submit(2, world.keys.original(&view, 0, &value, Seats::one(seats.first().unwrap())), false);
    (1..plan.nodes as usize).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 1330));
    let batch = world.keys.original(&view, 0, &value, seats.clone());
    world.nodes[to].is_split_ignored = true;
    match from {
        Some(peer) => world.send(peer, to, slot, vec![votes(&batch, Delivery::Urgent)]),
        None => drop(world.submit(to, batch, false)),
    }
    world.run_until(world.at(1, 2666));
    (0..world.nodes.len()).filter(|at| !seats.is_subset(&world.held(*at, slot, 0))).count()
}

fn assert_a_batch_that_is_partly_counted_arrives(from: Option<Peer>) {
    for plan in plans() {
        let misses = [1, 6, 8, plan.nodes as usize]
            .map(|to| misses_of_a_batch_that_is_partly_counted(&plan, from, to));
        assert_eq!(misses, [0; 4], "the batch of {from:?} was not cut free among {} nodes", plan.nodes);
    }
}

#[test]
fn a_batch_that_is_given_once_arrives_though_one_of_its_votes_is_counted() {
    for from in [Some(Peer::Node(NodeId(0))), Some(Peer::Guest(7)), None] {
        assert_a_batch_that_is_partly_counted_arrives(from);
    }
}

#[test]
#[should_panic(expected = "was not cut free")]
fn known_issue_61_a_strangers_batch_arrives_though_one_of_its_votes_is_counted() {
    assert_a_batch_that_is_partly_counted_arrives(Some(Peer::Guest(Peer::NAMED_GUESTS)));
}

/// All others vote, and the slot runs until this time. Returns the source's votes in one committee, as a merge.
fn lone_sum(world: &mut World, millis: u64) -> Message {
    world.run_until(world.at(1, 300));
    (1..world.plan.nodes as usize).for_each(|at| world.vote(at));
    world.run_until(world.at(1, millis));
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let seats = world.own_seats(SOURCE, &view, 0).remove(0);
    Message { form: Form::Merge, ..world.keys.original(&view, 0, &value, seats) }
}

/// A row's mergers send one follower a sum that nobody else has, and are gone. Returns how many nodes lack it when it is due.
fn misses_of_a_lone_sum(plan: &Plan, millis: u64) -> usize {
    let (mut world, follower) = (World::new(plan.clone()), plan.nodes as usize - 1);
    let (sum, slot, view) = (lone_sum(&mut world, millis), world.slot(1), world.view(world.slot(1)));
    let row = view.topology().row_of(NodeId(follower as u32)).unwrap();
    for merger in view.topology().mergers(row, 0) {
        world.send(Peer::Node(merger), follower, slot, vec![votes(&sum, Delivery::Answer)]);
        world.nodes[merger.index()].is_mute = true;
    }
    world.run_until(world.at(1, if millis <= 1333 { 2666 } else { 3999 }));
    let running = (0..world.nodes.len()).filter(|at| !world.nodes[*at].is_mute);
    running.filter(|at| !sum.seats.is_subset(&world.held(*at, slot, 0))).count()
}

/// Three rows that are too long for a pulse to find two dead nodes.
fn long_rows(delay: u64) -> Plan {
    let [.., large] = plans();
    Plan {
        nodes: 192,
        shape: Shape { row_size: 64, mergers: 2 },
        validators: 3840,
        delay: delay * MS,
        ..large
    }
}

#[test]
fn a_sum_that_only_one_follower_was_sent_arrives_everywhere() {
    for plan in plans().into_iter().chain([long_rows(40)]) {
        assert_eq!([1330, 2990].map(|it| misses_of_a_lone_sum(&plan, it)), [0; 2], "{} nodes", plan.nodes);
    }
}

#[test]
fn a_late_sum_that_only_one_follower_was_sent_crosses_a_wide_network() {
    assert_eq!(misses_of_a_lone_sum(&long_rows(60), 2990), 0, "the slot ended first");
}

/// No protocol can pass this and keep promise 1.
#[test]
#[should_panic(expected = "no merge comes from a builder")]
fn known_issue_723_a_late_sum_that_only_a_builder_was_sent_arrives_everywhere() {
    let [plan, ..] = plans();
    let (mut world, builder) = (World::new(plan.clone()), plan.nodes as usize);
    let sum = lone_sum(&mut world, 2800);
    for merger in world.view(sum.slot()).topology().mergers(0, 0) {
        world.send(Peer::Node(merger), builder, sum.slot(), vec![votes(&sum, Delivery::LateAnswer)]);
    }
    world.run_until(world.at(1, 3999));
    let holds = |at| sum.seats.is_subset(&world.held(at, sum.slot(), 0));
    assert!(holds(builder));
    assert!((0..builder).all(holds), "no merge comes from a builder");
}
