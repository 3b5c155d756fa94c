//! How far our clock is from our peers', as NTP would reckon it. It only feeds a warning.
//!
//! A small panel of peers is asked in turn, and each has one voice however often it answers. So the estimate
//! leaves zero only as far as more than half of the panel says.

use std::collections::VecDeque;

use protocol::{Peer, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

/// This many peers outvote a few liars.
const PANEL: usize = 7;
/// Fewer voices cannot tell our fault from a peer's, so they count only if the roster has no more.
const QUORUM: usize = 3;
/// Half the round trip is the reading's error, so one that took longer says little.
const LONGEST_ROUND_TRIP_US: u64 = 450_000;

#[derive(Default)]
pub(super) struct Skew {
    /// In the order of their turns: the last one was asked last.
    panel: VecDeque<Witness>,
}

struct Witness {
    peer: Peer,
    asked: Option<Time>,
    ahead_us: Option<i64>,
}

impl Skew {
    /// Whose turn it is to be asked now. A linked peer that is not on the panel comes first, and replaces the
    /// one that has sat longest.
    pub(super) fn ask(&mut self, linked: &[Peer], now: Time, random: &mut impl Rng) -> Option<Peer> {
        self.panel.retain(|witness| linked.contains(&witness.peer));
        let outside = linked.iter().filter(|peer| self.panel.iter().all(|witness| witness.peer != **peer));
        let witness = match outside.choose(random) {
            Some(&peer) => Witness { peer, asked: None, ahead_us: None },
            None => self.panel.pop_front()?,
        };
        if self.panel.len() == PANEL {
            self.panel.pop_front();
        }
        let peer = witness.peer;
        self.panel.push_back(Witness { asked: Some(now), ..witness });
        Some(peer)
    }

    /// Takes a peer's time, if it was asked for and came soon enough.
    pub(super) fn told(&mut self, peer: Peer, theirs: Time, now: Time) {
        let Some(witness) = self.panel.iter_mut().find(|witness| witness.peer == peer) else { return };
        let Some(asked) = witness.asked.take() else { return };
        if let Some(round_trip) = now.0.checked_sub(asked.0).filter(|us| *us <= LONGEST_ROUND_TRIP_US) {
            witness.ahead_us = Some((asked.0 + round_trip / 2).wrapping_sub(theirs.0) as i64);
        }
    }

    /// The seconds by which we are ahead, or zero while too few of the roster's `others` have answered.
    pub(super) fn ahead(&self, others: usize) -> f64 {
        let mut readings: Vec<i64> = self.panel.iter().filter_map(|witness| witness.ahead_us).collect();
        if readings.len() < others.clamp(1, QUORUM) {
            return 0.0;
        }
        readings.sort_unstable();
        // Of the values between the two middle readings, the nearest to zero: a tie accuses nobody.
        0.clamp(readings[(readings.len() - 1) / 2], readings[readings.len() / 2]) as f64 / 1e6
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use types::NodeId;

    use super::*;

    /// The estimate after each of `turns` questions to peers whom we are ahead of by these milliseconds.
    fn estimates(ahead_ms: &[i64], others: usize, turns: u64, seed: u64) -> Vec<f64> {
        let linked: Vec<_> = NodeId::all(ahead_ms.len() as u32).map(Peer::Node).collect();
        let (mut skew, mut random) = (Skew::default(), StdRng::seed_from_u64(seed));
        let turn = |turn: u64| {
            let now = 1_000_000_000 + turn * 2_000_000;
            let peer = skew.ask(&linked, Time(now - 50_000), &mut random).unwrap();
            let ahead_us = ahead_ms[linked.iter().position(|other| *other == peer).unwrap()] * 1000;
            skew.told(peer, Time(now.wrapping_sub(ahead_us as u64)), Time(now + 50_000));
            skew.ahead(others)
        };
        (0..turns).map(turn).collect()
    }

    #[test]
    fn one_liar_does_not_move_the_estimate() {
        for seed in 0..100 {
            assert_eq!(estimates(&[300, i64::MIN / 1000, 300], 3, 3, seed), [0.0, 0.0, 0.3]);
        }
    }

    #[test]
    fn one_skewed_peer_never_outvotes_the_rest_whatever_is_drawn() {
        for (peers, seed) in (2..12).flat_map(|peers| (0..100).map(move |seed| (peers, seed))) {
            let mut ahead_ms = vec![0; peers];
            ahead_ms[0] = 600;
            assert_eq!(estimates(&ahead_ms, peers, 30, seed), [0.0; 30], "{peers} peers, seed {seed}");
        }
    }

    #[test]
    fn our_own_skew_shows_from_the_third_answer_on() {
        for peers in 3..12 {
            assert_eq!(estimates(&vec![-600; peers], peers, 30, 1)[2..], [-0.6; 28]);
        }
    }

    #[test]
    fn a_tie_does_not_warn() {
        for ahead_ms in [[0, 0, 600, 600], [-600, -600, 0, 0], [-600, -600, 600, 600]] {
            assert_eq!(estimates(&ahead_ms, 4, 12, 1)[3..], [0.0; 9]);
        }
    }

    #[test]
    fn a_lone_peer_is_believed_only_if_the_roster_has_no_other() {
        assert_eq!(estimates(&[600], 4, 9, 1), [0.0; 9]);
        assert_eq!(estimates(&[600], 1, 9, 1), [0.6; 9]);
    }

    #[test]
    fn an_answer_that_is_unasked_or_slow_or_from_a_peer_that_left_does_not_count() {
        let (peer, mut skew, mut random) = (Peer::Node(NodeId(1)), Skew::default(), StdRng::seed_from_u64(1));
        skew.told(peer, Time(0), Time(1_000_000));
        skew.ask(&[peer], Time(1_000_000), &mut random);
        skew.told(peer, Time(0), Time(1_500_000));
        skew.told(peer, Time(0), Time(1_000_000));
        assert_eq!(skew.ahead(1), 0.0);

        skew.ask(&[peer], Time(2_000_000), &mut random);
        skew.told(peer, Time(0), Time(2_000_000));
        assert_eq!(skew.ahead(1), 2.0);
        assert_eq!(skew.ask(&[], Time(4_000_000), &mut random), None);
        assert_eq!(skew.ahead(1), 0.0);
    }
}
