//! What a chain's posts show of the time. A post's slot was running at some moment between its nonce and its arrival.

use std::ops::Range;
use std::time::{Duration, Instant};

use types::{Slot, Spec};

/// A post whose nonce is younger than this was not held up for longer than a signer allows for anyway.
const PROMPT: Duration = Duration::from_millis(250);

/// The latest slot that has been posted, and the time that goes with it.
#[derive(Clone, Copy)]
pub(super) struct Present {
    pub(super) slot: Slot,
    /// What signers must take the time to have been at `posted_at`, at least.
    time: Duration,
    posted_at: Instant,
}

impl Present {
    /// After the first post of a later slot than `last`'s.
    pub(super) fn new(
        spec: &Spec,
        last: Option<Self>,
        slot: Slot,
        nonce_age: Duration,
        now: Instant,
    ) -> Self {
        let start = spec.slot_start(slot);
        // Chains post as a slot begins, but one that may have been held up can be of the slot's last moment.
        let made = if nonce_age < PROMPT { start } else { spec.slot_start(slot.saturating_add(1)) };
        let latest = made.saturating_add(nonce_age);
        // So a post with an old nonce leaves standing what an earlier one has shown.
        let time = last.map_or(latest, |last| last.time_at(now).clamp(start, latest));
        Self { slot, time, posted_at: now }
    }

    /// The next post may be overdue. The time is then as far past this slot as its post is old, and our `clock` says where.
    pub(super) fn bounds(&self, spec: &Spec, clock: Duration, now: Instant) -> Range<Duration> {
        let at_least = self.time_at(now);
        spec.slot_start(self.slot)..clock.clamp(at_least, at_least.saturating_add(spec.slot_duration()))
    }

    fn time_at(&self, now: Instant) -> Duration {
        self.time.saturating_add(now.saturating_duration_since(self.posted_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRESH: Duration = Duration::ZERO;

    fn at(slot: u64) -> Duration {
        Spec::larchmont().slot_start(Slot(slot))
    }

    fn slots(count: u32) -> Duration {
        Spec::larchmont().slot_duration() * count
    }

    #[test]
    fn a_slot_whose_successor_is_overdue_is_not_the_latest_that_it_can_be() {
        let (spec, posted) = (Spec::larchmont(), Instant::now());
        let present = Present::new(&spec, None, Slot(5), FRESH, posted);
        // A clock that is slow counts for nothing, and one that is fast for a slot at most.
        for (clock, latest) in [(5, 7), (8, 8), (900, 8)] {
            assert_eq!(present.bounds(&spec, at(clock), posted + slots(2)), at(5)..at(latest));
        }
    }

    #[test]
    fn posts_that_are_held_up_do_not_put_the_time_back_and_old_nonces_do_not_put_it_forward() {
        let (spec, began) = (Spec::larchmont(), Instant::now());
        let mut present = None;
        // Each is a slot, its nonce's age, its arrival and the time then. The clock agrees with every post.
        let posts = [(5, 3, 0, 9), (6, 3, 1, 10), (10, 0, 2, 10), (11, 1, 3, 11), (12, 4, 8, 16)];
        for (slot, nonce_age, arrival, time) in posts {
            let now = began + slots(arrival);
            let present = present.insert(Present::new(&spec, present, Slot(slot), slots(nonce_age), now));
            assert_eq!(present.bounds(&spec, at(slot), now), at(slot)..at(time));
        }
    }
}
