//! Rule 4: late originals wait at their mergers, for the timetable's wave or for one that they call.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, sum};
use super::*;
use crate::SlotView;
use crate::column::policy::{Times, Trips};
use crate::wire::Delivery::{Late, Urgent};

/// A merger of the first row.
const IN_COLUMN: u32 = 0;

fn singles(run: Range<u16>, delivery: crate::wire::Delivery) -> impl Iterator<Item = Item> {
    run.map(move |seat| sum(seat..seat + 1, delivery))
}

/// Whether a merger pushes this seat's vote to its column by this time.
fn pushes(node: &mut Node, seat: u16, millis: u64) -> bool {
    node.run_until(millis);
    node.given(seat).contains(&IN_COLUMN)
}

#[test]
fn a_late_original_leaves_its_source_at_once() {
    let mut node = Node::without(Large, FOLLOWER, []);
    node.run_until(2000);
    node.submit(200);
    node.run_for(5);
    assert!(node.given(200).contains(&MERGER));
}

#[test]
fn a_trickle_waits_unchecked_for_the_timetables_wave() {
    for size in [Small, Large] {
        let mut node = Node::without(size, MERGER, []);
        node.run_until(2000);
        node.hear(FOLLOWER, singles(192..194, Late));
        assert!(!pushes(&mut node, 192, 2600) && node.checked().is_empty(), "{size:?}");
        assert!(pushes(&mut node, 192, 2750), "{size:?}");
    }
}

#[test]
fn a_burst_calls_a_wave_and_its_stragglers_get_another() {
    for size in [Small, Large] {
        let mut node = Node::without(size, MERGER, []);
        node.run_until(2000);
        node.hear(FOLLOWER, singles(192..250, Late));
        assert!(pushes(&mut node, 192, 2060), "{size:?}");
        node.hear(FOLLOWER, singles(250..251, Late));
        assert!(pushes(&mut node, 250, 2200), "{size:?}");
    }
}

#[test]
fn no_wave_is_called_while_many_owed_votes_are_under_way() {
    let mut node = Node::without(Large, MERGER, []);
    node.hear(FOLLOWER, singles(192..224, Urgent));
    node.run_until(1400);
    node.hear(FOLLOWER, singles(224..256, Late));
    assert!(!pushes(&mut node, 224, 1600) && pushes(&mut node, 224, 1750));
}

#[test]
fn only_in_a_short_slot_do_later_votes_ride_with_the_owed_wave() {
    let rides = |millis| {
        let view = scene(0).0.view;
        let members = Vec::from_iter(ValidatorIndex::all(8));
        let view =
            SlotView::new(Slot(0), Time(0), Duration::from_millis(millis), view.homes.clone(), [&members]);
        let trips = Trips { near: Duration::from_millis(25), far: Duration::from_millis(290) };
        let mut times = Times::new(&view, trips, 0, Duration::ZERO);
        times.wait_for_timed_sources(true);
        let asked = times.third + Duration::from_millis(80);
        assert!(times.is_late(asked, times.close), "one that would miss the cells is late");
        !times.is_late(asked, asked)
    };
    assert_eq!([2000, 4000].map(rides), [true, false]);
}

#[test]
fn a_lost_rows_originals_are_pushed_before_one_third_slot() {
    // Nodes 2 and 6 merge for the row whose seats begin at 128.
    let mut node = Node::troubled(Small, MERGER, &[2, 6]);
    node.hear(FOLLOWER, singles(192..256, Urgent));
    node.run_until(700);
    node.hear(10, singles(128..129, Urgent));
    assert!(pushes(&mut node, 128, 900));
}
