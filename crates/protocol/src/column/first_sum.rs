//! A leaf's first total, or a merger's first cell of a subtree, waits here while it is thin.
//!
//! A counted sum can never be dropped, and one that leaves out many votes is dear to complete. So the first to be
//! counted is one that is about as full as expected, or else the fullest that has come in time.

use types::Seats;

use super::queue::Waiting;
use crate::Source;

/// A sum with less than this share of what is expected may have been censored.
pub(super) const THIN: f64 = 0.72;
/// The sums of one supplier that are kept. Each total contains the one before it.
const KEPT: usize = 8;

/// Unchecked sums, by sender.
#[derive(Debug, Default)]
pub(super) struct FirstSum {
    offers: Vec<(Source, Seats, Vec<Waiting>)>,
    has_come: bool,
}

impl FirstSum {
    pub(super) fn has_come(&self) -> bool {
        self.has_come
    }

    /// How many votes the fullest supplier has offered, under all values.
    pub(super) fn fullest(&self) -> usize {
        self.offers.iter().map(|(_, seats, _)| seats.len()).max().unwrap_or(0)
    }

    /// Whether two have offered the same votes. They are then as full as they will get.
    pub(super) fn is_agreed(&self) -> bool {
        matches!(&self.offers[..], [(_, one, _), (_, other, _)] if one == other)
    }

    /// Whether two have offered sums of which each lacks much of the other.
    pub(super) fn is_contested(&self) -> bool {
        let lacks_much =
            |one: &Seats, other: &Seats| (one.intersection(other).len() as f64) < THIN * other.len() as f64;
        matches!(&self.offers[..], [(_, one, _), (_, other, _)] if lacks_much(one, other) && lacks_much(other, one))
    }

    pub(super) fn offer(&mut self, waiting: Waiting) {
        let at = self.offers.iter().position(|(from, ..)| *from == waiting.from).unwrap_or_else(|| {
            self.offers.push((waiting.from, Seats::new(), Vec::new()));
            self.offers.len() - 1
        });
        let (_, seats, sums) = &mut self.offers[at];
        seats.add(&waiting.message.seats);
        sums.retain(|old| {
            old.message.value != waiting.message.value || !old.message.seats.is_subset(&waiting.message.seats)
        });
        if sums.len() < KEPT {
            sums.push(waiting);
        }
    }

    /// If a supplier has offered this many votes, hands out what waits, the fullest supplier's first. What is thin
    /// beside that is dropped: if it is honest, repair will bring its votes.
    pub(super) fn release(&mut self, enough: usize) -> Vec<Waiting> {
        if self.fullest() < enough.max(1) {
            return Vec::new();
        }
        self.has_come = true;
        let thin = (THIN * self.fullest() as f64) as usize;
        self.offers.retain(|(_, seats, _)| seats.len() >= thin);
        self.offers.sort_by_key(|(_, seats, _)| std::cmp::Reverse(seats.len()));
        self.offers.drain(..).flat_map(|(.., sums)| sums).collect()
    }
}
