//! Batches that overlap, from clients that do not listen for requests to split them.

use sealcast_protocol::Shape;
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
    let of = |places: std::ops::Range<usize>| Seats::from_iter(seats[places].iter().copied());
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
        let of = |places: std::ops::Range<usize>| Seats::from_iter(seats[places].iter().copied());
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
