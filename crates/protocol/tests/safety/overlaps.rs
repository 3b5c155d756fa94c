//! Batches that overlap, from clients that do not listen for requests to split them.

use sealcast_protocol::Shape;
use types::Seats;

use crate::world::{Plan, World};

/// Batch {0, 1, 2} goes to its operator's node, and {2, 3, 4} to node `second`. The singles of 3 and 4 go to node `third`
/// at `millis`. Returns how many nodes lack one of those two at `due`.
fn lacking(second: usize, third: usize, (millis, due): (u64, u64)) -> usize {
    let shape = Shape { row_size: 3, mergers: 2 };
    let mut world = World::new(Plan { validators: 216, committees: 2, shape, ..Plan::default() });
    world.nodes.iter_mut().for_each(|node| node.is_split_ignored = true);
    let (view, value) = (world.view(world.slot(1)), world.value(world.slot(1), 0));
    let seats = Vec::from_iter(world.own_seats(3, &view, 0)[0].iter());
    let of = |places: std::ops::Range<usize>| Seats::from_iter(seats[places].iter().copied());
    for (millis, at, places) in
        [(400, 3, 0..3), (1120, second, 2..5), (millis, third, 3..4), (millis, third, 4..5)]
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
    for times in [(1240, 2666), (1330, 2666), (1500, 3990), (2000, 3990), (2700, 3990), (3000, 3990)] {
        for (second, third) in (0..9).flat_map(|second| (0..9).map(move |third| (second, third))) {
            lost.extend((lacking(second, third, times) > 0).then_some((times.0, second, third)));
        }
    }
    assert_eq!(lost, [], "when the singles were sent, and to whom the second batch and they");
}
