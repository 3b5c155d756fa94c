//! Rule 4: one duty's verified votes, as disjoint pieces that are only ever added or cut finer.
//!
//! BLS signatures add and subtract, but two sums that partly overlap cannot be joined. So a message fits only if
//! whatever it shares with the total is made of whole pieces, which can then be taken out of it.
//!
//! "Seen" spans all values, so that an equivocator cannot multiply what a node accepts. Overlap is judged within one
//! value, so that an equivocator cannot block a sum that holds it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use types::{Seat, Seats};

use crate::{Aggregate, CommitteeIndex, Form, Known, Message, Misfit, Point, Source, Value};

/// A piece that spans more seats than this is looked at in every search. The others are found by their first seat.
const WIDE: usize = 256;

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

/// Verified votes whose summed signature is known.
#[derive(Debug)]
pub(super) struct Piece<P> {
    pub(super) seats: Seats,
    pub(super) point: P,
    /// Who gave it to us, and so may be able to cut it finer.
    pub(super) from: Source,
    /// The single or batch that it is, if it is exactly one.
    pub(super) original: Option<Arc<Message>>,
    /// A later piece has a higher one.
    pub(super) serial: u32,
    as_merge: OnceCell<Option<Arc<Message>>>,
}

/// The votes for one value.
#[derive(Debug)]
pub(super) struct Tally<P> {
    committee: CommitteeIndex,
    pub(super) value: Arc<Value>,
    total: Known<P>,
    /// By whether they are wide, and their first seat.
    pieces: BTreeMap<(bool, Seat), Piece<P>>,
}

#[derive(Debug)]
pub(super) struct Pool<P> {
    seen: Seats,
    tallies: Vec<Tally<P>>,
    next_serial: u32,
}

impl<P: Point> Tally<P> {
    pub(super) fn total(&self) -> &Known<P> {
        &self.total
    }

    /// The pieces that hold any of these seats.
    pub(super) fn touching<'a>(&'a self, seats: &Seats) -> impl Iterator<Item = &'a Piece<P>> {
        let earliest = Seat::from_index(seats.first().map_or(0, Seat::index).saturating_sub(WIDE));
        let narrow = self.pieces.range((false, earliest)..(false, seats.end()));
        let wide = self.pieces.range((true, Seat(0))..(true, seats.end()));
        narrow.chain(wide).map(|(_, piece)| piece).filter(|piece| !piece.seats.is_disjoint(seats))
    }

    /// The pieces that hold some of these seats, and others too.
    pub(super) fn straddling<'a>(&'a self, seats: &Seats) -> impl Iterator<Item = &'a Piece<P>> {
        let is_clear = self.total.seats.is_subset(seats) || self.total.seats.is_disjoint(seats);
        let touching = (!is_clear).then(|| self.touching(seats));
        touching.into_iter().flatten().filter(|piece| !piece.seats.is_subset(seats))
    }

    /// The sum of the pieces that lie wholly inside these seats.
    pub(super) fn sum_inside(&self, seats: &Seats) -> Known<P> {
        if self.total.seats.is_subset(seats) {
            return self.total.clone();
        }
        let mut inside = self.total.seats.intersection(seats);
        self.straddling(seats).for_each(|piece| inside.remove(&piece.seats));
        let sum = |seats| self.touching(seats).fold(P::identity(), |sum, piece| sum.plus(&piece.point));
        let point = if 2 * inside.len() <= self.total.seats.len() {
            sum(&inside)
        } else {
            self.total.point.minus(&sum(&self.total.seats.difference(&inside)))
        };
        Known { seats: inside, point }
    }

    /// These votes as a merge; none if that would be the identity.
    pub(super) fn merge(&self, Known { seats, point }: Known<P>) -> Option<Arc<Message>> {
        let (committee, value) = (self.committee, self.value.clone());
        (!point.is_identity())
            .then(|| Arc::new(Message { committee, value, seats, signature: point.to_bytes(), form: Form::Merge }))
    }

    /// A piece as it is sent. A batch leaves its seals behind, which cost twenty times as much to check as its votes.
    pub(super) fn message(&self, piece: &Piece<P>) -> Option<Arc<Message>> {
        let single = piece.original.clone().filter(|original| original.form == Form::Single);
        let merge = || self.merge(Known { seats: piece.seats.clone(), point: piece.point });
        single.or_else(|| piece.as_merge.get_or_init(merge).clone())
    }

    fn insert(&mut self, piece: Piece<P>) {
        self.pieces.insert(key(&piece.seats), piece);
    }
}

fn key(seats: &Seats) -> (bool, Seat) {
    let first = seats.first().expect("no piece is empty");
    (seats.end().index() - first.index() > WIDE, first)
}

impl<P: Point> Pool<P> {
    pub(super) fn new() -> Self {
        Pool { seen: Seats::new(), tallies: Vec::new(), next_serial: 0 }
    }

    /// The seats that are counted under any value.
    pub(super) fn seen(&self) -> &Seats {
        &self.seen
    }

    /// Every piece made from now on has at least this serial.
    pub(super) fn next_serial(&self) -> u32 {
        self.next_serial
    }

    pub(super) fn tallies(&self) -> &[Tally<P>] {
        &self.tallies
    }

    pub(super) fn tally(&self, value: &Value) -> Option<&Tally<P>> {
        self.tallies.iter().find(|tally| tally.value.root == value.root)
    }

    /// The pieces that hold any of these seats, under any value.
    pub(super) fn touching<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = (&'a Tally<P>, &'a Piece<P>)> {
        let tallies = self.tallies.iter().filter(|tally| !tally.total.seats.is_disjoint(seats));
        tallies.flat_map(|tally| tally.touching(seats).map(move |piece| (tally, piece)))
    }

    /// The pieces that a message cuts across.
    pub(super) fn in_the_way<'a>(&'a self, message: &'a Message) -> impl Iterator<Item = &'a Piece<P>> {
        self.tally(&message.value).into_iter().flat_map(|tally| tally.straddling(&message.seats))
    }

    /// Whether all of a message's votes are counted under its own value.
    pub(super) fn holds(&self, message: &Message) -> bool {
        self.tally(&message.value).is_some_and(|tally| message.seats.is_subset(&tally.total.seats))
    }

    pub(super) fn fit(&self, message: &Message) -> Fit {
        let in_the_way = || self.in_the_way(message).take(2).count();
        match message.seats.is_subset(&self.seen) {
            false if in_the_way() == 0 => Fit::Adds,
            false => Fit::Crosses,
            true if self.holds(message) && in_the_way() == 1 => Fit::Cuts,
            true => Fit::Nothing,
        }
    }

    /// The part of a message that is whole pieces, and so is verified already.
    pub(super) fn known(&self, message: &Message) -> Known<P> {
        let tally = self.tally(&message.value).filter(|tally| !tally.total.seats.is_disjoint(&message.seats));
        tally.map_or(Known::nothing(), |tally| tally.sum_inside(&message.seats))
    }

    /// Counts a verified message that [`Fit::Adds`], and returns the seats that its tally gained.
    pub(super) fn add(&mut self, message: &Arc<Message>, point: P, from: Source) -> Result<Seats, Misfit> {
        let piece = self.piece_of(message, point, from);
        let before = self.tally(&message.value).map_or(P::identity(), |tally| tally.total.point);
        if point.is_identity() || before.plus(&piece.point).is_identity() {
            return Err(Misfit::Identity);
        }
        self.seen.add(&message.seats);
        let (tally, gained) = (self.tally_mut(message), piece.seats.clone());
        tally.total.add(&piece.seats, &piece.point);
        tally.insert(piece);
        Ok(gained)
    }

    /// Cuts a piece along a verified message that [`Fit::Cuts`]. No total changes.
    pub(super) fn cut(&mut self, message: &Arc<Message>, point: P, from: Source) {
        let whole = key(&self.in_the_way(message).next().expect("it cuts one piece").seats);
        let part = self.piece_of(message, point, from);
        let whole = self.tally_mut(message).pieces.remove(&whole).expect("it was just found");
        let rest = self.piece(whole.seats.difference(&part.seats), whole.point.minus(&part.point), whole.from);
        [part, rest].into_iter().for_each(|piece| self.tally_mut(message).insert(piece));
    }

    /// The best aggregate for each value.
    pub(super) fn best(&self) -> impl Iterator<Item = Aggregate<P>> + '_ {
        self.tallies.iter().map(|tally| {
            let Known { seats, point } = tally.total.clone();
            Aggregate { committee: tally.committee, value: tally.value.clone(), seats, point }
        })
    }

    /// What is left of a message without its known part.
    fn piece_of(&mut self, message: &Arc<Message>, point: P, from: Source) -> Piece<P> {
        let known = self.known(message);
        if !known.seats.is_empty() {
            return self.piece(message.seats.difference(&known.seats), point.minus(&known.point), from);
        }
        let piece = self.piece(message.seats.clone(), point, from);
        match message.form {
            Form::Merge => Piece { as_merge: Some(message.clone()).into(), ..piece },
            _ => Piece { original: Some(message.clone()), ..piece },
        }
    }

    fn piece(&mut self, seats: Seats, point: P, from: Source) -> Piece<P> {
        self.next_serial += 1;
        Piece { seats, point, from, original: None, serial: self.next_serial - 1, as_merge: OnceCell::new() }
    }

    fn tally_mut(&mut self, Message { committee, value, .. }: &Message) -> &mut Tally<P> {
        let index = self.tallies.iter().position(|tally| tally.value.root == value.root).unwrap_or_else(|| {
            let (committee, value) = (*committee, value.clone());
            self.tallies.push(Tally { committee, value, total: Known::nothing(), pieces: BTreeMap::new() });
            self.tallies.len() - 1
        });
        &mut self.tallies[index]
    }
}
