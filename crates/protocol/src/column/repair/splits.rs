//! Rule 8: when our own batch is split into singles.
//!
//! Only a key that is in two signers can make anything valid cut across an honest batch. So a batch is split only on such
//! proof, and only along it. Otherwise anyone could have singles made, and use those to cut across honest pieces.

use std::sync::Arc;

use types::Seats;

use crate::column::io::Io;
use crate::column::quotas::{PROOFS_PER_DUTY, spend};
use crate::{Message, Output};

/// One duty's own batches.
#[derive(Debug, Default)]
pub(crate) struct Splits {
    batches: Vec<Arc<Message>>,
    split: Seats,
    proofs: usize,
}

impl Splits {
    pub(crate) fn note(&mut self, batch: &Arc<Message>) {
        self.batches.push(batch.clone());
    }

    /// Our batches that these seats cut across, each with the seats in both that are not singles yet.
    fn crossed<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = (&'a Arc<Message>, Seats)> {
        let crossed =
            self.batches.iter().filter(|it| !it.seats.is_subset(seats) && !seats.is_subset(&it.seats));
        let shared = crossed.map(|batch| (batch, batch.seats.intersection(seats).difference(&self.split)));
        shared.filter(|(_, shared)| !shared.is_empty())
    }

    /// Whether something with these seats would be proof, if it were valid.
    pub(crate) fn is_crossed_by(&self, seats: &Seats) -> bool {
        self.proofs < PROOFS_PER_DUTY && self.crossed(seats).next().is_some()
    }

    /// Whether our signer or client has been asked to send these seats apart.
    pub(crate) fn has_asked_for(&self, seats: &Seats) -> bool {
        seats.is_subset(&self.split)
    }

    /// Something with these seats has been verified.
    pub(crate) fn split_along<P>(&mut self, seats: &Seats, io: &mut Io<P>) {
        for (batch, shared) in
            self.crossed(seats).map(|(batch, shared)| (batch.clone(), shared)).collect::<Vec<_>>()
        {
            self.split(&batch, shared, io);
        }
    }

    /// A peer needs just these seats.
    pub(crate) fn split_out<P>(&mut self, seats: &Seats, io: &mut Io<P>) {
        for batch in self.batches.clone().iter().filter(|it| !it.seats.is_subset(seats)) {
            let part = batch.seats.intersection(seats).difference(&self.split);
            if !part.is_empty() && self.proofs < PROOFS_PER_DUTY {
                self.split(batch, part, io);
            }
        }
    }

    fn split<P>(&mut self, batch: &Message, part: Seats, io: &mut Io<P>) {
        spend(&mut self.proofs, PROOFS_PER_DUTY);
        self.split.add(&part);
        io.emit(Output::Split(batch.committee, batch.value.clone(), part));
    }
}
