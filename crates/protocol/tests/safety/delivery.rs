//! Votes that once never arrived. Most tests run a control first, which shows that the same network is else whole.

use std::cell::RefCell;
use std::rc::Rc;

use sealcast_protocol::wire::{Delivery, Item};
use sealcast_protocol::{Form, Input, Message, Peer, Shape, Verdict};
use types::{NodeId, Seat, Seats, ValidatorIndex};

use crate::world::{MS, Plan, World, votes};

#[test]
fn an_original_is_carried_even_if_a_hostile_supplier_has_shown_it_first() {
    // A signer posts to two nodes, as it does by default. One is hostile, and is the other's supplier.
    for is_shown_first in [false, true] {
        let mut world = World::new(Plan {
            nodes: 24,
            committees: 1,
            shape: Shape { row_size: 4, mergers: 2 },
            ..Plan::default()
        });
        world.nodes[0].is_honest = false;
        world.run_until(world.at(0, 100));
        let asks = |item: &Item| matches!(item, Item::Want(_));
        let victim = world.overheard.iter().find(|(.., frame)| frame.items.iter().any(asks)).unwrap().0;
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        let batch = world.keys.original(&view, 0, &value, world.own_seats(victim, &view, 0).remove(0));
        (0..24).filter(|at| *at != victim).for_each(|at| world.vote(at));
        world.run_until(world.at(0, 1000));
        if is_shown_first {
            let sum = votes(&Message { form: Form::Merge, ..batch.clone() }, Delivery::Answer);
            world.send(Peer::Node(NodeId(0)), victim, world.slot(0), vec![sum]);
        }
        world.run_until(world.at(0, 1300));
        let ticket = world.submit(victim, batch.clone(), false);
        world.run_until(world.at(0, 3990));
        assert!(world.nodes[victim].verdicts.contains(&(ticket, Verdict::Counted)));
        let lacking = (1..24).filter(|at| !batch.seats.is_subset(&world.held(*at, world.slot(0), 0))).count();
        assert_eq!(
            lacking, 0,
            "honest nodes that lack it at the slot's end, if shown first: {is_shown_first}"
        );
    }
}

#[test]
fn singles_that_are_posted_to_a_spare_node_all_arrive() {
    // The spare is off the roster, as in the operator's guide. Its operator's own node is down.
    for (keys, are_builders_named) in [(100, true), (1000, true), (1000, false)] {
        let plan = Plan {
            nodes: 5,
            builders: 1,
            are_builders_named,
            validators: 5 * keys,
            committees: 1,
            check: 5 * MS,
            ..Plan::default()
        };
        let mut world = World::new(plan);
        world.nodes[4].is_mute = true;
        world.run_until(world.at(0, 400));
        (0..4).for_each(|at| world.vote(at));
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        for seat in world.own_seats(4, &view, 0)[0].iter() {
            world.submit(5, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
        }
        world.run_until(world.at(0, 3990));
        let counts = [0, 1, 2, 3, 5].map(|at| world.count(at, world.slot(0)));
        assert_eq!(counts, [5 * keys as usize; 5], "at the slot's end, if named: {are_builders_named}");
    }
}

#[test]
fn singles_of_a_stranger_that_overrun_its_share_are_sent_until_they_arrive() {
    assert_eq!(held_of_a_strangers_singles(4500), [4500; 3]);
}

#[test]
fn a_stranger_delivers_more_singles_than_its_share_holds() {
    let held = held_of_a_strangers_singles(10_000);
    assert!(held.iter().all(|it| *it > 3000), "{held:?}");
    assert_eq!(held, [10_000; 3], "the strangers' share is too small");
}

#[test]
#[should_panic(expected = "a far stranger's singles are late")]
fn known_issue_240_a_far_stranger_delivers_thousands_of_singles_cast_at_one_third_slot() {
    let held = |delay| held_of_singles_cast_at(1300, 4500, Plan { delay, ..Plan::default() });
    assert_eq!(held(2 * MS), [4500; 3], "from nearby");
    assert_eq!(held(150 * MS), [4500; 3], "a far stranger's singles are late");
}

fn held_of_a_strangers_singles(singles: u32) -> [usize; 3] {
    held_of_singles_cast_at(100, singles, Plan::default())
}

/// At each of three nodes, at two-thirds slot. The share is only a model here, and `net`'s tests show the real one.
fn held_of_singles_cast_at(cast_ms: u64, singles: u32, plan: Plan) -> [usize; 3] {
    // The strangers' pool, as the transport keeps it: bytes a second, and what the work for one vote counts as.
    const POOL: i64 = 128 << 10;
    const WORK: usize = 65;
    // What the stranger earns with each vote that is counted, and how much of that it may save.
    const EARNED: i64 = 512;
    const MOST_SAVED: i64 = 256 << 10;
    let plan = Plan { nodes: 3, builders: 1, are_builders_named: false, committees: 64, ..plan };
    let mut world = World::new(Plan { validators: singles, ..plan });
    let pools = Rc::new(RefCell::new([(POOL, 0); 3]));
    let left = pools.clone();
    world.loses = Box::new(move |from, to, frame| {
        let Some(left) = &mut (from == 3).then(|| left.borrow_mut()) else { return false };
        let votes = frame.items.iter().filter(|it| matches!(it, Item::Votes(..))).count();
        let ((pool, earned), cost) = (&mut left[to], (frame.encode().len().max(256) + WORK * votes) as i64);
        let payer = if cost <= *earned { earned } else { pool };
        let is_dropped = *payer <= 0;
        *payer -= if is_dropped { 0 } else { cost };
        is_dropped
    });
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    for millis in (10..2666).step_by(10) {
        world.run_until(world.at(0, millis));
        for ((pool, earned), node) in pools.borrow_mut().iter_mut().zip(&mut world.nodes) {
            *pool = POOL.min(*pool + POOL / 100);
            *earned = MOST_SAVED.min(*earned + EARNED * std::mem::take(&mut node.from_strangers) as i64);
        }
        for (committee, members) in (0..).zip(&view.committees).filter(|_| millis == cast_ms) {
            for seat in members.all().iter() {
                world.submit(3, world.keys.original(&view, committee, &value, Seats::one(seat)), true);
            }
        }
    }
    [0, 1, 2].map(|at| world.count(at, view.slot))
}

#[test]
fn a_late_vote_reaches_everyone_in_a_committee_of_two() {
    for validators in [30, 2] {
        let mut world = World::new(Plan { nodes: 30, validators, committees: 1, ..Plan::default() });
        let view = world.view(world.slot(0));
        let [first, second] = [0, validators - 1].map(|it| world.operator(ValidatorIndex(it)));
        world.run_until(world.at(0, 500));
        world.vote(first);
        world.run_until(world.at(0, 2000));
        world.vote(second);
        world.run_until(world.at(0, 3990));
        let lacking = (0..30).filter(|at| world.count(*at, view.slot) < 2).count();
        assert_eq!(lacking, 0, "nodes that lack it at the slot's end, in a committee of {validators}");
    }
}

#[test]
fn a_builder_gets_each_timely_vote_of_a_tiny_committee_whose_heads_differ() {
    for (nodes, validators) in [(1, 2), (1, 3), (2, 2), (2, 3), (5, 2)] {
        for are_builders_named in [false, true] {
            let plan = Plan { nodes, validators, builders: 1, committees: 1, values: 3, ..Plan::default() };
            let mut world = World::new(Plan { are_builders_named, ..plan });
            let view = world.view(world.slot(1));
            world.run_until(world.at(1, 400));
            for (seat, head) in view.committees[0].all().iter().zip(0..) {
                let vote = world.keys.original(&view, 0, &world.value(view.slot, head), Seats::one(seat));
                world.submit(0, vote, false);
            }
            world.run_until(world.at(1, 2666));
            let count = world.count(nodes as usize, view.slot);
            assert_eq!(count, validators as usize, "with {nodes} nodes; named: {are_builders_named}");
        }
    }
}

#[test]
fn as_many_builders_as_a_node_has_places_for_all_follow_64_committees_there() {
    for (nodes, builders, are_builders_named) in
        [(1, 6, false), (1, 32, false), (2, 32, false), (1, 32, true)]
    {
        let plan = Plan { nodes, builders, validators: 1024, committees: 64, ..Plan::default() };
        let mut world = World::new(Plan { are_builders_named, ..plan });
        world.run_until(world.at(1, 1000));
        (0..nodes as usize).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 2666));
        let short = (nodes..nodes + builders).filter(|at| world.count(*at as usize, world.slot(1)) < 1024);
        assert_eq!(short.count(), 0, "of {builders} builders at {nodes} nodes; named: {are_builders_named}");
    }
}

#[test]
fn strangers_get_the_totals_of_many_heads_no_faster_than_the_transport_lets_them_out() {
    for (builders, heads) in [(8, 5), (32, 2), (24, 3)] {
        let plan =
            Plan { nodes: 1, builders, validators: 1024, committees: 64, values: heads, ..Plan::default() };
        let mut world = World::new(Plan { are_builders_named: false, mbit_s: 25.0, ..plan });
        let view = world.view(world.slot(1));
        world.run_until(world.at(1, 600));
        for (committee, members) in (0..).zip(view.committees.iter()) {
            for (seat, head) in members.all().iter().zip((0..heads).cycle()) {
                let vote =
                    world.keys.original(&view, committee, &world.value(view.slot, head), Seats::one(seat));
                world.submit(0, vote, false);
            }
        }
        world.run_until(world.at(1, 1590));
        let before = world.nodes[0].bytes;
        world.run_until(world.at(1, 1850));
        // The pool holds 195 kB and each stranger's part 12 kB, and a quarter of a second adds to both.
        let (sent, share) = (world.nodes[0].bytes - before, 243_000 + 13_700 * builders as usize);
        assert!(sent < share, "{sent} bytes to {builders} builders");
        world.run_until(world.at(1, 2666));
        assert!((1..=builders as usize).all(|at| world.count(at, view.slot) == 1024), "{builders} builders");
    }
}

/// How many builders that one node has not named lack a timely vote at the deadline. Each committee has these heads, and
/// its other seats vote late, one by one.
fn short_strangers(builders: u32, heads: u64, timely: usize) -> usize {
    let plan =
        Plan { nodes: 1, builders, validators: 1024, committees: 64, values: heads, ..Plan::default() };
    let mut world = World::new(Plan { are_builders_named: false, mbit_s: 25.0, ..plan });
    let view = world.view(world.slot(1));
    for nth in 0..16_usize {
        for committee in 0..64 {
            let late =
                nth.checked_sub(timely).map(|late| 1400 + late as u64 * 96 + u64::from(committee) * 3 / 2);
            world.run_until(world.at(1, late.unwrap_or(600)));
            let (value, seat) = (world.value(view.slot, nth as u64 % heads), Seats::one(Seat(nth as u16)));
            world.submit(0, world.keys.original(&view, committee, &value, seat), false);
        }
    }
    world.run_until(world.at(1, 2666));
    let owed = Seats::from(Seat(0)..Seat(timely as u16));
    let is_short =
        |at: &usize| (0..64).any(|committee| !owed.is_subset(&world.held(*at, view.slot, committee)));
    (1..=builders as usize).filter(is_short).count()
}

#[test]
fn late_votes_in_the_first_committees_keep_no_stranger_from_the_owed_votes_of_the_last() {
    assert_eq!(short_strangers(12, 3, 5), 0);
}

#[test]
#[should_panic(expected = "the strangers' share ran out")]
fn known_issue_72_as_many_strangers_as_a_node_has_places_for_get_eight_heads() {
    assert_eq!(short_strangers(32, 8, 16), 0, "the strangers' share ran out");
}

#[test]
fn builders_that_were_go_betweens_a_slot_before_do_not_keep_out_the_one_that_still_is() {
    for bridge in 4..12 {
        let plan = Plan { nodes: 4, builders: 8, validators: 64, committees: 2, ..Plan::default() };
        let mut world = World::new(Plan { are_builders_named: false, ..plan });
        world.part(&[0, 2], &[1, 3]);
        world.run_until(world.at(2, 100));
        world.part(&Vec::from_iter((4..12).filter(|at| *at != bridge)), &[1, 3]);
        world.run_until(world.at(2, 600));
        (0..4).for_each(|at| world.vote(at));
        world.run_until(world.at(2, 2666));
        assert!((0..4).all(|at| world.count(at, world.slot(2)) == 64), "through builder {bridge}");
    }
}

#[test]
fn a_builder_has_the_votes_by_the_deadline_of_a_short_slot() {
    for (slot, delay) in [(1000, 75), (750, 1), (500, 1), (350, 1)] {
        let plan = Plan { nodes: 3, builders: 1, validators: 48, committees: 2, ..Plan::default() };
        let mut world = World::new(Plan { slot: slot * MS, delay: delay * MS, ..plan });
        world.run_until(world.at(3, slot / 10));
        (0..3).for_each(|at| world.vote(at));
        world.run_until(world.at(3, slot * 2 / 3));
        assert_eq!(world.count(3, world.slot(3)), 48, "in a slot of {slot} ms");
    }
}

#[test]
fn committees_with_no_vote_do_not_use_up_a_builders_repair_in_a_long_slot() {
    for (nodes, committees) in [(1, 8), (2, 8), (2, 64)] {
        let plan = Plan { nodes, builders: 1, validators: 1024, committees, ..Plan::default() };
        let mut world = World::new(Plan { slot: 12_000 * MS, are_builders_named: false, ..plan });
        let (view, value, builder) =
            (world.view(world.slot(1)), world.value(world.slot(1), 0), nodes as usize);
        for (seat, millis) in view.committees[0].all().iter().zip([1200, 8900]) {
            world.run_until(world.at(1, millis));
            // The totals of the second are lost.
            world.cut.extend((0..builder).map(|at| (at, builder)).filter(|_| millis > 4000));
            world.submit(0, world.keys.original(&view, 0, &value, Seats::one(seat)), false);
        }
        world.run_until(world.at(1, 9500));
        world.cut.clear();
        world.run_until(world.at(1, 11_990));
        assert_eq!(world.count(builder, view.slot), 2, "with {nodes} nodes and {committees} committees");
    }
}

#[test]
fn a_builder_gets_four_waves_of_votes_for_16_heads() {
    let plan = Plan { nodes: 4, builders: 1, validators: 128, committees: 1, values: 16, ..Plan::default() };
    let mut world = World::new(Plan { are_builders_named: false, ..plan });
    let view = world.view(world.slot(1));
    let seats = Vec::from_iter(view.committees[0].all().iter());
    for (seats, millis) in seats.chunks(32).zip([800, 1480, 2400, 2880]) {
        world.run_until(world.at(1, millis));
        for (seat, head) in seats.iter().zip((0..16).cycle()) {
            let vote = world.keys.original(&view, 0, &world.value(view.slot, head), Seats::one(*seat));
            world.submit(0, vote, false);
        }
    }
    world.run_until(world.at(1, 3990));
    assert_eq!(world.count(4, view.slot), 128);
}

#[test]
fn singles_that_hostile_mergers_show_to_their_source_alone_all_reach_the_witnesses() {
    // Nodes 0 and 6 merge for the row of node 12. They acknowledge its singles, and answer it with their sum.
    for keys in [32, 100] {
        let shape = Shape { row_size: 4, mergers: 2 };
        let mut world =
            World::new(Plan { nodes: 24, validators: 24 * keys, committees: 1, shape, ..Plan::default() });
        [0, 6]
            .into_iter()
            .for_each(|at| (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true));
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        let own = world.own_seats(12, &view, 0).remove(0);
        // It holds nothing unseen, so its signature is never looked at.
        let sum = Message {
            committee: 0,
            value: value.clone(),
            seats: own.clone(),
            signature: [7; 96],
            form: Form::Merge,
        };
        for millis in (0..3990).step_by(5) {
            world.run_until(world.at(0, millis));
            for (from, to, frame) in std::mem::take(&mut world.overheard) {
                let reply = |item: &Item| match item {
                    Item::Probe(number) => Some(Item::Ack(*number)),
                    Item::Votes(it, ..) => Some(Item::Got(0, it.seats.first()?)),
                    _ => None,
                };
                world.send(to, from, frame.slot, frame.items.iter().filter_map(reply).collect());
            }
            if millis == 500 {
                (0..24).filter(|at| at % 6 != 0).for_each(|at| world.vote(at));
                for seat in own.iter() {
                    world.submit(12, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
                }
            } else if millis == 1000 {
                let shown = || vec![votes(&sum, Delivery::Answer)];
                [0, 6].into_iter().for_each(|at| world.send(world.peer(at), 12, view.slot, shown()));
            }
        }
        let arrived = world.held(1, view.slot, 0).intersection(&own).len();
        assert_eq!(
            (arrived, world.nodes[12].bans.len()),
            (own.len(), 0),
            "at another row's merger, at the slot's end"
        );
    }
}

#[test]
fn a_vote_whose_last_holder_is_a_follower_reaches_everyone() {
    // Nodes 0 and 1 merge, and node 29 is the source. Only node 0's followers get the total before all three are lost.
    for restarts in [false, true] {
        let mut world = World::new(Plan { nodes: 30, validators: 300, committees: 1, ..Plan::default() });
        world.run_until(world.at(1, 200));
        (0..30).for_each(|at| world.vote(at));
        let slot = world.slot(1);
        (200..1300).find(|millis| {
            world.run_until(world.at(1, *millis));
            world.count(20, slot) == 300
        });
        for at in (0..30).filter(|at| *at != 20) {
            world.restart(at);
            world.nodes[at].is_mute = at == 29 || (at < 2 && !restarts);
        }
        world.run_until(world.at(1, 2666));
        let counts = Vec::from_iter((2..29).map(|at| world.count(at, slot)));
        assert_eq!(counts, [300; 27], "if the mergers restart: {restarts}");
    }
}

#[test]
fn a_vote_outlives_its_gatherers_and_then_its_source() {
    // Nodes 0 and 1 acknowledge it, and are lost. Its source is lost just after one-third slot.
    for restarts in [false, true] {
        let mut world = World::new(Plan { nodes: 30, validators: 300, committees: 1, ..Plan::default() });
        world.run_until(world.at(1, 200));
        world.vote(29);
        world.run_until(world.at(1, 250));
        for at in 0..2 {
            world.restart(at);
            world.nodes[at].is_mute = !restarts;
        }
        world.run_until(world.at(1, 1340));
        world.nodes[29].is_mute = true;
        world.run_until(world.at(1, 2666));
        let counts = Vec::from_iter((2..29).map(|at| world.count(at, world.slot(1))));
        assert_eq!(counts, [10; 27], "if the mergers restart: {restarts}");
    }
}

/// A node confirms a late vote once it has a peer's receipt. This one is killed at that moment, and stays down.
#[test]
fn late_votes_that_were_confirmed_outlive_a_kill_of_their_source() {
    let large =
        Plan { nodes: 48, validators: 4800, shape: Shape { row_size: 4, mergers: 2 }, ..Plan::default() };
    for (plan, longest) in [(Plan::default(), 50), (large, 1300)] {
        for (source, millis) in [0, 8].into_iter().flat_map(|at| [1400, 1800, 2700, 3000].map(|it| (at, it)))
        {
            let mut world = World::new(plan.clone());
            world.run_until(world.at(1, millis));
            let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
            let batch = world.keys.original(&view, 0, &value, world.own_seats(source, &view, 0).remove(0));
            world.submit(source, batch.clone(), false);
            let waited = (0..longest).find(|waited| {
                world.run_until(world.at(1, millis + waited));
                world.nodes[source].receipts.iter().any(|it| it.seats == batch.seats)
            });
            assert!(waited.is_some(), "no peer has what node {source} got at {millis} ms");
            world.nodes[source].is_mute = true;
            world.run_until(world.at(1, 3990));
            assert_eq!(world.held(7, view.slot, 0), batch.seats, "from node {source} at {millis} ms");
        }
    }
}

#[test]
fn many_singles_on_a_thin_uplink_get_past_two_hostile_mergers_in_time() {
    // Nodes 0 and 6 merge for the row of node 12. They acknowledge its singles, and pass on none.
    for keys in [100, 1000] {
        let shape = Shape { row_size: 4, mergers: 2 };
        let plan = Plan { nodes: 24, validators: 24 * keys, committees: 1, shape, ..Plan::default() };
        let mut world = World::new(Plan { mbit_s: 10.0, ..plan });
        for at in [0, 6] {
            (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true);
        }
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        let own = world.own_seats(12, &view, 0).remove(0);
        for millis in (0..=2665).step_by(5) {
            world.run_until(world.at(0, millis));
            for (from, to, frame) in std::mem::take(&mut world.overheard) {
                let reply = |item: &Item| match item {
                    Item::Probe(number) => Some(Item::Ack(*number)),
                    Item::Votes(it, ..) => Some(Item::Got(0, it.seats.first()?)),
                    _ => None,
                };
                world.send(to, from, frame.slot, frame.items.iter().filter_map(reply).collect());
            }
            if millis == 1300 {
                (0..24).filter(|at| at % 6 != 0).for_each(|at| world.vote(at));
                for seat in own.iter() {
                    world.submit(12, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
                }
            }
        }
        let lacks = |at: &usize| world.nodes[*at].is_honest && !own.is_subset(&world.held(*at, view.slot, 0));
        let lacking = (0..24).filter(lacks).count();
        assert!(lacking == 0, "{lacking} nodes lack some of {keys} singles at the deadline");
    }
}

#[test]
fn votes_of_tiny_committees_cross_a_bridge() {
    // Node 3 reaches only node 0.
    let delivered = |size: u32| {
        let mut world =
            World::new(Plan { nodes: 4, validators: 16 * size, committees: 16, ..Plan::default() });
        world.part(&[3], &[1, 2]);
        let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
        for (at, millis) in [400, 1640, 2760].into_iter().enumerate() {
            world.run_until(world.at(1, millis));
            for committee in 0..16 {
                let seat = view.committees[usize::from(committee)].all().iter().nth(at).unwrap();
                world.submit(at, world.keys.original(&view, committee, &value, Seats::one(seat)), false);
            }
        }
        world.run_until(world.at(1, 3990));
        world.count(3, view.slot)
    };
    assert_eq!(delivered(8), 48);
    assert_eq!(delivered(3), 48, "the one link ran out of answers");
}

/// In a network's first slot, with round trips of 360 ms, singles trickle in while both mergers of the only row stop
/// and start again. Returns how many of five other nodes lack one at the deadline.
fn late_after_a_restart_of_both_mergers(is_orderly: bool) -> usize {
    let plan = Plan { nodes: 8, validators: 64, committees: 1, delay: 180 * MS, ..Plan::default() };
    let mut world = World::new(plan);
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    for seat in 0..64 {
        world.run_until(world.at(0, 20 * (u64::from(seat) + 1)));
        match seat {
            24 if is_orderly => (0..2).for_each(|at| world.turn(at, Some(Input::Leaving))),
            32 => (0..2).for_each(|at| world.restart(at)),
            _ => {}
        }
        let single = world.keys.original(&view, 0, &value, Seats::one(Seat(seat)));
        world.submit(3 + usize::from(seat) % 5, single, false);
    }
    world.run_until(world.at(0, 2666));
    (3..8).filter(|at| world.count(*at, view.slot) < 64).count()
}

#[test]
fn the_early_total_of_a_merger_that_stops_makes_no_follower_late() {
    assert_eq!(late_after_a_restart_of_both_mergers(false), 0);
    assert_eq!(late_after_a_restart_of_both_mergers(true), 0, "its followers were late");
}

/// In twelve rows of four, node 36 votes just before three-quarters slot, and some frames are lost from then until this
/// time. Its mergers are 0 and 12. Returns how many nodes end the slot without a vote.
fn lacking_at_the_end(delay: u64, lost_until: u64, is_lost: fn(usize, usize) -> bool) -> usize {
    let shape = sealcast_protocol::Shape { row_size: 4, mergers: 2 };
    let plan =
        Plan { nodes: 48, shape, validators: 192, committees: 1, delay: delay * MS, ..Plan::default() };
    let mut world = World::new(plan);
    for nth in 0..2 {
        world.run_until(world.at(nth, 1000));
        (0..48).filter(|at| nth == 0 || *at != 36).for_each(|at| world.vote(at));
    }
    world.run_until(world.at(1, 2990));
    world.vote(36);
    world.loses = Box::new(move |from, to, _| is_lost(from, to));
    world.run_until(world.at(1, lost_until));
    world.loses = Box::new(|_, _, _| false);
    world.run_until(world.at(1, 3999));
    (0..48).filter(|at| world.count(*at, world.slot(1)) < 192).count()
}

#[test]
fn a_vote_by_three_quarters_slot_reaches_everyone_although_it_comes_with_the_last_wave() {
    for (delay, until) in [(40, 3350), (40, 3550), (20, 3750)] {
        assert_eq!(lacking_at_the_end(delay, until, |from, _| from == 36), 0, "{delay} ms, until {until}");
    }
}

#[test]
fn a_late_vote_outlives_the_loss_of_both_its_cells() {
    let is_lost = |from, to| [0, 12].contains(&from) && to % 12 != 0;
    assert_eq!(lacking_at_the_end(40, 2991, is_lost), 0);
    assert_eq!(lacking_at_the_end(40, 3150, is_lost), 0, "the other rows lack it");
}
