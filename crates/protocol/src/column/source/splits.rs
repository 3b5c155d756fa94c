//! Rule 8: when our own batch is split into singles.
//!
//! Only a key that is in two signers can make anything valid cut across an honest batch. So a batch is split only on such
//! proof, and at first only along it. Otherwise anyone could have singles made, and use those to cut across honest pieces.

use std::sync::Arc;

use types::Seats;

use crate::column::egress::Io;
use crate::column::policy::{OVERLAPS_PER_DUTY, SPLITS_PER_BATCH};
use crate::{Message, Output};

/// One duty's own batches.
#[derive(Debug, Default)]
pub(crate) struct Splits {
    /// Each, with how often it has been split.
    batches: Vec<(Arc<Message>, usize)>,
    split: Seats,
}

impl Splits {
    pub(crate) fn note(&mut self, batch: &Arc<Message>) {
        self.batches.push((batch.clone(), 0));
    }

    /// The places of our batches that these seats cut across, each with the seats in both that are not singles yet.
    fn crossed<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = (usize, Seats)> + 'a {
        self.parts(seats).filter(|(at, _)| !seats.is_subset(&self.batches[*at].0.seats))
    }

    /// The same for all of which they hold only a part, and that may still be split.
    fn parts<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = (usize, Seats)> + 'a {
        let open = self.batches.iter().enumerate().filter(|(_, (batch, times))| {
            *times < SPLITS_PER_BATCH && !batch.seats.is_disjoint(seats) && !batch.seats.is_subset(seats)
        });
        let shared =
            open.map(|(at, (batch, _))| (at, batch.seats.intersection(seats).difference(&self.split)));
        shared.filter(|(_, shared)| !shared.is_empty())
    }

    /// Whether something with these seats would be proof, if it were valid.
    pub(crate) fn is_crossed_by(&self, seats: &Seats) -> bool {
        self.crossed(seats).next().is_some()
    }

    /// Whether our signer or client has been asked to send these seats apart.
    pub(crate) fn has_asked_for(&self, seats: &Seats) -> bool {
        seats.is_subset(&self.split)
    }

    /// Something with these seats has been verified. A batch's last split is of all its votes, which then cross nothing.
    pub(crate) fn split_along<P>(&mut self, seats: &Seats, io: &mut Io<P>) {
        // A guest can give only originals, and its gatherers make room for only a few of its batches.
        let is_rest_lost = io.peers.is_guest && self.batches.len() > OVERLAPS_PER_DUTY;
        for (at, shared) in Vec::from_iter(self.crossed(seats)) {
            let (batch, times) = &self.batches[at];
            let is_last = is_rest_lost || times + 1 == SPLITS_PER_BATCH;
            self.split(at, if is_last { batch.seats.difference(&self.split) } else { shared }, io);
        }
    }

    /// A peer needs just these seats.
    pub(crate) fn split_out<P>(&mut self, seats: &Seats, io: &mut Io<P>) {
        for (at, part) in Vec::from_iter(self.parts(seats)) {
            self.split(at, part, io);
        }
    }

    fn split<P>(&mut self, at: usize, part: Seats, io: &mut Io<P>) {
        let (batch, times) = &mut self.batches[at];
        *times += 1;
        self.split.add(&part);
        io.emit(Output::Split(batch.committee, batch.value.clone(), part));
    }
}
