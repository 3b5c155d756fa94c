//! One duty's verified votes, as disjoint pieces that are only ever added or cut finer.
//!
//! BLS signatures add and subtract, but two sums that partly overlap cannot be joined. So a message fits only if
//! whatever it shares with the total is made of whole pieces, which can then be taken out of it.
//!
//! "Seen" spans all values, so that an equivocator cannot multiply what a node accepts. Overlap is judged within one
//! value, so that an equivocator cannot block a sum that holds it.

use std::collections::BTreeMap;
use std::sync::Arc;

use types::{Seat, Seats};

use crate::{Aggregate, CommitteeIndex, Form, Known, Message, Misfit, Piece, Point, Source, Value};

/// What a message would do to the pool, if it is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fit {
    /// It adds an unseen vote.
    Adds,
    /// It holds an unseen vote, but cuts across a piece.
    Crosses,
    /// It adds nothing, but cuts one piece in two.
    Cuts,
    /// It is of no use.
    Nothing,
}

/// The votes for one value.
#[derive(Debug)]
pub(super) struct Tally<P> {
    pub(super) value: Arc<Value>,
    total: Known<P>,
    /// By their first seat.
    pieces: BTreeMap<Seat, Piece<P>>,
}

#[derive(Debug)]
pub(super) struct Pool<P> {
    seen: Seats,
    tallies: Vec<Tally<P>>,
}

impl<P: Point> Tally<P> {
    pub(super) fn total(&self) -> &Known<P> {
        &self.total
    }

    pub(super) fn pieces(&self) -> impl Iterator<Item = &Piece<P>> {
        self.pieces.values()
    }

    /// The pieces that lie wholly inside these seats.
    pub(super) fn inside<'a>(&'a self, seats: &Seats) -> impl Iterator<Item = &'a Piece<P>> {
        let span = seats.first().unwrap_or(seats.end())..seats.end();
        self.pieces.range(span).map(|(_, piece)| piece).filter(|piece| piece.seats.is_subset(seats))
    }

    /// The pieces that hold any of these seats.
    pub(super) fn touching<'a>(&'a self, seats: &Seats) -> impl Iterator<Item = &'a Piece<P>> {
        self.pieces
            .range(..seats.end())
            .map(|(_, piece)| piece)
            .filter(|piece| !piece.seats.is_disjoint(seats))
    }

    /// The counted seats among these that are not in whole pieces.
    fn entangled(&self, seats: &Seats) -> Seats {
        if self.total.seats.is_subset(seats) || self.total.seats.is_disjoint(seats) {
            return Seats::new();
        }
        let shared = self.total.seats.intersection(seats);
        if self.inside(&shared).map(|piece| piece.seats.len()).sum::<usize>() == shared.len() {
            return Seats::new();
        }
        self.inside(&shared).fold(shared.clone(), |left, piece| left.difference(&piece.seats))
    }

    /// The sum of the whole pieces among these seats, given the counted seats that those leave out.
    fn shared(&self, seats: &Seats, entangled: &Seats) -> Known<P> {
        if self.total.seats.is_subset(seats) {
            return self.total.clone();
        }
        let seats = self.total.seats.intersection(seats).difference(entangled);
        Known { point: self.inside(&seats).fold(P::identity(), |sum, piece| sum.plus(&piece.point)), seats }
    }

    /// The first seat of the one piece that holds all these seats.
    fn holder(&self, seats: &Seats) -> Option<Seat> {
        let first = seats.first()?;
        let (key, piece) =
            self.pieces.range(..=first).rev().find(|(_, piece)| piece.seats.contains(first))?;
        seats.is_subset(&piece.seats).then_some(*key)
    }

    fn insert(&mut self, piece: Piece<P>) {
        self.pieces.insert(piece.seats.first().expect("no piece is empty"), piece);
    }
}

impl<P: Point> Pool<P> {
    pub(super) fn new() -> Self {
        Pool { seen: Seats::new(), tallies: Vec::new() }
    }

    /// The seats that are counted under any value.
    pub(super) fn seen(&self) -> &Seats {
        &self.seen
    }

    pub(super) fn tallies(&self) -> &[Tally<P>] {
        &self.tallies
    }

    pub(super) fn tally(&self, value: &Value) -> Option<&Tally<P>> {
        self.tallies.iter().find(|tally| tally.value.root == value.root)
    }

    /// Whether all of a message's votes are counted under its own value.
    pub(super) fn holds(&self, message: &Message) -> bool {
        self.tally(&message.value).is_some_and(|tally| message.seats.is_subset(&tally.total.seats))
    }

    pub(super) fn fit(&self, message: &Message) -> Fit {
        let (seats, tally) = (&message.seats, self.tally(&message.value));
        if !seats.is_subset(&self.seen) {
            let fits = tally.is_none_or(|tally| tally.entangled(seats).is_empty());
            return if fits { Fit::Adds } else { Fit::Crosses };
        }
        match tally.filter(|tally| seats.is_subset(&tally.total.seats)) {
            Some(tally) if tally.holder(&tally.entangled(seats)).is_some() => Fit::Cuts,
            _ => Fit::Nothing,
        }
    }

    /// The part of a message that [`Fit::Adds`] which is verified already.
    pub(super) fn known(&self, message: &Message) -> Known<P> {
        self.tally(&message.value)
            .map_or(Known::nothing(), |tally| tally.shared(&message.seats, &Seats::new()))
    }

    /// Counts a verified message that [`Fit::Adds`], and returns what its tally gained.
    pub(super) fn add(&mut self, message: &Arc<Message>, point: P, from: Source) -> Result<Known<P>, Misfit> {
        let piece = piece_of(message, point, from, &self.known(message));
        let before = self.tally(&message.value).map_or(P::identity(), |tally| tally.total.point);
        if point.is_identity() || before.plus(&piece.point).is_identity() {
            return Err(Misfit::Identity);
        }
        self.seen.add(&message.seats);
        let gained = Known { seats: piece.seats.clone(), point: piece.point };
        let tally = self.tally_mut(&message.value);
        tally.total.add(&gained.seats, &gained.point);
        tally.insert(piece);
        Ok(gained)
    }

    /// Cuts a piece along a verified message that [`Fit::Cuts`]. No total changes.
    pub(super) fn cut(&mut self, message: &Arc<Message>, point: P, from: Source) {
        let tally = self.tally_mut(&message.value);
        let entangled = tally.entangled(&message.seats);
        let part = piece_of(message, point, from, &tally.shared(&message.seats, &entangled));
        let whole =
            tally.holder(&entangled).and_then(|key| tally.pieces.remove(&key)).expect("it cuts one piece");
        let (seats, point) = (whole.seats.difference(&part.seats), whole.point.minus(&part.point));
        tally.insert(Piece { seats, point, from: whole.from, original: None });
        tally.insert(part);
    }

    /// The best aggregate for each value.
    pub(super) fn best(&self, committee: CommitteeIndex) -> impl Iterator<Item = Aggregate<P>> + '_ {
        self.tallies.iter().map(move |tally| {
            let Known { seats, point } = tally.total.clone();
            Aggregate { committee, value: tally.value.clone(), seats, point }
        })
    }

    fn tally_mut(&mut self, value: &Arc<Value>) -> &mut Tally<P> {
        let index =
            self.tallies.iter().position(|tally| tally.value.root == value.root).unwrap_or_else(|| {
                self.tallies.push(Tally {
                    value: value.clone(),
                    total: Known::nothing(),
                    pieces: BTreeMap::new(),
                });
                self.tallies.len() - 1
            });
        &mut self.tallies[index]
    }
}

/// What is left of a message without its known part.
fn piece_of<P: Point>(message: &Arc<Message>, point: P, from: Source, known: &Known<P>) -> Piece<P> {
    if known.seats.is_empty() {
        let original = (message.form != Form::Merge).then(|| message.clone());
        return Piece { seats: message.seats.clone(), point, from, original };
    }
    Piece {
        seats: message.seats.difference(&known.seats),
        point: point.minus(&known.point),
        from,
        original: None,
    }
}
