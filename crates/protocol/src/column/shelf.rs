//! Unchecked messages that are of no use now, but may be: sums that cut across our pieces, and originals of votes that
//! we hold only inside a sum. They cost no check until they add a vote, or make a cut that is needed.

use types::Seats;

use super::pool::{Fit, Pool};
use super::queue::Waiting;
use crate::{Form, Point};

const KEPT: usize = 1024;
const ORIGINALS_PER_SENDER: usize = 64;
const SUMS_PER_SENDER: usize = 4;

/// One duty's shelf.
#[derive(Debug, Default)]
pub(super) struct Shelf(Vec<Waiting>);

impl Shelf {
    pub(super) fn has(&self, waiting: &Waiting) -> bool {
        self.0.iter().any(|old| old.from == waiting.from && old.message == waiting.message)
    }

    /// A sender's newest takes the place of its oldest.
    pub(super) fn put(&mut self, waiting: Waiting) {
        let is_sum = waiting.message.form == Form::Merge;
        let is_like = |old: &Waiting| old.from == waiting.from && (old.message.form == Form::Merge) == is_sum;
        if self.has(&waiting) {
            return;
        }
        if self.0.iter().filter(|old| is_like(old)).count()
            >= if is_sum { SUMS_PER_SENDER } else { ORIGINALS_PER_SENDER }
        {
            self.0.iter().position(is_like).map(|oldest| self.0.remove(oldest));
        }
        if self.0.len() < KEPT {
            self.0.push(Waiting { ticket: None, ..waiting });
        }
    }

    /// Takes out what is now worth a check, and drops what never will be.
    pub(super) fn take_useful<P: Point>(&mut self, pool: &Pool<P>, sought: &Seats) -> Vec<Waiting> {
        let mut useful = Vec::new();
        self.0.retain(|waiting| {
            let message = &waiting.message;
            if message.form != Form::Merge
                && message.seats.is_subset(pool.seen())
                && message.seats.is_disjoint(sought)
            {
                return true;
            }
            let fit = pool.fit(message);
            if fit == Fit::Adds || (fit == Fit::Cuts && message.form != Form::Merge) {
                useful.push(waiting.clone());
            }
            fit == Fit::Crosses
        });
        useful
    }

    /// Those that hold an unseen vote.
    pub(super) fn crossing<'a>(&'a self, seen: &'a Seats) -> impl Iterator<Item = &'a Waiting> {
        self.0.iter().filter(|waiting| !waiting.message.seats.is_subset(seen))
    }
}
