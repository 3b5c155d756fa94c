use super::scripted::{FOLLOWER, Node, Size};
use super::*;
use crate::column::policy::TICK;
use crate::column::watch::Lag;

/// Runs jobs of votes from a time on, each of so much CPU time and so long, with a rest between them.
fn work(lag: &mut Lag, from: u64, jobs: u64, cpu: u64, took: u64) {
    for began in (0..jobs).map(|nth| from + nth * (took + 10)) {
        lag.begin_job(at(began));
        lag.end_job(Duration::from_millis(cpu), true, at(began + took));
    }
}

fn own_after(jobs: u64, cpu: u64, took: u64) -> u8 {
    let mut lag = Lag::default();
    work(&mut lag, 1000, jobs, cpu, took);
    lag.own()
}

#[test]
fn a_fifth_of_a_core_is_no_lag_and_a_tenth_is() {
    assert_eq!([own_after(20, 2, 10), own_after(20, 2, 20)], [0, 7]);
}

#[test]
fn a_slow_core_of_ones_own_lags_too() {
    assert_eq!([own_after(1, 50, 50), own_after(1, 100, 100)], [0, 5]);
}

#[test]
fn a_long_check_of_memberships_on_an_idle_core_is_no_lag() {
    let mut lag = Lag::default();
    lag.begin_job(at(1000));
    lag.end_job(Duration::from_millis(100), false, at(1100));
    assert_eq!((lag.own(), lag.pause(Duration::from_secs(4))), (0, Duration::ZERO));
}

#[test]
fn the_lag_outlasts_a_quiet_slot_and_is_gone_within_a_minute() {
    let mut lag = Lag::default();
    work(&mut lag, 1000, 1, 10, 100_000);
    let by_slot = [(); 15].map(|()| {
        lag.begin_slot();
        lag.own()
    });
    assert_eq!((by_slot[0], by_slot[14]), (8, 0));
}

#[test]
fn only_a_majority_moves_the_timetable_however_often_the_others_speak() {
    let mut lag = Lag::default();
    (0..6).for_each(|node| lag.hear(NodeId(node), 0));
    (0..100).for_each(|nth| lag.hear(NodeId(6 + nth % 6), 15));
    assert_eq!(lag.agreed(), Duration::ZERO);
    lag.hear(NodeId(0), 3);
    assert_eq!(lag.agreed(), 3 * TICK);
}

#[test]
fn a_mate_that_is_silent_for_a_slot_has_no_say() {
    let mut lag = Lag::default();
    (0..6).for_each(|node| lag.hear(NodeId(node), 4));
    let by_slot = [(); 2].map(|()| {
        lag.begin_slot();
        lag.agreed()
    });
    assert_eq!(by_slot, [4 * TICK, Duration::ZERO]);
}

/// The first round of a follower in row 3, after these have said that they lag.
fn first_round_after(nodes: impl Iterator<Item = u32>) -> Time {
    let mut node = Node::new(Size::Small, FOLLOWER);
    node.run_until(1000);
    nodes.filter(|it| *it != FOLLOWER).for_each(|it| node.hear(it, [Item::Lag(8)]));
    node.run_for(1);
    node.times().first_round
}

#[test]
fn repair_waits_for_a_row_that_lags_and_not_for_any_number_of_others() {
    let usual = first_round_after(0..0);
    assert_eq!(first_round_after((0..32).filter(|node| node % 4 != 3)), usual);
    assert!(first_round_after((0..32).filter(|node| node % 4 == 3)) >= usual + 16 * TICK);
}
