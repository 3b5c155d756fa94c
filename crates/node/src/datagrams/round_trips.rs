//! Times one round trip to a roster node in each window, by a question on the time. That is answered however long it
//! has waited in a queue, whereas the core gives a late peer up, and so cannot tell a full uplink from a firewall.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;
use types::NodeId;

/// Of the last so many windows' answers, two must be slow.
const WINDOWS: u64 = 4;
/// Beyond the longest for which delivery is promised.
const SLOW: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RoundTrips {
    window: u64,
    /// Each with the window in which it ended, the newest last.
    answers: VecDeque<(u64, NodeId, Duration)>,
    /// Whether there was more than one node to ask.
    has_choice: bool,
}

impl RoundTrips {
    /// Whom to ask next. One peer's line may be the slow one, so it is another than the last if there is one.
    pub(super) fn choose(&mut self, nodes: &[NodeId]) -> Option<NodeId> {
        self.has_choice = nodes.len() > 1;
        let last = self.answers.back().map(|(_, node, _)| node).filter(|_| self.has_choice);
        nodes.iter().filter(|node| Some(*node) != last).choose(&mut rand::rng()).copied()
    }

    pub(super) fn answered(&mut self, node: NodeId, round_trip: Duration) {
        self.answers.push_back((self.window, node, round_trip));
    }

    /// Begins a new window, and gives the usual round trip if most are slow. Each peer counts once, unless it is the only one.
    pub(super) fn turn(&mut self) -> Option<Duration> {
        self.window += 1;
        self.answers.retain(|(window, ..)| self.window <= window + WINDOWS);
        let latest = BTreeMap::from_iter(self.answers.iter().map(|(_, node, trip)| (*node, *trip)));
        let mut trips = match self.has_choice {
            true => Vec::from_iter(latest.into_values()),
            false => Vec::from_iter(self.answers.iter().map(|(.., trip)| *trip)),
        };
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
            (millis > 0).then(|| trips.answered(NodeId(0), Duration::from_millis(millis)));
            trips.turn().is_some()
        });
        assert_eq!(verdicts, [false, false, true, true, true, true, false]);
    }

    #[test]
    fn of_two_peers_both_must_be_slow_however_often_each_has_answered() {
        for (others, slow_windows) in [(20, 0), (900, 99)] {
            let mut trips = RoundTrips::default();
            let is_slow = |_: &u32| {
                let node = trips.choose(&[NodeId(0), NodeId(1)]).unwrap();
                trips.answered(node, Duration::from_millis([900, others][node.0 as usize]));
                trips.turn().is_some()
            };
            assert_eq!((0..100).filter(is_slow).count(), slow_windows);
        }
    }
}
