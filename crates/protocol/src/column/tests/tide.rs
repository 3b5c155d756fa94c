//! Rule 4: late originals wait at their mergers, for the timetable's wave or for one that they call.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, sum};
use super::*;
use crate::SlotView;
use crate::column::policy::{Times, Trips};
use crate::column::spread::Spread;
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
fn a_trickle_of_late_votes_leaves_in_a_few_waves() {
    let (mut node, mut waves) = (Node::without(Large, MERGER, []), Vec::new());
    node.run_until(1400);
    for seat in 192..256 {
        let asked_at = at(1400 + 31 * u64::from(seat - 192));
        node.hear(FOLLOWER, singles(seat..seat + 1, Late));
        // The next comes when its source lets it go.
        let next = asked_at + Duration::from_millis(31);
        node.run_until(next.max(node.times().leaves_at(next)).0 / 1000 + u64::from(seat == 255) * 300);
        let is_cell = |it: &&(Time, u32, Item)| it.1 == IN_COLUMN && matches!(it.2, Item::Votes(..));
        waves.extend(node.sent.iter().filter(is_cell).map(|it| it.0));
    }
    waves.dedup();
    assert!((2..10).contains(&waves.len()), "{waves:?}");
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

/// The timetable of a slot of this length, in a wide network whose sources vote on timers.
fn with_timers(millis: u64) -> Times {
    let (homes, members) = (scene(0).0.view.homes.clone(), Vec::from_iter(ValidatorIndex::all(8)));
    let view = SlotView::new(Slot(0), Time(0), Duration::from_millis(millis), homes, [&members]);
    let trips = Trips { near: Duration::from_millis(25), far: Duration::from_millis(290) };
    let mut times = Times::new(&view, trips, 0, Duration::ZERO);
    times.wait_for_timed_sources(true);
    times
}

#[test]
fn a_vote_of_one_third_slot_that_a_fast_clock_calls_late_has_its_totals_by_the_deadline() {
    for times in [1500, 2000, 4000].map(with_timers) {
        let came_at = times.third + times.trips.near / 2 + Duration::from_millis(30);
        let is_in_time = times.late_total(times.late_cell(came_at)) + times.trips.near < times.deadline;
        assert!(came_at <= times.all_owed_until() || is_in_time, "{times:?}");
    }
}

#[test]
fn late_votes_that_the_owed_totals_left_out_go_to_every_follower() {
    let ((scene, mut io), mut spread) = (scene(3), Spread::new(1));
    let mut send = |spread: &mut Spread, millis| {
        io.advance(at(millis));
        spread.send_totals(|| Time(0), |_| None, &scene, &io)
    };
    spread.grew(None, false, at(1400));
    spread.grew(Some(at(1900)), false, at(1450));
    assert_eq!([1500, 1900].map(|millis| send(&mut spread, millis)), [Ok(true); 2]);
}

#[test]
fn only_in_a_short_slot_do_later_votes_ride_with_the_owed_wave() {
    let rides = |millis| {
        let times = with_timers(millis);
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
