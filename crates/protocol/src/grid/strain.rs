//! Noticing that the machine is overloaded, so as not to take slowness for failure.
//!
//! On a crowded machine the waves come late. Repair that starts on time then fetches what is on its way, takes the
//! processor from the checks that would have ended it, and so feeds itself until nothing is counted. A node cannot
//! see its peers' load, but it can time its own checks. While those are slow it gives everyone longer.

use std::time::Duration;

use chain::Slot;

use crate::Time;

/// A full job on a fifth of a core, the least that a node may have, is a little slower than this.
const USUAL_JOB: Duration = Duration::from_millis(90);
/// A vote waits for about this many jobs on its way.
const JOBS_ON_THE_WAY: u32 = 4;
/// A job this slow was paused, which says nothing of the load.
const PAUSED: Duration = Duration::from_millis(1500);

/// The slowest job of this slot and of each of the last few.
#[derive(Debug, Default)]
pub(super) struct Strain {
    slowest: [Duration; 4],
    slot: Slot,
}

impl Strain {
    /// Notes a job in which every signature was good. Forgeries make a job slow, and must not put repair off.
    pub(super) fn note_job(&mut self, slot: Slot, began: Time, now: Time) {
        while self.slot < slot {
            self.slot = (self.slot + 1).max(slot.saturating_sub(self.slowest.len() as Slot));
            self.slowest.rotate_right(1);
            self.slowest[0] = Duration::ZERO;
        }
        if now.since(began) < PAUSED {
            self.slowest[0] = self.slowest[0].max(now.since(began));
        }
    }

    /// How much later than usual the waves are to be expected.
    pub(super) fn lag(&self) -> Duration {
        let slowest = self.slowest.iter().max().copied().unwrap_or_default();
        slowest.saturating_sub(USUAL_JOB) * JOBS_ON_THE_WAY
    }
}
