//! Reorgs and wrong clocks. Most tests run a control first, which shows that the same network is whole without one.

use sealcast_protocol::{Refusal, Shape, Verdict};
use types::{Seat, Seats};

use crate::world::{MS, OTHER_DRAW, Plan, World};

/// Of eight of the usual plan's nine nodes.
const OTHERS_VOTES: usize = 800;

#[test]
fn a_reorg_of_the_next_slot_keeps_the_running_slots_unsent_frames() {
    for has_reorg in [false, true] {
        // 1,000 late singles take 10 Mbit/s about 180 ms, for two mergers.
        let plan = Plan { nodes: 4, validators: 4000, committees: 1, mbit_s: 10.0, ..Plan::default() };
        let mut world = World::new(plan);
        world.run_until(world.at(0, 3500));
        let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
        for seat in world.own_seats(3, &view, 0)[0].iter() {
            world.submit(3, world.keys.original(&view, 0, &value, Seats::one(seat)), true);
        }
        world.run_until(world.at(0, 3605));
        if has_reorg {
            (0..4).for_each(|at| assert!(world.reshuffle(at, world.slot(1), 1)));
        }
        world.run_until(world.at(1, 100));
        let counts = Vec::from_iter((0..4).map(|at| world.count(at, world.slot(0))));
        assert_eq!(counts, [1000; 4], "with a reorg: {has_reorg}");
    }
}

#[test]
fn a_reorg_that_one_node_hears_of_late_costs_no_later_slot() {
    for lag in [0, 300] {
        let mut world = World::new(Plan::default());
        world.run_until(world.at(1, 200));
        (0..9)
            .filter(|at| *at != 0 || lag == 0)
            .for_each(|at| assert!(world.reshuffle(at, world.slot(1), 1)));
        world.run_until(world.at(1, 300));
        (1..9).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 300 + lag));
        // Its signer waits for its beacon node, which has the block a little later.
        assert!(lag == 0 || world.reshuffle(0, world.slot(1), 1));
        world.vote(0);
        let mut counts = Vec::new();
        for nth in 2..20 {
            world.run_until(world.at(nth, 600));
            (0..9).for_each(|at| world.vote(at));
            world.run_until(world.at(nth, 2666));
            counts.push((0..9).map(|at| world.count(at, world.slot(nth))).min().unwrap());
        }
        let bans = Vec::from_iter(world.nodes.iter().map(|node| node.bans.len()));
        assert_eq!(counts, [900; 18], "the least that any node holds, in each later slot. Bans: {bans:?}");
    }
}

#[test]
fn a_node_that_voted_just_before_a_reorg_loses_no_later_slot() {
    for has_voted in [false, true] {
        let mut world = World::new(Plan::default());
        world.run_until(world.at(1, 1330));
        if has_voted {
            world.vote(8);
        }
        world.run_until(world.at(1, 1332));
        (0..9).for_each(|at| assert_eq!(world.reshuffle(at, world.slot(1), 1), at != 8 || !has_voted));
        (0..9).filter(|at| *at != 8 || !has_voted).for_each(|at| world.vote(at));
        let mut counts = Vec::new();
        for nth in 2..20 {
            world.run_until(world.at(nth, 600));
            (0..9).for_each(|at| world.vote(at));
            world.run_until(world.at(nth, 2666));
            counts.push([0, 8].map(|at| world.count(at, world.slot(nth))));
        }
        let bans = Vec::from_iter(world.nodes.iter().map(|node| node.bans.len()));
        assert_eq!(counts, [[900; 2]; 18], "what nodes 0 and 8 hold in each later slot. Bans: {bans:?}");
    }
}

#[test]
fn a_vote_that_is_being_checked_at_a_reorg_is_not_told_that_its_slot_is_over() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(0, 500));
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    let ticket = world.submit(0, world.keys.original(&view, 0, &value, Seats::one(Seat(0))), false);
    assert!(world.reshuffle(0, world.slot(0), 1));
    world.run_until(world.at(0, 600));
    assert_eq!(world.nodes[0].verdicts, [(ticket, Verdict::Refused(Refusal::TooEarly))]);
}

#[test]
fn a_slot_whose_end_a_wrong_clock_has_shown_is_run_when_it_comes() {
    // Late in slot 0 the clock shows the last 100 ms of slot 1, and is right again `stay` later.
    for stay in [50, 150] {
        let mut world = World::new(Plan::default());
        world.run_until(world.at(0, 3000));
        world.set_clock(8, 4900 * MS as i64);
        world.run_until(world.at(0, 3000 + stay));
        world.set_clock(8, 0);
        world.run_until(world.at(1, 600));
        (0..8).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 2666));
        assert_eq!(world.count(8, world.slot(1)), OTHERS_VOTES, "after {stay} ms with a wrong clock");
    }
}

#[test]
fn votes_that_were_released_under_a_wrong_clock_are_sent_when_their_slot_comes() {
    // For `stay` of slot 0 the clock is in slot 1, and comes back before that one's end.
    for stay in [100, 2500] {
        let mut world = World::new(Plan::default());
        world.run_until(world.at(0, 500));
        world.set_clock(8, 4000 * MS as i64);
        world.vote(8);
        world.run_until(world.at(0, 500 + stay));
        world.set_clock(8, 0);
        world.run_until(world.at(1, 600));
        (0..9).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 3990));
        let counts = Vec::from_iter((0..9).map(|at| world.count(at, world.slot(1))));
        assert_eq!(counts, [900; 9], "at the slot's end, after {stay} ms with a wrong clock");
    }
}

#[test]
fn the_slot_of_a_reorg_is_delivered_though_some_nodes_hear_of_it_late() {
    // Nodes 0 and 1 are the mergers of a committee, and node 8 merges none.
    for (late, lag) in [(0..1, 150), (0..2, 150), (0..2, 900), (4..9, 600), (8..9, 900)] {
        let mut world = World::new(Plan::default());
        for (millis, is_late) in [(300, false), (300 + lag, true)] {
            world.run_until(world.at(1, millis));
            for at in (0..9).filter(|at| late.contains(at) == is_late) {
                assert!(world.reshuffle(at, world.slot(1), 1));
                world.vote(at);
            }
        }
        world.run_until(world.at(1, 2666));
        let counts = Vec::from_iter((0..9).map(|at| world.count(at, world.slot(1))));
        assert_eq!(counts, [900; 9], "nodes {late:?} were {lag} ms late");
    }
}

#[test]
fn a_slot_in_which_a_wrong_clock_had_votes_counted_is_run_when_it_comes() {
    // Node 0 is a merger. The clock is right again before the slot begins, or in it.
    for (node, back_at) in [(8, 3150), (0, 3150), (8, 4500), (0, 4500)] {
        let mut world = World::new(Plan::default());
        world.run_until(world.at(0, 3000));
        world.set_clock(node, 4900 * MS as i64);
        world.vote(node);
        world.run_until(world.at(0, back_at));
        assert!(world.nodes[node].finals.contains_key(&world.slot(1)));
        world.set_clock(node, 0);
        world.run_until(world.at(1, 600));
        (0..9).filter(|at| *at != node).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 2666));
        let counts = Vec::from_iter((0..9).map(|at| world.count(at, world.slot(1))));
        assert_eq!(counts, [900; 9], "if the clock of node {node} is right again at {back_at} ms");
    }
}

/// Its aggregates have been served as final, and it cannot tell this from a clock that is wrongly put back.
#[test]
#[should_panic(expected = "a slot that ended with a peer's votes stays ended")]
fn known_issue_50_a_slot_that_a_leap_of_the_clock_cut_short_goes_on() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(1, 100));
    (0..4).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 300));
    world.set_clock(0, 4000 * MS as i64);
    world.run_until(world.at(1, 400));
    world.set_clock(0, 0);
    world.run_until(world.at(1, 600));
    (4..9).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 2666));
    assert_eq!(world.count(8, world.slot(1)), 900);
    assert_eq!(world.count(0, world.slot(1)), 900, "a slot that ended with a peer's votes stays ended");
}

#[test]
#[should_panic(expected = "it keeps to the old committees")]
fn known_issue_30_a_node_that_voted_just_before_a_reorg_gets_that_slots_votes() {
    let mut world = World::new(Plan::default());
    world.run_until(world.at(1, 300));
    world.vote(8);
    world.run_until(world.at(1, 302));
    (0..8).for_each(|at| assert!(world.reshuffle(at, world.slot(1), 1)));
    world.reshuffle(8, world.slot(1), 1);
    (0..8).for_each(|at| world.vote(at));
    world.run_until(world.at(1, 2666));
    assert_eq!(world.count(0, world.slot(1)), OTHERS_VOTES);
    assert!(world.count(8, world.slot(1)) >= OTHERS_VOTES, "it keeps to the old committees");
}

#[test]
fn nodes_that_disagree_on_the_draw_lose_no_vote_and_ban_nobody() {
    for (seed, one_in) in (1..).zip([32, 5, 3]) {
        let shape = Shape { row_size: 8, mergers: 2 };
        let mut world = World::new(Plan { seed, nodes: 32, shape, ..Plan::default() });
        world.run_until(world.at(0, 3900));
        (0..32).step_by(one_in).for_each(|at| assert!(world.reshuffle(at, world.slot(1), OTHER_DRAW)));
        for nth in 1..=2 {
            world.run_until(world.at(nth, 1200));
            (0..32).for_each(|at| world.vote(at));
            world.run_until(world.at(nth, 2666));
            let counts = Vec::from_iter((0..32).map(|at| world.count(at, world.slot(nth))));
            assert_eq!(counts, [900; 32], "one in {one_in}, slot {nth}");
        }
        assert!(world.nodes.iter().all(|node| node.bans.is_empty()));
    }
}
