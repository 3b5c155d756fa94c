//! What a peer sends must not use up what owed votes need. Most tests run a control first, with no flood.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use sealcast_protocol::wire::{Delivery, Item, Mark};
use sealcast_protocol::{Form, Message, Peer, Point, Shape};
use types::{NodeId, Seat, Seats};

use crate::keys::Sig;
use crate::world::{Plan, World, votes};

const HOSTILE: usize = 8;
const FROM_HOSTILE: Peer = Peer::Node(NodeId(HOSTILE as u32));
/// Of the eight honest nodes of the usual plan.
const HONEST_VOTES: usize = 800;

/// The usual nine nodes. The last merges no committee, so that nobody depends on it, and is silent.
fn eight_and_a_hostile_one() -> World {
    let mut world = World::new(Plan::default());
    (world.nodes[HOSTILE].is_honest, world.nodes[HOSTILE].is_mute) = (false, true);
    world
}

/// How many votes each honest node holds at the deadline, if all vote 600 ms into the second slot.
fn counts_at_the_deadline(world: &mut World) -> Vec<usize> {
    world.run_until(world.at(1, 600));
    (0..HOSTILE).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 2666));
    (0..HOSTILE).map(|at| world.count(at, world.slot(1))).collect()
}

/// Singles of this duty whose signature is the identity point.
fn identities(world: &World, nth: u64, committee: u16, seats: impl Iterator<Item = u16>) -> Vec<Item> {
    let (value, signature) = (world.value(world.slot(nth), 0), Sig::identity().to_bytes());
    let single = |seat| Message {
        committee,
        value: value.clone(),
        seats: Seats::one(Seat(seat)),
        signature,
        form: Form::Single,
    };
    seats.map(|seat| votes(&single(seat), Delivery::Urgent)).collect()
}

/// This thread's, so that a busy machine adds little to it.
fn cpu_time(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let began = now();
    work();
    now() - began
}

#[test]
fn identity_signatures_from_one_roster_node_do_not_stop_a_node_from_checking() {
    // 8,400 singles for each node are 860 kB, which the transport takes from one peer in under half a second.
    for frames in [0, 42] {
        let mut world = eight_and_a_hostile_one();
        for frame in 0..frames {
            world.run_until(world.at(1, 10 * frame));
            for to in 0..HOSTILE {
                // Node `2c` and the next merge committee `c`.
                let items = identities(&world, 1, to as u16 / 2, 0..200);
                world.send(FROM_HOSTILE, to, world.slot(1), items);
            }
        }
        let counts = counts_at_the_deadline(&mut world);
        let bans: usize = world.nodes.iter().map(|node| node.bans.len()).sum();
        assert_eq!(counts, [HONEST_VOTES; 8], "after {frames} frames, and {bans} bans");
    }
}

#[test]
fn probes_from_a_few_roster_nodes_do_not_stop_the_totals() {
    // A socket is read every 4 ms, and each reading can draw an ack for each peer. That is 64 kB a second of its quota.
    for has_probes in [false, true] {
        let mut world = World::new(Plan { nodes: 100, validators: 1000, ..Plan::default() });
        let (honest, hostile) = (0..80, 80..100);
        hostile.clone().for_each(|at| (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true));
        for millis in (2500..6666).step_by(4) {
            world.run_until(world.at(0, millis));
            for (from, to) in hostile.clone().flat_map(|from| honest.clone().map(move |to| (from, to))) {
                if has_probes {
                    world.send(world.peer(from), to, world.slot_at(world.now), vec![Item::Probe(0)]);
                }
            }
            if millis == 4600 {
                honest.clone().for_each(|at| world.vote(at));
            }
            world.overheard.clear();
        }
        let counts = Vec::from_iter(honest.map(|at| world.count(at, world.slot(1))));
        assert_eq!(counts, [HONEST_VOTES; 80], "with probes: {has_probes}");
    }
}

#[test]
fn a_strangers_copies_of_one_single_cost_no_more_than_as_many_different_ones() {
    // 32 strangers may each have 128 messages waiting. They come to 420 kB, which is under half their share of a slot.
    let cost = |is_one_seat: bool| {
        let mut world =
            World::new(Plan { nodes: 3, validators: 6000, committees: 1, check: 50, ..Plan::default() });
        world.run_until(world.at(0, 100));
        for stranger in 0..32 {
            let seats = (0..128).map(|nth| if is_one_seat { 0 } else { 128 * stranger + nth });
            let items = identities(&world, 0, 0, seats);
            world.send(Peer::Guest(Peer::NAMED_GUESTS + u32::from(stranger)), 0, world.slot(0), items);
        }
        cpu_time(|| world.run_until(world.at(0, 1000)))
    };
    let (different, same) = (cost(false), cost(true));
    assert!(
        same < 10 * different.max(Duration::from_millis(10)),
        "the core's own time: {same:?} against {different:?}"
    );
}

#[test]
fn valid_singles_from_one_peer_do_not_stop_a_builder_from_counting_late_votes() {
    // A builder's ceiling is 8,192 checks. One operator of eight has 7,000 validators, and sends it their singles.
    for flood in [0, 7000] {
        let mut world =
            World::new(Plan { nodes: 8, builders: 1, validators: 56_000, committees: 1, ..Plan::default() });
        (world.nodes[7].is_honest, world.nodes[7].is_mute) = (false, true);
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        let theirs = Vec::from_iter(world.own_seats(7, &view, 0)[0].iter().take(flood));
        for (nth, seats) in (0..).zip(theirs.chunks(100)) {
            world.run_until(world.at(0, 10 * nth));
            let single = |seat: &Seat| {
                votes(&world.keys.original(&view, 0, &value, Seats::one(*seat)), Delivery::Urgent)
            };
            let items = seats.iter().map(single).collect();
            world.send(world.peer(7), 8, world.slot(0), items);
        }
        world.run_until(world.at(0, 1000));
        (0..6).for_each(|at| world.vote(at));
        world.run_until(world.at(0, 1500));
        world.vote(6);
        world.run_until(world.at(0, 3990));
        let late = world.own_seats(6, &view, 0).remove(0);
        assert!(late.is_subset(&world.held(8, world.slot(0), 0)), "after {flood} singles");
    }
}

#[test]
fn valid_singles_from_one_peer_do_not_stop_a_node_from_checking_a_guests_vote_in_a_slot_with_a_fault() {
    // Both mergers are dead. Node 7 sends node 37 some 7,000 singles, and then a guest sends it a batch.
    for flood in [0, 7000] {
        let mut world = World::new(Plan { nodes: 60, validators: 8000, committees: 1, ..Plan::default() });
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        [0, 1, 7].into_iter().for_each(|at| world.nodes[at].is_mute = true);
        world.nodes[7].is_honest = false;
        let theirs = Vec::from_iter(view.committees[0].all().iter().take(flood));
        for (nth, seats) in (0..).zip(theirs.chunks(100)) {
            world.run_until(world.at(0, 800 + 5 * nth));
            let single = |seat: &Seat| {
                votes(&world.keys.original(&view, 0, &value, Seats::one(*seat)), Delivery::Urgent)
            };
            let items = seats.iter().map(single).collect();
            world.send(world.peer(7), 37, view.slot, items);
        }
        world.run_until(world.at(0, 1300));
        let batch = world.keys.original(&view, 0, &value, world.own_seats(59, &view, 0).remove(0));
        world.send(Peer::Guest(0), 37, view.slot, vec![votes(&batch, Delivery::Urgent)]);
        world.run_until(world.at(0, 2666));
        assert!(batch.seats.is_subset(&world.held(37, view.slot, 0)), "after {flood} singles");
    }
}

#[test]
fn a_seconds_worth_of_acknowledgements_from_one_peer_takes_under_a_fifth_of_a_core() {
    // Node 8 carries 2,000 singles: its own, or any that a peer has given it. A peer may send 2 MiB a second.
    let mut world = World::new(Plan { validators: 18_000, committees: 1, ..Plan::default() });
    world.run_until(world.at(0, 100));
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    for seat in world.own_seats(8, &view, 0)[0].iter() {
        world.submit(8, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
    }
    world.run_until(world.at(0, 600));
    (0..(2 << 20) / 1232)
        .for_each(|_| world.send(world.peer(7), 8, world.slot(0), vec![Item::Got(0, Seat(0)); 399]));
    let took = cpu_time(|| world.run_until(world.now));
    assert!(took.as_secs_f64() < 0.2, "it took {took:?}");
}

#[test]
fn copies_of_a_valid_vote_that_would_cancel_the_total_cost_one_check() {
    let mut world = eight_and_a_hostile_one();
    world.run_until(world.at(0, 100));
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    let seats = Vec::from_iter(world.own_seats(HOSTILE, &view, 0)[0].iter().take(2));
    let [one, other] = [0, 1].map(|at| view.committees[0].validator(seats[at]).index());
    world.keys.0[other] = world.keys.0[one].wrapping_neg();
    for (nth, seat) in (0..).zip([seats[0]].into_iter().chain([seats[1]; 50])) {
        let single = world.keys.original(&view, 0, &value, Seats::one(seat));
        world.send(FROM_HOSTILE, 0, view.slot, vec![votes(&single, Delivery::Urgent)]);
        world.run_until(world.at(0, 120 + 20 * nth));
        // Anything that is submitted has all that waits checked with it.
        world.submit(0, Message { signature: [7; 96], ..single }, false);
    }
    let submitted = world.nodes[0].verdicts.len();
    assert!(world.nodes[0].checks <= submitted + 2, "{} checks", world.nodes[0].checks);
}

#[test]
fn a_seconds_worth_of_wide_batches_from_one_peer_takes_under_a_fifth_of_a_core() {
    // Node 0 holds 6,250 singles. A batch of half of them adds nothing, so it is never checked and convicts nobody.
    let mut world = World::new(Plan { validators: 6250, committees: 1, check: 100, ..Plan::default() });
    world.run_until(world.at(0, 100));
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    for seat in view.committees[0].all().iter() {
        let source = world.operator(view.committees[0].validator(seat));
        world.submit(source, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
    }
    world.run_until(world.at(0, 1700));
    let half = world.keys.original(&view, 0, &value, Seats::from(Seat(3125)..Seat(6250)));
    let batch = votes(&Message { signature: [7; 96], ..half }, Delivery::Urgent);
    (0..(2 << 20) / 1232).for_each(|_| world.send(world.peer(7), 0, view.slot, vec![batch.clone(); 4]));
    let took = cpu_time(|| world.run_until(world.now));
    assert!(took.as_secs_f64() < 0.2, "it took {took:?}");
}

#[test]
fn a_fifth_of_the_roster_cannot_make_a_node_stop_sending() {
    // A node's spending is remembered across the slot's end, but each peer's share is new there.
    const NODES: usize = 2000;
    let plan = Plan { nodes: NODES as u32, validators: NODES as u32, committees: 1, ..Plan::default() };
    let (mut world, victim) = (World::new(plan), NODES - 2);
    let view = world.view(world.slot(0));
    let row = |at: usize| view.topology().row_of(NodeId(at as u32));
    let mut hostile = Vec::from_iter((4..NODES).step_by(5));
    // Those of its own row have the largest shares, and keep them to the last.
    hostile.sort_by_key(|at| row(*at) == row(victim));
    let hostile = Vec::from_iter(hostile.into_iter().map(|at| world.peer(at)));
    let mut flood = |from: &[Peer], millis: std::ops::Range<u64>, item: &Item| {
        for millis in millis.step_by(2) {
            world.run_until(world.at(0, millis));
            from.iter().for_each(|it| world.send(*it, victim, world.slot_at(world.now), vec![item.clone()]));
            if millis == 4600 {
                (0..NODES).for_each(|at| world.vote(at));
            }
        }
    };
    let (probe, digest) = (Item::Probe(0), Item::Digest(1, vec![Mark::default()]));
    flood(&hostile[..24], 2800..3500, &probe);
    flood(&hostile[..140], 3500..3600, &probe);
    flood(&hostile[..140], 3600..3640, &digest);
    flood(&hostile, 3880..3990, &probe);
    flood(&hostile, 4002..4112, &probe);
    flood(&hostile[380..], 4112..6666, &probe);
    assert_eq!([victim, 20].map(|at| world.count(at, world.slot(1))), [NODES; 2]);
}

#[test]
fn probes_do_not_keep_a_large_sources_singles_from_the_twin_of_a_dead_merger() {
    // Node 5 is given the 3,000 singles of six operators. Node 0, their first merger, is dead. Its share of frames to the twin is
    // still used up by the slot before.
    for has_probes in [false, true] {
        let mut world = World::new(Plan { nodes: 30, validators: 15_000, committees: 1, ..Plan::default() });
        world.nodes[0].is_mute = true;
        for nth in 0..2 {
            let (view, value) = (world.view(world.slot(nth)), world.value(world.slot(nth), 0));
            for millis in (0..2666).step_by(4) {
                world.run_until(world.at(nth, millis));
                // One hostile node takes it to half of its ceiling, and five more to five eighths.
                let (hostile, times) = if millis < 900 { (24..25, 50) } else { (25..30, 8) };
                for from in hostile.flat_map(|at| vec![at; times]).filter(|_| has_probes && nth == 1) {
                    world.send(world.peer(from), 5, view.slot, vec![Item::Probe(0)]);
                }
                if millis == 1200 {
                    for seat in Vec::from_iter((5..11).flat_map(|at| world.own_seats(at, &view, 0)))
                        .iter()
                        .flat_map(Seats::iter)
                    {
                        world.submit(5, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
                    }
                    (1..5).chain(11..30).for_each(|at| world.vote(at));
                }
            }
        }
        assert_eq!(world.count(2, world.slot(1)), 14_500, "with probes: {has_probes}");
    }
}

/// A merger's checks in a slot of 1,950 singles: without a false batch over each row, and with one.
fn checks_under_a_false_batch() -> [usize; 2] {
    [false, true].map(|is_attacked| {
        let shape = Shape { row_size: 8, mergers: 2 };
        let mut world =
            World::new(Plan { nodes: 40, validators: 2000, committees: 1, shape, ..Plan::default() });
        (world.nodes[39].is_honest, world.nodes[39].is_mute) = (false, true);
        world.run_until(world.at(1, 600));
        let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
        for at in 0..39 {
            for seat in world.own_seats(at, &view, 0).iter().flat_map(Seats::iter) {
                world.submit(at, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
            }
        }
        world.run_until(world.at(1, 602));
        for to in (0..39).filter(|_| is_attacked) {
            let row = view.topology().row_of(NodeId(to)).unwrap();
            let mut junk = world.keys.original(&view, 0, &value, view.committees[0].subtree(row).into());
            junk.signature = world.keys.vote(&view, 0, &value, &Seats::one(Seat(0))).to_bytes();
            world.send(world.peer(39), to as usize, view.slot, vec![votes(&junk, Delivery::Urgent)]);
        }
        world.run_until(world.at(1, 2666));
        assert!((0..39).all(|at| world.count(at, view.slot) == 1950), "votes are lost");
        world.nodes[4].checks
    })
}

#[test]
fn a_false_batch_keeps_few_singles_out_of_a_cell() {
    let checks = checks_under_a_false_batch();
    assert!(checks[1] < 1950 / 2, "{checks:?} checks");
}

#[test]
fn a_false_batch_does_not_make_a_row_send_singles_in_place_of_its_cell() {
    let checks = checks_under_a_false_batch();
    assert!(checks[1] < 2 * checks[0], "a false batch has broken up the cells: {checks:?} checks");
}
