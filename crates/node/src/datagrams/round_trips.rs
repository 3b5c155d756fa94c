//! Times one round trip to a roster node in each window, by a question on the time. That is answered however long it
//! has waited in a queue, whereas the core gives a late peer up, and so cannot tell a full uplink from a firewall.

use std::collections::VecDeque;
use std::time::Duration;

/// Of the last so many windows' answers, two must be slow.
const WINDOWS: u64 = 4;
/// Beyond the longest for which delivery is promised.
const SLOW: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RoundTrips {
    window: u64,
    /// Each with the window in which it ended, the newest last.
    answers: VecDeque<(u64, Duration)>,
}

impl RoundTrips {
    pub(super) fn answered(&mut self, round_trip: Duration) {
        self.answers.push_back((self.window, round_trip));
    }

    /// Begins a new window, and gives the usual round trip if most are slow.
    pub(super) fn turn(&mut self) -> Option<Duration> {
        self.window += 1;
        self.answers.retain(|(window, _)| self.window <= window + WINDOWS);
        let mut trips = Vec::from_iter(self.answers.iter().map(|(_, trip)| *trip));
        trips.sort_unstable();
        Some(trips[trips.len().checked_sub(2)?.div_ceil(2)]).filter(|trip| *trip > SLOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_peer_or_an_old_jam_is_no_slow_line() {
        let mut trips = RoundTrips::default();
        let verdicts = [900, 20, 900, 900, 0, 0, 0].map(|millis| {
            (millis > 0).then(|| trips.answered(Duration::from_millis(millis)));
            trips.turn().is_some()
        });
        assert_eq!(verdicts, [false, false, true, true, true, true, false]);
    }
}
