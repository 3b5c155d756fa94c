//! Which roster nodes were heard lately, and what their packets' stamps say of our clock. It only feeds metrics and warnings.
//!
//! A packet's age by our clock is its time on the way, plus how far we are ahead of its sender. The least age in a
//! window is a peer's reading, and the middle reading is ours. So it is too high by a usual delay one way, which the
//! promises keep below the skew that they allow, and fewer than half of the peers cannot move it far.

use std::time::{Duration, Instant};

use protocol::Time;
use rustc_hash::FxHashMap;
use types::NodeId;

/// Long enough to open several packets from clocks that are far out, which is done only a few times a second.
const SHORTEST_WINDOW: Duration = Duration::from_secs(2);
/// Fewer readings cannot tell our fault from a peer's, so they count only if the roster has no more.
const QUORUM: usize = 3;

pub(super) struct Heard {
    window: Duration,
    ends: Instant,
    roster_size: usize,
    /// Whether each was heard in this window, or only in the last.
    nodes: FxHashMap<NodeId, bool>,
    least_age_us: FxHashMap<NodeId, i64>,
    clock_ahead_us: i64,
}

impl Heard {
    pub(super) fn new(slot: Duration, now: Instant) -> Self {
        let (window, nodes, least_age_us) =
            (slot.max(SHORTEST_WINDOW), FxHashMap::default(), FxHashMap::default());
        Self { window, ends: now + window, roster_size: 0, nodes, least_age_us, clock_ahead_us: 0 }
    }

    pub(super) fn set_roster_size(&mut self, nodes: usize) {
        self.roster_size = nodes;
    }

    pub(super) fn payload(&mut self, node: NodeId, now: Time, stamp: Time) {
        self.nodes.insert(node, true);
        self.note_age(node, now.0.wrapping_sub(stamp.0).cast_signed());
    }

    /// A packet was refused, because its stamp was this far ahead of our clock.
    pub(super) fn untimely(&mut self, node: NodeId, ahead_micros: i64) {
        self.note_age(node, ahead_micros.saturating_neg());
    }

    /// Begins a new window if it is time, and says whether it was.
    pub(super) fn turn(&mut self, now: Instant) -> bool {
        if now < self.ends {
            return false;
        }
        self.ends = now + self.window;
        self.nodes.retain(|_, heard| std::mem::take(heard));
        let mut readings: Vec<i64> = self.least_age_us.drain().map(|(_, age)| age).collect();
        readings.sort_unstable();
        self.clock_ahead_us = match readings.len() {
            few if few < self.roster_size.saturating_sub(1).clamp(1, QUORUM) => 0,
            // Of the values between the two middle readings, the nearest to zero: a tie accuses nobody.
            count => 0.clamp(readings[(count - 1) / 2], readings[count / 2]),
        };
        true
    }

    pub(super) fn lately(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    pub(super) fn count(&self) -> usize {
        self.nodes.len()
    }

    /// In seconds, by the last whole window. Zero if too few were heard in it.
    pub(super) fn clock_ahead(&self) -> f64 {
        self.clock_ahead_us as f64 / 1e6
    }

    fn note_age(&mut self, node: NodeId, age_us: i64) {
        self.least_age_us.entry(node).and_modify(|least| *least = age_us.min(*least)).or_insert(age_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(4);
    const NOW: Time = Time(1_000_000_000);

    /// After one window with packets of these ages in milliseconds, each from the node that is named.
    fn clock_ahead(roster_size: usize, ages: &[(u32, i64)]) -> f64 {
        let start = Instant::now();
        let mut heard = Heard::new(SLOT, start);
        heard.set_roster_size(roster_size);
        for &(node, age) in ages {
            heard.payload(NodeId(node), NOW, Time(NOW.0.wrapping_add_signed(-age * 1000)));
        }
        assert!(heard.turn(start + SLOT));
        heard.clock_ahead()
    }

    #[test]
    fn our_own_skew_shows_and_one_loud_peer_s_does_not() {
        assert_eq!(clock_ahead(9, &[(1, -600), (2, -580), (3, -590)]), -0.59);
        assert_eq!(clock_ahead(9, &[(1, 900), (1, 900), (1, 900), (2, 20), (3, 10)]), 0.02);
        assert_eq!(clock_ahead(9, &[(1, 600), (2, 600), (3, 0), (4, 0)]), 0.0);
    }

    #[test]
    fn packets_that_waited_do_not_count_once_fresh_ones_have_come() {
        assert_eq!(clock_ahead(3, &[(1, 1500), (2, 1500), (1, 10), (2, 10), (2, 800)]), 0.01);
    }

    #[test]
    fn a_lone_peer_is_believed_only_if_the_roster_has_no_other() {
        assert_eq!([2, 3].map(|size| clock_ahead(size, &[(1, 600)])), [0.6, 0.0]);
    }

    #[test]
    fn a_node_counts_until_a_whole_window_has_passed_without_it() {
        let start = Instant::now();
        let mut heard = Heard::new(SLOT, start);
        heard.payload(NodeId(1), NOW, NOW);
        heard.untimely(NodeId(2), 9_000_000);
        let counts = [1, 2].map(|windows| heard.turn(start + SLOT * windows).then(|| heard.count()));
        assert_eq!(counts, [Some(1), Some(0)]);
    }
}
