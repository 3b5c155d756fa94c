//! How far our clock is from our peers', as NTP would reckon it. It only feeds a warning.

use std::collections::VecDeque;

use protocol::{Peer, Time};

/// The median of this many readings, each from a peer drawn at random, outvotes a few liars.
const READINGS: usize = 7;
const LEAST_READINGS: usize = 3;
/// Half the round trip is the reading's error, so one that took longer says little.
const LONGEST_ROUND_TRIP_US: u64 = 450_000;

#[derive(Default)]
pub(super) struct Skew {
    asked: Option<(Peer, Time)>,
    ahead_us: VecDeque<i64>,
}

impl Skew {
    pub(super) fn asked(&mut self, peer: Peer, now: Time) {
        self.asked = Some((peer, now));
    }

    /// Takes a peer's time. Gives the seconds by which we are ahead, once there are enough readings.
    pub(super) fn told(&mut self, peer: Peer, theirs: Time, now: Time) -> Option<f64> {
        let (_, asked) = self.asked.take_if(|(whom, _)| *whom == peer)?;
        let round_trip = now.0.checked_sub(asked.0).filter(|us| *us <= LONGEST_ROUND_TRIP_US)?;
        if self.ahead_us.len() == READINGS {
            self.ahead_us.pop_front();
        }
        self.ahead_us.push_back((asked.0 + round_trip / 2).wrapping_sub(theirs.0) as i64);
        let mut sorted = Vec::from(self.ahead_us.clone());
        sorted.sort_unstable();
        (sorted.len() >= LEAST_READINGS).then(|| sorted[sorted.len() / 2] as f64 / 1e6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_liar_does_not_move_the_estimate() {
        let mut skew = Skew::default();
        let estimates = [700_000, u64::MAX / 2, 700_000].map(|theirs| {
            skew.asked(Peer::Node(1), Time(950_000));
            skew.told(Peer::Node(1), Time(theirs), Time(1_050_000))
        });
        assert_eq!(estimates, [None, None, Some(0.3)]);
    }
}
