//! What a core says of itself: that it is ready, and that a peer holds its votes.

use sealcast_protocol::wire::Item;
use sealcast_protocol::{Output, PeerState, ReceiptKind, Strategy, Time};

use crate::world::{MS, Plan, World};

fn is_ready(world: &World, at: usize) -> bool {
    world.nodes[at].core.is_ready()
}

/// Steps on until the node is ready, and returns how many milliseconds into the `nth` slot that was.
fn ready_at(world: &mut World, at: usize, nth: u64, from: u64) -> u64 {
    let is_then = |millis: &u64| {
        world.run_until(world.at(nth, *millis));
        is_ready(world, at)
    };
    (from..8000).step_by(10).find(is_then).expect("it becomes ready")
}

#[test]
fn a_peer_that_holds_nothing_confirms_no_vote() {
    // With one peer, a node sends more digests than get a reply.
    for is_headless in [false, true] {
        let mut world = World::new(Plan { nodes: 2, ..Plan::default() });
        world.nodes[1].is_headless = is_headless;
        world.run_until(world.at(1, 500));
        world.vote(0);
        world.run_until(world.at(1, 3990));
        let is_shown = world.nodes[0].receipts.iter().any(|it| it.kind == ReceiptKind::Shown);
        assert_eq!((is_shown, world.count(1, world.slot(1)) > 0), (!is_headless, !is_headless));
    }
}

#[test]
fn at_a_slots_end_it_names_the_peers_that_answered_in_it_though_its_checker_is_busy() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(1, 3995));
    // A driver whose checker is busy asks for no check before it polls.
    let end = Time(world.clock(0).0 + 10 * MS);
    let core = &mut world.nodes[0].core;
    assert!(std::iter::from_fn(|| core.poll(end)).any(|output| matches!(output, Output::SlotOver(..))));
    assert!(core.peers(end).iter().any(|peer| peer.state == PeerState::Answering));
}

#[test]
fn a_node_that_restarts_before_anyone_has_voted_is_ready_at_once() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(1, 200));
    world.restart(0);
    assert!(ready_at(&mut world, 0, 1, 200) < 300);
}

#[test]
fn a_node_that_restarts_after_the_votes_is_ready_when_it_holds_them() {
    // Node 0 is a merger, and node 8 is none. Those that restart together hold nothing, and must not agree on that.
    for (nodes, millis) in [(0..1, 700), (8..9, 700), (0..1, 2000), (8..9, 2000), (0..7, 700), (2..9, 2000)] {
        let mut world = World::new(Plan::default());
        world.run_until(world.at(1, 200));
        (0..9).for_each(|at| world.vote(at));
        world.run_until(world.at(1, millis));
        nodes.clone().for_each(|at| world.restart(at));
        let ready = ready_at(&mut world, nodes.start, 1, millis);
        assert_eq!(world.count(nodes.start, world.slot(1)), 900, "{nodes:?}, at {ready} ms");
        assert!(
            ready < millis + 1900,
            "{nodes:?} restarted at {millis} ms, and the first was ready at {ready}"
        );
    }
}

#[test]
fn a_node_that_has_stood_still_is_not_ready_until_it_has_caught_up() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(0, 3000));
    assert!(is_ready(&world, 8));
    // What is sent to it meanwhile is lost.
    world.nodes[8].is_mute = true;
    world.run_until(world.at(1, 500));
    (0..8).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 3000));
    world.resume(8);
    assert!(!is_ready(&world, 8));
    ready_at(&mut world, 8, 1, 3000);
    assert_eq!(world.count(8, world.slot(1)), 800);
}

#[test]
fn a_node_that_no_peer_answers_for_three_slots_is_not_ready() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(0, 3000));
    (1..9).for_each(|at| world.nodes[at].is_mute = true);
    world.run_until(world.at(4, 0));
    assert!(!is_ready(&world, 0));
    (1..9).for_each(|at| world.resume(at));
    assert!(ready_at(&mut world, 0, 4, 0) <= 4100);
}

/// Node 3 restarts when three of four have voted. Returns in how many of 20 runs it is ready before it holds their votes.
fn false_starts(prepare: impl Fn(&mut World)) -> usize {
    let is_false = |seed: &u64| {
        let mut world = World::new(Plan { seed: *seed, nodes: 4, jitter: 3 * MS, ..Plan::default() });
        prepare(&mut world);
        world.run_until(world.at(1, 200));
        [0, 1, 3].into_iter().for_each(|at| world.vote(at));
        world.run_until(world.at(1, 2000));
        world.restart(3);
        let is_ready = |_: &u64| {
            world.run_until(world.now + MS);
            // A hostile node agrees with every digest.
            for (from, to, frame) in std::mem::take(&mut world.overheard) {
                let reply = |item: &Item| match item {
                    Item::Probe(number) => Some(Item::Ack(*number)),
                    Item::Digest(salt, _) => Some(Item::Digest(salt | 1 << 15, Vec::new())),
                    _ => None,
                };
                world.send(to, from, frame.slot, frame.items.iter().filter_map(reply).collect());
            }
            world.nodes[3].core.is_ready()
        };
        (2000..3990).find(is_ready).is_some() && world.count(3, world.slot(1)) < 675
    };
    (0..20).filter(is_false).count()
}

#[test]
fn a_peer_whose_chain_gives_it_no_heads_makes_no_node_ready() {
    assert_eq!(false_starts(|_| {}), 0);
    assert_eq!(false_starts(|world| world.nodes[2].is_headless = true), 0);
}

#[test]
fn one_hostile_peer_that_agrees_with_everything_makes_no_node_ready() {
    assert_eq!(false_starts(|world| (world.nodes[2].is_honest, world.nodes[2].is_mute) = (false, true)), 0);
}

#[test]
fn two_hostile_peers_that_agree_with_everything_make_no_node_ready() {
    restart_beside_two_liars(5 * MS, 2000);
}

#[test]
fn liars_make_no_node_ready_before_one_third_or_by_being_nearer_than_its_honest_peers() {
    for (delay, millis) in [(5, 700), (190, 900), (190, 2000), (60, 1400), (60, 2000), (5, 3000)] {
        restart_beside_two_liars(delay * MS, millis);
    }
}

/// Nodes 0 and 1 merge, nodes 2 and 3 are hostile and reply with no delay, and node 4 restarts.
fn restart_beside_two_liars(delay: u64, millis: u64) {
    for seed in 0..20 {
        let mut world = World::new(Plan { seed, nodes: 5, delay, jitter: 3 * MS, ..Plan::default() });
        (2..4).for_each(|at| (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true));
        world.run_until(world.at(1, 200));
        (0..2).for_each(|at| world.vote(at));
        world.run_until(world.at(1, millis));
        world.restart(4);
        agree_until_ready(&mut world, 4);
        let ours = world.count(4, world.slot(1));
        assert!(
            !is_ready(&world, 4) || ours == 360,
            "ready without the votes that its honest peers hold: {ours} of 360, with seed {seed}, from {millis} ms"
        );
    }
}

/// The hostile nodes answer each probe and agree with each digest, with no delay.
fn agree_until_ready(world: &mut World, at: usize) {
    while !is_ready(world, at) && world.now < world.at(1, 3990) {
        world.run_until(world.now + MS);
        for (from, to, frame) in std::mem::take(&mut world.overheard) {
            let reply = |item: &Item| match item {
                Item::Probe(number) => Some(Item::Ack(*number)),
                Item::Digest(salt, _) => Some(Item::Digest(salt | 1 << 15, Vec::new())),
                _ => None,
            };
            world.send(to, from, frame.slot, frame.items.iter().filter_map(reply).collect());
        }
    }
}

/// Node 28 alone is honest, and node 29 restarts.
#[test]
#[should_panic(expected = "ready without the votes that its honest peer holds")]
fn known_issue_10_a_node_that_asks_only_liars_is_not_ready() {
    for seed in 0..20 {
        let mut world = World::new(Plan { seed, nodes: 30, ..Plan::default() });
        (0..28).for_each(|at| (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true));
        world.run_until(world.at(1, 200));
        world.vote(28);
        world.run_until(world.at(1, 700));
        world.overheard.clear();
        world.restart(29);
        agree_until_ready(&mut world, 29);
        assert!(
            !is_ready(&world, 29) || world.count(29, world.slot(1)) == 30,
            "ready without the votes that its honest peer holds, with seed {seed}"
        );
    }
}
