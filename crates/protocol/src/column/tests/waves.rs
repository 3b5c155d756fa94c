use super::*;
use crate::column::merger::{Arrivals, Progress, cells_due};
use crate::column::policy::{NEVER, RowTide, SLACK, TICK, Tide, Waves};
use crate::column::spread::totals_due;

/// When the cells are due, if so many of 20 sources have voted, 10 ms apart from `start` on.
fn first_cells(start: u64, voted: usize) -> Time {
    first_cells_of(start, voted, false)
}

fn first_cells_of(start: u64, voted: usize, has_timed_sources: bool) -> Time {
    let (mut waves, mut arrivals) = (Waves::default(), Arrivals::default());
    for now in (start..).step_by(10).take(voted).map(at) {
        arrivals.note(now);
        waves.grew(false, now);
    }
    let row = Progress {
        seats: 200,
        present: 10 * voted,
        gaps: 20 - voted,
        turnout: 1.0,
        has_timed_sources,
        has_most_sources: false,
    };
    cells_due(&waves, &row, &arrivals, &scene(3).0.times, &Tide::default())
}

#[test]
fn cells_leave_at_once_if_all_have_voted() {
    assert!(first_cells(100, 20) <= at(290));
}

#[test]
fn cells_leave_early_if_most_have_voted_and_the_rest_are_quiet() {
    assert!((at(281)..at(1000)).contains(&first_cells(100, 19)));
}

#[test]
fn a_wait_that_is_short_anyway_lasts_until_one_third_slot() {
    assert_eq!(first_cells(1120, 19), scene(3).0.times.third);
}

#[test]
fn many_missing_sources_are_waited_for_until_their_votes_could_have_come() {
    assert_eq!(first_cells(100, 5), scene(3).0.times.close);
}

#[test]
fn a_wave_is_due_only_if_something_has_grown_and_the_last_has_rested() {
    let (times, mut waves) = (scene(3).0.times, Waves::default());
    waves.sent(times.first_total);
    assert_eq!(totals_due(&waves, &times, NEVER), NEVER);
    waves.grew(false, times.first_total);
    assert_eq!(totals_due(&waves, &times, NEVER), times.first_total + times.rest(times.first_total));
}

#[test]
fn late_votes_wait_for_the_rest_of_their_wave_but_hold_up_no_owed_one() {
    let (times, mut waves) = (scene(3).0.times, Waves::default());
    let now = times.late_cell(at(2500));
    let mut tide = Tide::default();
    tide.note_cell(now, &times, now);
    waves.grew(true, now);
    let late = totals_due(&waves, &times, tide.totals_after(false, now));
    waves.grew(false, now);
    assert!(totals_due(&waves, &times, tide.totals_after(false, now)) < late);
}

#[test]
fn where_sources_vote_on_a_timer_even_one_is_waited_for() {
    assert_eq!(first_cells_of(1120, 19, true), scene(3).0.times.close);
}

#[test]
fn stragglers_of_a_burst_that_met_the_timetables_wave_wait_little_more_than_one_rest() {
    let (times, mut tide) = (scene(3).0.times, Tide::default());
    let wave = times.late_cell(times.third);
    let mut now = wave;
    for late in [0.5, 0.52, 0.54, 0.56] {
        tide.note(RowTide { late, ..RowTide::default() }, now);
        now = tide.cells_at(&times).unwrap();
        tide.leave(&times, now);
    }
    assert_eq!(now, wave + SLACK);
    tide.note(RowTide { late: 0.58, ..RowTide::default() }, now + SLACK);
    assert_eq!(tide.cells_at(&times), Some(now + 2 * SLACK + 3 * TICK));
}
