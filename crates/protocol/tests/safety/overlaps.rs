//! Batches that overlap, from clients that do not listen for requests to split them.

use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sealcast_protocol::{Shape, Verdict};
use types::Seats;

use crate::world::{Plan, World};

/// Batch {0, 1, 2} goes to its operator's node, and {2, 3, 4} to node `second`. The singles of 3 and 4 go to node `third`.
/// That is at these three times. Returns how many nodes lack one of those two at `due`.
fn lacking(second: usize, third: usize, [first_at, second_at, millis, due]: [u64; 4]) -> usize {
    let shape = Shape { row_size: 3, mergers: 2 };
    let mut world = World::new(Plan { validators: 216, committees: 2, shape, ..Plan::default() });
    world.nodes.iter_mut().for_each(|node| node.is_split_ignored = true);
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let seats = Vec::from_iter(world.own_seats(3, &view, 0)[0].iter());
    let of = |places: Range<usize>| Seats::from_iter(seats[places].iter().copied());
    for (millis, at, places) in
        [(first_at, 3, 0..3), (second_at, second, 2..5), (millis, third, 3..4), (millis, third, 4..5)]
    {
        world.run_until(world.at(1, millis));
        world.submit(at, world.keys.original(&view, 0, &value, of(places)), false);
    }
    world.run_until(world.at(1, due));
    (0..9).filter(|at| !of(3..5).is_subset(&world.held(*at, view.slot, 0))).count()
}

#[test]
fn singles_inside_a_batch_that_overlaps_another_reach_everyone() {
    let mut lost = Vec::new();
    let singles = [(1240, 2666), (1330, 2666), (1500, 3990), (2000, 3990), (2700, 3990), (3000, 3990)];
    let all_late = [[2600, 2600, 2700, 3990], [2900, 2900, 3000, 3990]];
    for times in singles.map(|(at, due)| [400, 1120, at, due]).into_iter().chain(all_late) {
        for (second, third) in (0..9).flat_map(|second| (0..9).map(move |third| (second, third))) {
            lost.extend((lacking(second, third, times) > 0).then_some((times[2], second, third)));
        }
    }
    assert_eq!(lost, [], "when the singles were sent, and to whom the second batch and they");
}

#[test]
fn hundreds_of_singles_inside_such_a_batch_reach_everyone_though_each_is_sent_twice() {
    for second in 0..9 {
        let shape = Shape { row_size: 3, mergers: 2 };
        let mut world = World::new(Plan { validators: 5400, committees: 1, shape, ..Plan::default() });
        world.nodes.iter_mut().for_each(|node| node.is_split_ignored = true);
        let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
        let seats = Vec::from_iter(world.own_seats(3, &view, 0)[0].iter());
        let of = |places: Range<usize>| Seats::from_iter(seats[places].iter().copied());
        let singles = (3..600).flat_map(|place| [(); 2].map(|()| (1240, second, place..place + 1)));
        for (millis, at, places) in [(400, 3, 0..3), (1120, second, 2..600)].into_iter().chain(singles) {
            world.run_until(world.at(1, millis));
            world.submit(at, world.keys.original(&view, 0, &value, of(places)), false);
        }
        world.run_until(world.at(1, 2666));
        let held =
            Vec::from_iter((0..9).map(|at| world.held(at, view.slot, 0).intersection(&of(3..600)).len()));
        assert_eq!(held, [597; 9], "if they are sent to node {second}");
    }
}

/// Each of two nodes or builders is given these batches, as places in one operator's seats. Their clients split what they
/// are asked to. Returns the most votes that any node lacks when they are `due`.
fn lacking_of(batches: [Vec<Vec<usize>>; 2], sources: [usize; 2], [millis, due]: [u64; 2]) -> usize {
    let shape = Shape { row_size: 3, mergers: 2 };
    let mut world = World::new(Plan {
        validators: 5400,
        committees: 1,
        builders: 2,
        are_builders_named: false,
        shape,
        ..Plan::default()
    });
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let (own, mut all) = (Vec::from_iter(world.own_seats(3, &view, 0)[0].iter()), Seats::new());
    world.run_until(world.at(1, millis));
    for (at, batches) in sources.into_iter().zip(batches) {
        for seats in batches.iter().map(|places| Seats::from_iter(places.iter().map(|it| own[*it]))) {
            all.add(&seats);
            world.submit(at, world.keys.original(&view, 0, &value, seats), false);
        }
    }
    world.run_until(world.at(1, due));
    (0..11).map(|at| all.difference(&world.held(at, view.slot, 0)).len()).max().unwrap()
}

/// So many batches each, of which each shares a key with one of the other's.
fn lacking_of_pairs(pairs: usize, sources: [usize; 2], times: [u64; 2]) -> usize {
    let batches =
        [0, 1].map(|side| Vec::from_iter((0..pairs).map(|nth| vec![3 * nth + side, 3 * nth + side + 1])));
    lacking_of(batches, sources, times)
}

/// One has the rows of a square of keys, and the other its columns. Each batch also has two keys of its own.
#[test]
fn batches_that_many_others_cross_are_delivered() {
    let mut lost = Vec::new();
    for sources in [[0, 1], [2, 5], [4, 8], [9, 4], [9, 10]] {
        for size in [4, 5, 6, 10, 14] {
            let line = |side: usize, nth: usize| {
                let shared = (0..size).map(|it| if side == 0 { nth * size + it } else { it * size + nth });
                let own = size * size + 4 * nth + 2 * side;
                Vec::from_iter(shared.chain([own, own + 1]))
            };
            let lacking = lacking_of(
                [0, 1].map(|side| (0..size).map(|nth| line(side, nth)).collect()),
                sources,
                [1000, 2666],
            );
            lost.extend((lacking > 0).then_some((sources, size, lacking)));
        }
    }
    assert_eq!(lost, [], "the sources, the square's size, and how many votes a node lacks");
}

#[test]
fn many_overlapping_batches_at_builders_are_delivered() {
    assert_eq!([14, 40, 80].map(|pairs| lacking_of_pairs(pairs, [9, 10], [1000, 2666])), [0; 3]);
}

#[test]
fn any_number_of_overlapping_batches_is_split_and_delivered() {
    let mut lost = Vec::new();
    for sources in [[0, 1], [2, 5], [3, 4], [3, 5], [4, 8], [6, 3]] {
        for (pairs, times) in
            [(20, [1000, 2666]), (80, [1000, 2666]), (200, [1300, 2666]), (80, [2800, 3990])]
        {
            let lacking = lacking_of_pairs(pairs, sources, times);
            lost.extend((lacking > 0).then_some((sources, pairs, times[0], lacking)));
        }
    }
    assert_eq!(lost, [], "the sources, their batches, when those were sent, and how many votes a node lacks");
}

/// Clients send overlapping batches to drawn nodes, and singles of some after them. If the network `is_split`, one node
/// is left between two sides from a quarter of the slot on. Returns whether any node lacks a single at the deadline.
fn misses(seed: u64, nodes: usize, row_size: usize, is_split: bool) -> bool {
    let shape = Shape { row_size, mergers: 2 };
    let plan = Plan { seed, nodes: nodes as u32, validators: 20 * nodes as u32, shape, ..Plan::default() };
    let (mut world, mut rng) = (World::new(plan), ChaCha8Rng::seed_from_u64(seed));
    world.nodes.iter_mut().for_each(|node| node.is_split_ignored = true);
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let (mut posts, mut owed) = (Vec::new(), vec![Seats::new(); 4]);
    for (operator, committee) in (0..nodes).flat_map(|at| (0..4).map(move |committee| (at, committee))) {
        let own = world.own_seats(operator, &view, committee).pop().unwrap_or_default();
        if own.len() < 4 || rng.random_bool(0.4) {
            continue;
        }
        for batcher in own.iter().take(rng.random_range(2..=3)) {
            let seats = Seats::from_iter(own.iter().filter(|it| *it == batcher || rng.random_bool(0.5)));
            let (at, millis) = (rng.random_range(0..nodes), rng.random_range(400..1200));
            if rng.random_bool(0.6) {
                for single in seats.iter().filter(|_| rng.random_bool(0.7)).map(Seats::one) {
                    owed[usize::from(committee)].add(&single);
                    posts.push((millis + 40, at, committee, single));
                }
            }
            posts.push((millis, at, committee, seats));
        }
    }
    let mut order = Vec::from_iter(0..nodes);
    order.shuffle(&mut rng);
    let (one, other) = order[1..].split_at(rng.random_range(1..nodes - 1));
    for millis in 0..=2666 {
        world.run_until(world.at(1, millis));
        if is_split && millis == 1000 {
            world.part(one, other);
        }
        for (_, at, committee, seats) in posts.iter().filter(|it| it.0 == millis) {
            world.submit(*at, world.keys.original(&view, *committee, &value, seats.clone()), false);
        }
    }
    (0..nodes).any(|at| (0..).zip(&owed).any(|(nth, it)| !it.is_subset(&world.held(at, view.slot, nth))))
}

fn seeds_that_miss(seeds: Range<u64>, nodes: usize, row_size: usize, is_split: bool) -> Vec<u64> {
    seeds.filter(|seed| misses(*seed, nodes, row_size, is_split)).collect()
}

#[test]
fn a_clients_single_stays_on_the_shelf_until_it_is_asked_for() {
    assert_eq!(seeds_that_miss(0..70, 12, 2, false), [0; 0]);
}

#[test]
fn singles_inside_overlapping_batches_reach_everyone_in_a_large_network() {
    assert_eq!(seeds_that_miss(0..25, 24, 2, false), [0; 0]);
}

#[test]
fn singles_inside_overlapping_batches_cross_nearly_every_bridge_of_a_large_network() {
    let missed = seeds_that_miss(0..40, 12, 1, true);
    assert!(missed.len() <= 1, "{missed:?}");
}

#[test]
#[should_panic(expected = "singles did not cross")]
fn known_issue_49_singles_inside_overlapping_batches_cross_every_bridge() {
    let missed = [(12, 2), (24, 2)].map(|(nodes, row_size)| seeds_that_miss(0..20, nodes, row_size, true));
    assert!(missed.iter().all(Vec::is_empty), "singles did not cross: {missed:?}");
}

/// A lone node confirms a batch, and restarts. It submits that batch again at 1,050 ms, as `node::restore` does, and a
/// client posts one that overlaps it at `rival_at`.
fn assert_a_confirmed_batch_outlives_a_restart(rival_at: u64) {
    let mut world = World::new(Plan { nodes: 1, ..Plan::default() });
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let seats = Vec::from_iter(world.own_seats(0, &view, 0)[0].iter());
    let of = |places: Range<usize>| Seats::from_iter(seats[places].iter().copied());
    world.nodes[0].is_split_ignored = true;
    world.run_until(world.at(1, 400));
    let ticket = world.submit(0, world.keys.original(&view, 0, &value, of(0..3)), false);
    world.run_until(world.at(1, 1000));
    assert!(world.nodes[0].verdicts.contains(&(ticket, Verdict::Counted)));
    world.restart(0);
    world.nodes[0].is_split_ignored = true;
    let mut posts = [(1050, 0..3), (rival_at, 2..5)];
    posts.sort_by_key(|it| it.0);
    for (millis, places) in posts {
        world.run_until(world.at(1, millis));
        world.submit(0, world.keys.original(&view, 0, &value, of(places)), false);
    }
    world.run_until(world.at(2, 10));
    assert!(of(0..3).is_subset(&world.held(0, view.slot, 0)), "the confirmed batch stays out");
}

#[test]
fn a_confirmed_batch_that_is_counted_again_keeps_its_place_against_a_rival() {
    assert_a_confirmed_batch_outlives_a_restart(1080);
}

/// Two signers share some keys and vote for different heads, each in batches at its own node, and only the first splits
/// its own. Other votes come until after one-third slot, some at two nodes. Returns the nodes that lack an honest
/// validator's timely vote at the deadline.
fn lacking_beside_equivocators(seed: u64) -> Vec<usize> {
    let shape = Shape { row_size: 4, mergers: 2 };
    let (validators, committees, values) = (1800, 2, 2);
    let plan = Plan { seed, nodes: 12, validators, committees, values, shape, delay: 200, ..Plan::default() };
    let (mut world, mut rng) = (World::new(plan), ChaCha8Rng::seed_from_u64(seed));
    let (view, first) = (world.view(world.slot(1)), rng.random_range(0..12));
    let second = (first + rng.random_range(1..12)) % 12;
    world.nodes[second].is_split_ignored = true;
    let keys = Vec::from_iter(world.own_seats(first, &view, 0)[0].iter());
    let (mut posts, mut owed) = (Vec::new(), Seats::from_iter(keys[35..46].iter().copied()));
    let batches = [[[0..5, 5..7], [7..28, 28..35]], [[5..7, 35..37], [28..35, 37..46]]];
    for ((at, value), parts) in [(first, 1), (second, 0)].into_iter().zip(batches) {
        let millis = rng.random_range(1000..1333);
        let seats = |part: [Range<usize>; 2]| Seats::from_iter(part.into_iter().flatten().map(|it| keys[it]));
        posts.extend(parts.map(|part| (millis, at, value, seats(part))));
    }
    for operator in (0..12).filter(|it| *it != first) {
        let own = Vec::from_iter(world.own_seats(operator, &view, 0)[0].iter());
        let (few, most) = own.split_at(6);
        let most = Seats::from_iter(most.iter().copied());
        owed.add(&most);
        posts.push((rng.random_range(1000..1333), operator, u64::from(rng.random_bool(0.1)), most));
        for pair in few.chunks(2) {
            let seats = Seats::from_iter(pair[..rng.random_range(1..=2)].iter().copied());
            let millis = if rng.random_bool(0.9) {
                rng.random_range(1300..1420)
            } else {
                rng.random_range(1550..2600)
            };
            for _ in 0..2 {
                posts.push((millis + rng.random_range(0..100), rng.random_range(0..12), 0, seats.clone()));
            }
        }
    }
    posts.sort_by_key(|it| it.0);
    for (millis, at, value, seats) in posts.into_iter().filter(|it| it.0 < 2666) {
        world.run_until(world.at(1, millis));
        world.submit(at, world.keys.original(&view, 0, &world.value(view.slot, value), seats), false);
    }
    world.run_until(world.at(1, 2666));
    (0..12).filter(|at| !owed.is_subset(&world.held(*at, view.slot, 0))).collect()
}

/// On these seeds a follower has had an owed vote in one sum with late ones.
#[test]
fn honest_votes_in_an_equivocators_batch_reach_everyone() {
    assert_eq!([82, 379, 517].map(lacking_beside_equivocators), [[0; 0]; 3]);
}
