//! Noticing that the machine is overloaded, so as not to take slowness for failure.
//!
//! On a crowded machine the waves come late. Repair that starts on time then fetches what is on its way, takes the
//! processor from the checks that would have ended it, and so feeds itself until nothing is counted. A node cannot
//! see its peers' load, but it can time its own checks. While those are slow it gives everyone longer.

use std::time::Duration;

use types::Slot;

use crate::Time;

/// A full job on a fifth of a core, the least that a node may have, is a little slower than this.
const USUAL_JOB: Duration = Duration::from_millis(90);
/// A vote waits for about this many jobs on its way.
const JOBS_ON_THE_WAY: u32 = 4;
/// A job this slow was paused, which says nothing of the load.
const PAUSED: Duration = Duration::from_millis(1500);
/// A slot with no job slower than this shows that the machine has room again.
const QUICK_JOB: Duration = Duration::from_millis(30);
/// What is left of the lag after such a slot, and after any other. Putting repair off makes the jobs quicker, so a
/// lag that fell with them would bring the overload back every few slots.
const KEPT: (f64, f64) = (0.6, 0.98);
/// This many jobs in the running slot, none slower than this, show that whatever slowed the machine is over.
const CLEAR: (u32, Duration) = (3, Duration::from_millis(10));
const MOST_REMEMBERED: Duration = Duration::from_millis(800);

/// A lag that rises at once with a slow job, and falls slowly.
#[derive(Debug, Default)]
pub(super) struct Strain {
    lag: Duration,
    slot: Slot,
    slowest_in_slot: Duration,
    jobs_in_slot: u32,
}

impl Strain {
    /// Notes a job in which every signature was good. Forgeries make a job slow, and must not put repair off.
    pub(super) fn note_job(&mut self, slot: Slot, began: Time, now: Time) {
        if self.slot < slot {
            self.jobs_in_slot = 0;
            let was_quick = std::mem::take(&mut self.slowest_in_slot) < QUICK_JOB;
            (self.slot, self.lag) = (slot, self.lag.mul_f64(if was_quick { KEPT.0 } else { KEPT.1 }));
        }
        let took = now.since(began);
        if took < PAUSED {
            self.slowest_in_slot = self.slowest_in_slot.max(took);
            self.jobs_in_slot += 1;
            self.lag = self.lag.max(took.saturating_sub(USUAL_JOB) * JOBS_ON_THE_WAY).min(MOST_REMEMBERED);
        }
    }

    /// How much later than usual the waves are to be expected.
    pub(super) fn lag(&self) -> Duration {
        if self.jobs_in_slot >= CLEAR.0 && self.slowest_in_slot < CLEAR.1 { Duration::ZERO } else { self.lag }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag in milliseconds after one job a slot, of these lengths.
    fn lag_after(jobs: impl IntoIterator<Item = u64>) -> u128 {
        let mut strain = Strain::default();
        for (slot, millis) in (0..).zip(jobs) {
            strain.note_job(Slot(slot), Time(0), Time(0) + Duration::from_millis(millis));
        }
        strain.lag().as_millis()
    }

    #[test]
    fn usual_jobs_and_a_pause_put_nothing_off() {
        assert_eq!(lag_after([20, 80, 4000, 60]), 0);
    }

    #[test]
    fn the_lag_outlasts_the_overload_that_it_ended() {
        assert!(lag_after([300].into_iter().chain([70; 12])) > 600);
    }

    #[test]
    fn a_machine_that_is_quick_again_soon_forgets() {
        assert!(lag_after([300].into_iter().chain([20; 7])) < 50);
    }
}
