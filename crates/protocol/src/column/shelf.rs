//! Unchecked messages that are of no use now, but may be: those that cut across our pieces, and originals of votes that
//! we hold only inside a sum. They cost no check until they add a vote, or make a cut that a peer needs.

use rustc_hash::FxHashMap;
use types::Seats;

use super::pool::{Fit, Pool};
use super::queue::{Route, Waiting};
use super::quotas::{
    CROSSING_PER_DUTY, CROSSING_PER_SENDER, SHELVED_PER_DUTY, SHELVED_PER_SENDER, payer, spend,
};
use crate::{Point, Source};

/// One duty's shelf.
#[derive(Debug, Default)]
pub(super) struct Shelf {
    crossing: Vec<Waiting>,
    /// The serial of the pool's next piece when those were last tried.
    tried_at: u32,
    finer: Vec<Waiting>,
    finer_seats: Seats,
    clients_seats: Seats,
    finer_from: FxHashMap<Source, usize>,
}

impl Shelf {
    /// Keeps a message that cuts across a piece, in place of its sender's oldest if need be. Returns whether it is new.
    pub(super) fn put_crossing(&mut self, waiting: Waiting) -> bool {
        let theirs =
            || self.crossing.iter().enumerate().filter(|(_, old)| payer(old.from) == payer(waiting.from));
        if theirs().any(|(_, old)| old.message == waiting.message) {
            return false;
        }
        if let Some((oldest, _)) = theirs().next().filter(|_| theirs().count() >= CROSSING_PER_SENDER) {
            self.crossing.remove(oldest);
        }
        if self.crossing.len() < CROSSING_PER_DUTY {
            self.crossing.push(Waiting { ticket: None, ..waiting });
        }
        true
    }

    /// The messages that cut across a piece.
    pub(super) fn crossing(&self) -> impl Iterator<Item = &Waiting> {
        self.crossing.iter()
    }

    /// Keeps an original that would cut a piece.
    pub(super) fn put_finer(&mut self, waiting: Waiting) {
        if self.finer.len() < SHELVED_PER_DUTY
            && spend(self.finer_from.entry(payer(waiting.from)).or_default(), SHELVED_PER_SENDER)
        {
            self.finer_seats.add(&waiting.message.seats);
            if waiting.from == Source::Api {
                self.clients_seats.add(&waiting.message.seats);
            }
            self.finer.push(Waiting { ticket: None, route: Route::Shelf, ..waiting });
        }
    }

    /// The seats of all originals that have been kept.
    pub(super) fn finer_seats(&self) -> &Seats {
        &self.finer_seats
    }

    /// The seats of those that our own clients have sent, and that no other node may have.
    pub(super) fn clients_seats(&self) -> &Seats {
        &self.clients_seats
    }

    /// Takes out what is now worth a check, and drops what never will be. Peers need the pieces of the seats `sought`.
    pub(super) fn take_useful<P: Point>(&mut self, pool: &Pool<P>, sought: &Seats) -> Vec<Waiting> {
        let is_sought = !self.finer.is_empty() && !self.finer_seats.is_disjoint(sought);
        let mut useful: Vec<_> =
            self.finer.extract_if(.., |it| is_sought && !it.message.seats.is_disjoint(sought)).collect();
        let since = std::mem::replace(&mut self.tried_at, pool.next_serial());
        if since < self.tried_at && !self.crossing.is_empty() {
            self.crossing.retain(|it| !it.message.seats.is_subset(pool.seen()));
            useful.extend(self.crossing.extract_if(.., |it| pool.fit(&it.message) != Fit::Crosses));
        }
        useful
    }
}
