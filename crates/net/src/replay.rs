//! Refusing replays with no handshake and no disk, as TLS 1.3 does for early data (RFC 8446, 8.2 and 8.3): a packet's
//! stamp must be recent, later than our own start, and not yet seen from that peer.

use std::collections::VecDeque;
use std::time::Duration;

use crate::time::micros;
use crate::{Dropped, Now};

/// How far a packet's stamp may be from the receiver's clock, either way. The promises need 700 ms: two clocks that
/// are 250 ms out, and half a round trip.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);
const TOLERANCE_MICROS: u64 = CLOCK_TOLERANCE.as_micros() as u64;
/// A packet is refused once this many of its sender's later ones have overtaken it.
const REMEMBERED: usize = 128;
/// Stamps run ahead of the clock by a microsecond a packet in a burst. Beyond this, the clock has stepped back.
const MAX_LEAD_MICROS: u64 = 100_000;

/// Gives our packets stamps that follow the clock and differ.
#[derive(Default)]
pub(crate) struct Stamper {
    next: u64,
}

impl Stamper {
    /// The first of `count` consecutive stamps.
    pub(crate) fn take(&mut self, now: Now, count: usize) -> u64 {
        let leads = self.next.checked_sub(now.unix_micros).is_some_and(|lead| lead <= MAX_LEAD_MICROS);
        let first = if leads { self.next } else { now.unix_micros };
        self.next = first.wrapping_add(count as u64);
        first
    }
}

/// `started` is by the steady clock, so that the moment stays the same when a wrong clock is put right.
pub(crate) fn check_fresh(stamp: u64, now: Now, started: Duration) -> Result<(), Dropped> {
    match now.unix_micros.checked_sub(stamp) {
        _ if stamp.abs_diff(now.unix_micros) > TOLERANCE_MICROS => Err(Dropped::Untimely),
        Some(age) if age > micros(now.steady.saturating_sub(started)) => Err(Dropped::BeforeStart),
        _ => Ok(()),
    }
}

/// The stamps taken from one peer. They need not rise, so the peer may restart, or step its clock.
#[derive(Default)]
pub(crate) struct Window {
    /// All stamps below this are refused, since some have been forgotten.
    floor: u64,
    /// Ascending.
    seen: VecDeque<u64>,
}

impl Window {
    pub(crate) fn is_new(&self, stamp: u64, now: Now) -> bool {
        (stamp >= self.floor || self.is_from_the_future(now)) && self.seen.binary_search(&stamp).is_err()
    }

    /// Only for a packet that is authentic, fresh and new.
    pub(crate) fn record(&mut self, stamp: u64, now: Now) {
        if self.is_from_the_future(now) {
            *self = Self::default();
        }
        self.seen.insert(self.seen.partition_point(|&seen| seen < stamp), stamp);
        let stale_below = now.unix_micros.saturating_sub(TOLERANCE_MICROS);
        while let Some(&oldest) = self.seen.front()
            && (oldest < stale_below || self.seen.len() > REMEMBERED)
        {
            self.floor = oldest.saturating_add(1);
            self.seen.pop_front();
        }
    }

    /// Both clocks were ahead and have been put right. Keeping the floor would shut the peer out until then.
    fn is_from_the_future(&self, now: Now) -> bool {
        self.floor.saturating_sub(now.unix_micros) > TOLERANCE_MICROS
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const TODAY: u64 = 1_800_000_000_000_000;
    const HOUR: u64 = 3_600_000_000;

    fn at(unix_micros: u64) -> Now {
        Now { steady: Duration::from_secs(10), unix_micros }
    }

    fn take(window: &mut Window, stamp: u64, now: Now) -> bool {
        let taken = check_fresh(stamp, now, Duration::ZERO).is_ok() && window.is_new(stamp, now);
        if taken {
            window.record(stamp, now);
        }
        taken
    }

    #[test]
    fn stamps_differ_in_a_burst_and_follow_a_stepped_clock() {
        let mut stamper = Stamper::default();
        assert_eq!([1, 3, 1].map(|count| stamper.take(at(TODAY), count) - TODAY), [0, 1, 4]);
        assert_eq!(stamper.take(at(TODAY + HOUR), 1), TODAY + HOUR);
        assert_eq!(stamper.take(at(TODAY), 1), TODAY);
    }

    #[test]
    fn the_start_is_where_the_present_clock_puts_it() {
        let started = Duration::from_secs(9);
        assert_eq!(check_fresh(TODAY - 1_000_000, at(TODAY), started), Ok(()));
        assert_eq!(check_fresh(TODAY - 1_000_001, at(TODAY), started), Err(Dropped::BeforeStart));
        assert_eq!(check_fresh(TODAY + 2_000_001, at(TODAY), started), Err(Dropped::Untimely));
    }

    #[test]
    fn a_packet_may_be_overtaken_by_as_many_as_are_remembered() {
        for (overtakers, taken) in [(REMEMBERED, true), (REMEMBERED + 1, false)] {
            let mut window = Window::default();
            (1..=overtakers as u64).for_each(|later| assert!(take(&mut window, TODAY + later, at(TODAY))));
            assert_eq!(take(&mut window, TODAY, at(TODAY)), taken);
        }
    }

    #[test]
    fn two_clocks_put_back_together_go_on_at_once() {
        let mut window = Window::default();
        for time in [TODAY + HOUR, TODAY + 2 * HOUR, TODAY, TODAY + 1] {
            assert!(take(&mut window, time, at(time)));
            assert!(!take(&mut window, time, at(time)));
        }
    }

    proptest! {
        #[test]
        fn no_stamp_is_taken_twice(steps in prop::collection::vec((0..40u64, -25..25i64, 0..4u64), 0..2000)) {
            let (mut window, mut taken, mut time) = (Window::default(), BTreeSet::new(), TODAY);
            for (wait, offset, fine) in steps {
                time += wait / 39 * 100_000;
                let stamp = time.saturating_add_signed(offset * 100_000) + fine;
                prop_assert!(!take(&mut window, stamp, at(time)) || taken.insert(stamp));
                prop_assert!(window.seen.len() <= REMEMBERED);
            }
        }
    }
}
