//! Verified votes with their summed signature, and sums of them.

use std::sync::Arc;

use types::Seats;

use crate::{Form, Known, Message, Point, Source};

/// Verified votes whose summed signature is known.
#[derive(Clone, Debug)]
pub struct Piece<P> {
    /// Who voted.
    pub seats: Seats,
    /// The sum of their signatures.
    pub point: P,
    /// Who gave it to us, and so should be able to cut it finer.
    pub from: Source,
    /// The single or batch that it is, if it is exactly one.
    pub original: Option<Arc<Message>>,
}

impl<P: Point> Piece<P> {
    /// All of a verified message.
    pub fn of(message: &Arc<Message>, point: P, from: Source) -> Self {
        let original = (message.form != Form::Merge).then(|| message.clone());
        Piece { seats: message.seats.clone(), point, from, original }
    }

    /// What is left when these of its votes are taken out.
    pub fn without(&self, seats: &Seats, point: &P) -> Self {
        let (seats, point) = (self.seats.difference(seats), self.point.minus(point));
        Piece { seats, point, from: self.from, original: None }
    }
}

impl<P: Point> Known<P> {
    /// No votes.
    pub fn nothing() -> Self {
        Known { seats: Seats::new(), point: P::identity() }
    }

    /// The sum of disjoint pieces.
    pub fn sum<'a>(pieces: impl IntoIterator<Item = &'a Piece<P>>) -> Self {
        let mut sum = Known::nothing();
        pieces.into_iter().for_each(|piece| sum.add(&piece.seats, &piece.point));
        sum
    }

    /// Adds votes, none of which may be in the sum yet.
    pub fn add(&mut self, seats: &Seats, point: &P) {
        assert!(self.seats.is_disjoint(seats), "a vote would be counted twice");
        self.seats.add(seats);
        self.point = self.point.plus(point);
    }
}
