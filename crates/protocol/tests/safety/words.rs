//! What a core says of itself: that it is ready, and that a peer holds its votes.

use std::cell::RefCell;
use std::rc::Rc;

use rand::Rng;
use sealcast_protocol::wire::{Item, Subject};
use sealcast_protocol::{Output, PeerState, ReceiptKind, Shape, Strategy, Time};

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
fn a_node_that_is_not_sent_the_votes_which_its_peers_show_knows_that_it_is_behind() {
    for (nodes, is_starved) in [(1, false), (1, true), (9, false), (9, true)] {
        let mut world = World::new(Plan { nodes, builders: 1, are_builders_named: false, ..Plan::default() });
        let builder = nodes as usize;
        let sent = Rc::new(RefCell::new(Vec::new()));
        let caught = sent.clone();
        world.loses = Box::new(move |from, to, frame| {
            caught.borrow_mut().extend((from == builder).then(|| (to, frame.clone())));
            from == builder
        });
        for millis in (0..=8000).step_by(5) {
            world.run_until(world.at(0, millis));
            (0..builder).filter(|_| millis == 4500).for_each(|at| world.vote(at));
            // Its requests for one committee are turned away, as they are once strangers have used up their fund.
            for (to, mut frame) in sent.take() {
                frame.items.retain(|it| !(is_starved && matches!(it, Item::Want(it) if it.committee == 2)));
                world.send(world.peer(builder), to, frame.slot, frame.items);
            }
        }
        assert_eq!(world.count(builder, world.slot(1)) < 900, is_starved);
        for at in 0..=builder {
            assert_eq!(!world.nodes[at].behind_in.is_empty(), is_starved && at == builder, "{at} of {nodes}");
        }
    }
}

/// Node 2 is sent no votes, and node 0's are the only ones. `doubt` puts as many others in doubt at node 2.
fn knows_that_it_is_behind(doubt: impl Fn(&mut World, u16, types::Seats)) -> bool {
    let mut world = World::new(Plan { nodes: 4, ..Plan::default() });
    world.loses =
        Box::new(|_, to, frame| to == 2 && frame.items.iter().any(|it| matches!(it, Item::Votes(..))));
    world.run_until(world.at(1, 500));
    world.vote(0);
    let view = world.view(world.slot(1));
    for (committee, members) in (0..).zip(&view.committees) {
        let voters = world.own_seats(0, &view, committee);
        let idle = voters.iter().fold(members.all().clone(), |idle, it| idle.difference(it));
        doubt(&mut world, committee, idle);
    }
    world.run_until(world.at(2, 10));
    assert!(world.count(2, world.slot(1)) < world.count(0, world.slot(1)));
    world.nodes[2].behind_in.contains(&world.slot(1))
}

fn offer(value: [u8; 32]) -> impl Fn(&mut World, u16, types::Seats) {
    move |world, committee, seats| {
        world.send(world.peer(1), 2, world.slot(1), vec![Item::Offer(Subject { committee, value, seats })]);
    }
}

#[test]
fn votes_for_a_head_that_no_peer_has_counted_hide_no_missing_vote() {
    assert!(knows_that_it_is_behind(offer([9; 32])), "they hid a missing vote");
}

/// Node 3 casts its own votes at 0.92. Those of node 0 are fewer, and may be kept from it.
#[test]
fn a_nodes_own_late_votes_hide_no_missing_vote() {
    for (seed, is_starved) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(Plan { seed, nodes: 4, ..Plan::default() });
        world.run_until(world.at(1, 500));
        (1..3).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 2200));
        world.loses = Box::new(move |_, to, frame| {
            is_starved && to == 3 && frame.items.iter().any(|it| matches!(it, Item::Votes(..)))
        });
        let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 0));
        let seat = world.own_seats(0, &view, 0)[0].first().unwrap();
        world.submit(0, world.keys.original(&view, 0, &value, types::Seats::one(seat)), true);
        world.run_until(world.at(1, 3680));
        world.vote(3);
        world.run_until(world.at(2, 10));
        assert_eq!(world.nodes[3].behind_in.contains(&slot), is_starved, "seed {seed}");
        assert!((0..3).all(|at| world.nodes[at].behind_in.is_empty()), "seed {seed}");
    }
}

/// Node 3 is sent no frame that holds one vote of node 0. Returns whether it ends the slot with neither that vote nor a doubt.
fn denies_a_vote_that_was_kept_from_it(seed: u64) -> bool {
    let mut world = World::new(Plan { seed, nodes: 4, ..Plan::default() });
    let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 0));
    let vote = types::Seats::one(world.own_seats(0, &view, 0)[0].first().unwrap());
    let kept = vote.clone();
    let holds_it = move |item: &Item| matches!(item, Item::Votes(it, ..) if it.committee == 0 && kept.is_subset(&it.seats));
    world.loses = Box::new(move |_, to, frame| to == 3 && frame.items.iter().any(&holds_it));
    world.run_until(world.at(1, 500));
    [1, 3].into_iter().for_each(|at| world.vote(at));
    world.run_until(world.at(1, 2200));
    world.submit(0, world.keys.original(&view, 0, &value, vote.clone()), true);
    world.run_until(world.at(2, 10));
    assert!((0..3).all(|at| vote.is_subset(&world.held(at, slot, 0))), "its peers hold the vote");
    assert_eq!(world.count(3, slot), 450, "it has all others");
    let node = &world.nodes[3];
    !vote.is_subset(&world.held(3, slot, 0))
        && !node.behind_in.contains(&slot)
        && !node.unchecked.get(&(slot, 0)).is_some_and(|it| vote.is_subset(it))
}

#[test]
fn a_node_does_not_deny_the_last_vote_if_that_is_kept_from_it() {
    assert!(!(0..4).any(denies_a_vote_that_was_kept_from_it));
}

/// Nodes 0 to 2 confirm votes, and a builder brings those of node 3. The first so many nodes restart, and count again what
/// they had confirmed. Such a node serves the slot as final if it has become ready.
fn assert_a_resumed_slot_is_whole(restarted: usize) {
    for (seed, millis) in (0..4).flat_map(|seed| [1200, 2000, 2800].map(|millis| (seed, millis))) {
        let mut world = World::new(Plan { seed, nodes: 4, builders: 1, ..Plan::default() });
        let (slot, view, value) = (world.slot(1), world.view(world.slot(1)), world.value(world.slot(1), 0));
        let post = |world: &mut World, operator: usize| {
            for committee in 0..world.plan.committees {
                for seats in world.own_seats(operator, &view, committee) {
                    let through = if operator == 3 { 4 } else { operator };
                    world.submit(through, world.keys.original(&view, committee, &value, seats), false);
                }
            }
        };
        world.run_until(world.at(1, 400));
        (0..4).for_each(|operator| post(&mut world, operator));
        world.run_until(world.at(1, millis));
        assert!((0..4).all(|at| millis < 2000 || world.count(at, slot) == 900), "all had served them");
        let before = world.count(0, slot);
        (0..restarted).for_each(|at| world.restart(at));
        (0..restarted.min(3)).for_each(|operator| post(&mut world, operator));
        world.run_until(world.at(1, 3990));
        let is_final = is_ready(&world, 0);
        world.run_until(world.at(2, 10));
        let after = world.count(0, slot);
        assert!(
            !is_final || after >= before,
            "final with fewer votes than before: {after} of {before}, with seed {seed}, from {millis} ms"
        );
    }
}

#[test]
fn a_node_that_restarts_by_itself_ends_the_slot_with_all_that_it_had_served() {
    assert_a_resumed_slot_is_whole(1);
}

#[test]
fn a_builder_that_has_no_time_to_be_sent_a_short_slots_votes_knows_that_it_is_behind() {
    for millis in [200, 350, 500, 1000] {
        let mut world = World::new(Plan { nodes: 3, builders: 1, slot: millis * MS, ..Plan::default() });
        world.run_until(world.at(4, millis / 5));
        (0..3).for_each(|at| world.vote(at));
        world.run_until(world.at(5, 0));
        let is_behind = world.nodes[3].behind_in.contains(&world.slot(4));
        assert!(is_behind || world.count(3, world.slot(4)) == 900, "in a slot of {millis} ms");
        assert!(!is_behind || millis < 1000);
    }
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

fn agree_until_ready(world: &mut World, at: usize) {
    while !is_ready(world, at) && world.now < world.at(1, 3990) {
        agree_for_a_moment(world);
    }
}

/// The hostile nodes answer each probe and agree with each digest, with no delay.
fn agree_for_a_moment(world: &mut World) {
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

/// Node 28 alone is honest, and node 29 restarts. No merger has shown 28's votes, so its digests leave them out.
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

#[test]
fn a_node_asks_enough_peers_to_find_the_one_honest_among_thirty() {
    restart_beside_one_honest_peer(30);
}

/// No sample can rule this out.
#[test]
#[should_panic(expected = "ready without the votes that its honest peer holds")]
fn known_issue_10_a_node_finds_the_one_honest_peer_among_a_hundred() {
    restart_beside_one_honest_peer(100);
}

/// Once all hold the votes, the last node restarts, and all others but the one before it begin to lie.
fn restart_beside_one_honest_peer(nodes: usize) {
    let last = nodes - 1;
    for seed in 0..20 {
        let mut world = World::new(Plan { seed, nodes: nodes as u32, ..Plan::default() });
        world.run_until(world.at(1, 200));
        (0..nodes).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 900));
        assert_eq!(world.count(last - 1, world.slot(1)), 900);
        (0..last - 1).for_each(|at| (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true));
        world.restart(last);
        agree_until_ready(&mut world, last);
        assert!(
            !is_ready(&world, last) || world.count(last, world.slot(1)) == 900,
            "ready without the votes that its honest peer holds, with seed {seed}"
        );
    }
}

/// Nodes 0 and 1 are cut off from the others, of which one restarts and must become ready. Gives the moment at two thirds.
fn ready_in_a_split() -> World {
    let mut world = World::new(Plan::default());
    world.part(&[0, 1], &[2, 3, 4, 5, 6, 7, 8]);
    world.run_until(world.at(0, 1000));
    world.restart(8);
    world.run_until(world.at(1, 500));
    (0..9).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 2667));
    world
}

#[test]
fn a_node_is_ready_in_a_split_and_has_the_other_sides_votes_soon_after_it_heals() {
    let mut world = ready_in_a_split();
    assert!(is_ready(&world, 8) && world.count(8, world.slot(1)) == 700);
    world.cut.clear();
    world.run_until(world.at(1, 3990));
    assert_eq!(world.count(8, world.slot(1)), 900);
}

/// No node can pass this and the test above, since it has been sent the same in both.
#[test]
#[should_panic(expected = "ready without the votes of peers that it can now reach")]
fn known_issue_10_a_node_is_not_ready_in_the_moment_after_a_split_heals() {
    let mut world = ready_in_a_split();
    world.cut.clear();
    world.run_until(world.now + 4 * MS);
    assert!(
        !is_ready(&world, 8) || world.count(8, world.slot(1)) == 900,
        "ready without the votes of peers that it can now reach"
    );
}

/// A node calls a vote of its clients `unconfirmed` unless a peer has shown it. The control sends each vote once.
#[test]
fn singles_that_are_sent_to_two_nodes_are_shown_to_the_first() {
    for (copies, seed) in [1, 2].into_iter().flat_map(|copies| (0..12).map(move |seed| (copies, seed))) {
        let mut world = World::new(Plan {
            seed,
            nodes: 4,
            validators: 96,
            committees: 2,
            shape: Shape { row_size: 2, mergers: 1 },
            slot: 2000 * MS,
            delay: 30 * MS,
            ..Plan::default()
        });
        for nth in 1..19 {
            let slot = world.slot(nth);
            let (view, value) = (world.view(slot), world.value(slot, 0));
            let (mut singles, mut posts) = (Vec::new(), Vec::new());
            for (at, committee) in (0..4).flat_map(|at| [(at, 0), (at, 1)]) {
                for seats in world.own_seats(at, &view, committee) {
                    singles.extend(seats.iter().map(|seat| (at, committee, types::Seats::one(seat))));
                }
            }
            for (index, copy) in (0..singles.len()).flat_map(|it| (0..copies).map(move |copy| (it, copy))) {
                posts.push((200 + 140 * copy + world.rng.random_range(0..100), copy, index));
            }
            posts.sort_unstable();
            for (millis, copy, index) in posts {
                let (first, committee, seat) = &singles[index];
                world.run_until(world.at(nth, millis));
                let single = world.keys.original(&view, *committee, &value, seat.clone());
                world.submit((first + (copy * (1 + nth % 3)) as usize) % 4, single, false);
            }
            world.run_until(world.at(nth + 1, 10));
            assert_eq!([0, 1, 2, 3].map(|at| world.count(at, slot)), [96; 4]);
            singles.retain(|(first, committee, seat)| {
                !world.nodes[*first].receipts.iter().any(|it| {
                    (it.slot, it.committee, it.kind) == (slot, *committee, ReceiptKind::Shown)
                        && seat.is_subset(&it.seats)
                })
            });
            assert!(copies == 2 || singles.is_empty(), "the control fails: {singles:?}");
            assert!(singles.is_empty(), "all hold them, and no peer has shown them: {singles:?}");
        }
    }
}
