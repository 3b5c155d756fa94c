//! Unchecked messages that are of no use now, but may be: those that cut across our pieces, and originals of votes that
//! we hold only inside a sum. They cost no check until they add a vote, or make a cut that a peer needs.
//!
//! Two that each cut across a piece may hold it whole between them, and are then counted as one sum.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use types::Seats;

use super::pool::{Fit, Pool};
use crate::column::handover::{Route, Waiting};
use crate::column::policy::{
    CROSSING_PER_DUTY, CROSSING_PER_SENDER, JOINS_PER_DUTY, SHELVED_PER_DUTY, SHELVED_PER_SENDER, payer,
    spend,
};
use crate::{Committee, Form, Known, Message, Peer, Point, SignatureBytes, Source};

/// One duty's shelf.
#[derive(Debug, Default)]
pub(crate) struct Shelf {
    crossing: Vec<Waiting>,
    /// The serial of the pool's next piece when those were last tried.
    tried_at: u32,
    finer: Vec<Waiting>,
    finer_seats: Seats,
    clients_seats: Seats,
    needed: FxHashSet<SignatureBytes>,
    /// Clients' repeats from after the deadline, until they may be needed apart.
    repeats: Vec<Waiting>,
    finer_from: FxHashMap<Source, usize>,
    /// The latest merges that would only cut a piece.
    parts: Vec<Waiting>,
    /// What another sender's merge can be joined with once it has been checked, and whether it has.
    proofs: Vec<(Arc<Message>, bool)>,
}

impl Shelf {
    /// Keeps a message that cuts across a piece, in place of its sender's oldest if need be. Returns whether it is new.
    pub(crate) fn put_crossing(&mut self, waiting: Waiting) -> bool {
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
    pub(crate) fn crossing(&self) -> impl Iterator<Item = &Waiting> {
        self.crossing.iter()
    }

    /// Those of them that still hold an unseen vote.
    pub(crate) fn with_unseen<P: Point>(&self, pool: &Pool<P>) -> impl Iterator<Item = &Waiting> {
        self.crossing().filter(|it| !it.message.seats.is_subset(pool.seen()))
    }

    /// Keeps a merge that would cut a piece.
    pub(crate) fn put_part(&mut self, waiting: Waiting) {
        if self.parts.len() >= CROSSING_PER_SENDER {
            self.parts.remove(0);
        }
        self.parts.push(waiting);
    }

    /// What is worth a check now that a `new` message has been shelved: its sum with another, if that fits. A false sum
    /// is laid on the sender of its merge, so what anyone else sent is first checked by itself.
    pub(crate) fn join<P: Point>(
        &mut self,
        new: &Waiting,
        pool: &Pool<P>,
        members: &Committee,
    ) -> Option<Waiting> {
        let (message, tally) = (&new.message, pool.tally(&new.message.value)?);
        let missing = pool.left_out_by(message);
        let fits = |other: &&Waiting| {
            let both = || other.message.seats.union(&message.seats);
            missing.is_subset(&other.message.seats)
                && other.message.value == message.value
                && other.message.seats.is_disjoint(&message.seats)
                && !both().is_subset(pool.seen())
                && tally.straddling(&both()).next().is_none()
        };
        for other in self.crossing.iter().chain(&self.parts).filter(fits) {
            let seats = other.message.seats.union(&message.seats);
            let may_hold_both = |merge: &Waiting| {
                merge.message.form == Form::Merge
                    && (merge.route == Route::Answer || members.common_home(&seats).is_some())
            };
            for (merge, part) in [(new, other), (other, new)].into_iter().filter(|it| may_hold_both(it.0)) {
                let proof = self.proofs.iter().find(|it| it.0 == part.message).map(|it| it.1);
                if proof == Some(true) || (part.from == merge.from && part.message.form == Form::Merge) {
                    let [one, two] = [merge, part].map(|it| P::from_bytes(&it.message.signature));
                    let sum = tally.merge(Known { seats, point: one?.plus(&two?) })?;
                    return Some(Waiting {
                        message: sum,
                        is_late: merge.is_late && part.is_late,
                        ..merge.clone()
                    });
                }
                let may_be_checked = matches!(part.from, Source::Peer(Peer::Node(_)))
                    && !part.message.seats.is_subset(pool.seen());
                if may_be_checked && proof.is_none() && self.proofs.len() < JOINS_PER_DUTY {
                    self.proofs.push((part.message.clone(), false));
                    return Some(part.clone());
                }
            }
        }
        None
    }

    /// Whether a message is to be checked although it cuts across a piece.
    pub(crate) fn needs_proof_of(&self, message: &Message) -> bool {
        self.proofs.iter().any(|(it, is_proven)| !is_proven && **it == *message)
    }

    /// A message has been verified, for whatever purpose, and cannot be counted.
    pub(crate) fn prove(&mut self, message: &Arc<Message>) {
        let has_room = self.proofs.len() < 2 * JOINS_PER_DUTY;
        match self.proofs.iter_mut().find(|it| it.0 == *message) {
            Some(proof) => proof.1 = true,
            None => self.proofs.extend(has_room.then(|| (message.clone(), true))),
        }
    }

    pub(crate) fn has_proof_of(&self, message: &Message) -> bool {
        self.proofs.iter().any(|(it, is_proven)| *is_proven && **it == *message)
    }

    /// Keeps an original that would cut a piece.
    pub(crate) fn put_finer(&mut self, waiting: Waiting) {
        if self.finer.len() < SHELVED_PER_DUTY + self.needed.len()
            && spend(self.finer_from.entry(payer(waiting.from)).or_default(), SHELVED_PER_SENDER)
        {
            self.keep(waiting);
        }
    }

    /// The same for a client's that may be needed apart. There is room for one for each of the committee's `size` seats.
    pub(crate) fn put_needed(&mut self, waiting: Waiting, size: usize) {
        if self.needed.len() < size && self.needed.insert(waiting.message.signature) {
            self.keep(waiting);
        }
    }

    pub(crate) fn put_repeat(&mut self, waiting: Waiting) {
        if self.repeats.len() < SHELVED_PER_SENDER {
            self.repeats.push(waiting);
        }
    }

    /// Whether a message lies in a batch that we have counted as such, or in a piece that another is known to cut across.
    pub(crate) fn may_need_apart<P: Point>(&self, message: &Message, pool: &Pool<P>) -> bool {
        let is_crossed = |seats| self.crossing.iter().any(|it| !it.message.seats.is_disjoint(seats));
        pool.in_the_way(message).any(|piece| piece.original.is_some() || is_crossed(&piece.seats))
    }

    /// Looks again at the repeats, since a sum may have crossed their piece meanwhile.
    pub(crate) fn review_repeats<P: Point>(&mut self, pool: &Pool<P>, size: usize) {
        if self.crossing.is_empty() {
            return;
        }
        for repeat in std::mem::take(&mut self.repeats) {
            if self.may_need_apart(&repeat.message, pool) {
                self.put_needed(repeat, size)
            } else {
                self.repeats.push(repeat)
            }
        }
    }

    fn keep(&mut self, waiting: Waiting) {
        self.finer_seats.add(&waiting.message.seats);
        if waiting.from == Source::Api {
            self.clients_seats.add(&waiting.message.seats);
        }
        self.finer.push(Waiting { ticket: None, route: Route::Shelf, ..waiting });
    }

    /// The seats of all originals that have been kept.
    pub(crate) fn finer_seats(&self) -> &Seats {
        &self.finer_seats
    }

    /// The seats of those that our own clients have sent, and that no other node may have.
    pub(crate) fn clients_seats(&self) -> &Seats {
        &self.clients_seats
    }

    /// Takes out what is now worth a check, and drops what never will be. Peers need the pieces of the seats `sought`.
    pub(crate) fn take_useful<P: Point>(&mut self, pool: &Pool<P>, sought: &Seats) -> Vec<Waiting> {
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
