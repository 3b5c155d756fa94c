//! Rule 3: one duty's verified votes, as disjoint pieces that are only ever added or cut finer.
//!
//! BLS signatures add and subtract, but two sums that partly overlap cannot be joined. So a message fits only if
//! whatever it shares with the total is made of whole pieces, which can then be taken out of it.
//!
//! "Seen" spans all values, so that an equivocator cannot multiply what a node accepts. Overlap is judged within one
//! value, so that an equivocator cannot block a sum that holds it.

use std::cell::OnceCell;
use std::sync::Arc;

use types::Seats;

use crate::{Aggregate, CommitteeIndex, Form, Known, Message, Misfit, Point, Source, Value};

/// With more pieces than this, they are found by their seats. Most tallies have a few, and need no such index.
const FEW: usize = 12;

/// What a message would do to the pool, if it is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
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
pub(crate) struct Piece<P> {
    pub(crate) seats: Seats,
    pub(crate) point: P,
    /// Who gave it to us, and so may be able to cut it finer.
    pub(crate) from: Source,
    /// The single or batch that it is, if it is exactly one.
    pub(crate) original: Option<Arc<Message>>,
    /// Whether we had it from outside the committee's column, so that the column may have it from us alone.
    pub(crate) is_first_hand: bool,
    /// A later piece has a higher one.
    pub(crate) serial: u32,
    as_merge: OnceCell<Option<Arc<Message>>>,
}

/// Who gave a message, and whether that is at first hand.
pub(crate) type Giver = (Source, bool);

/// The votes for one value.
#[derive(Debug)]
pub(crate) struct Tally<P> {
    committee: CommitteeIndex,
    pub(crate) value: Arc<Value>,
    total: Known<P>,
    pieces: Vec<Piece<P>>,
    /// For each counted seat, the place of its piece. Empty while there are few.
    places: Vec<u16>,
}

#[derive(Debug)]
pub(crate) struct Pool<P> {
    seen: Seats,
    tallies: Vec<Tally<P>>,
    /// By serial, the tally and place of each piece that has been made.
    made: Vec<(u16, u16)>,
    /// Whether colluders have sent valid votes that would make a total the identity.
    has_met_cancelling: bool,
}

impl<P: Point> Tally<P> {
    pub(crate) fn total(&self) -> &Known<P> {
        &self.total
    }

    /// The place of each piece that holds any of these seats, and whether it holds no others.
    fn find(&self, seats: &Seats) -> Vec<(usize, bool)> {
        if self.places.is_empty() {
            let touching =
                self.pieces.iter().enumerate().filter(|(_, piece)| !piece.seats.is_disjoint(seats));
            return touching.map(|(place, piece)| (place, piece.seats.is_subset(seats))).collect();
        }
        let mut counts: Vec<(u16, usize)> = Vec::new();
        for run in self.total.seats.intersection(seats).runs() {
            let places = self.places[run.start.index()..run.end.index()].chunk_by(u16::eq);
            counts.extend(places.map(|same| (same[0], same.len())));
        }
        types::meter::words(seats.len() / 4 + counts.len());
        counts.sort_unstable();
        let found = counts
            .chunk_by(|a, b| a.0 == b.0)
            .map(|same| (usize::from(same[0].0), same.iter().map(|it| it.1).sum::<usize>()));
        found.map(|(place, count)| (place, count == self.pieces[place].seats.len())).collect()
    }

    /// The pieces that hold any of these seats.
    pub(crate) fn touching(&self, seats: &Seats) -> impl Iterator<Item = &Piece<P>> + use<'_, P> {
        self.find(seats).into_iter().map(|(place, _)| &self.pieces[place])
    }

    /// The pieces that hold some of these seats, and others too.
    pub(crate) fn straddling(&self, seats: &Seats) -> impl Iterator<Item = &Piece<P>> + use<'_, P> {
        let is_clear = self.total.seats.is_subset(seats) || self.total.seats.is_disjoint(seats);
        let found = if is_clear { Vec::new() } else { self.find(&self.smaller_side(seats).0) };
        found.into_iter().filter(|(_, is_inside)| !is_inside).map(|(place, _)| &self.pieces[place])
    }

    /// The sum of the pieces that lie wholly inside these seats.
    pub(crate) fn sum_inside(&self, seats: &Seats) -> Known<P> {
        if self.total.seats.is_subset(seats) {
            return self.total.clone();
        }
        let (side, is_inside) = self.smaller_side(seats);
        let mut sum = Known { seats: side.clone(), point: P::identity() };
        for (place, is_whole) in self.find(&side) {
            let piece = &self.pieces[place];
            match (is_whole, is_inside) {
                (false, true) => sum.seats.remove(&piece.seats),
                (false, false) => {
                    sum = Known { seats: sum.seats.union(&piece.seats), point: sum.point.plus(&piece.point) }
                }
                (true, _) => sum.point = sum.point.plus(&piece.point),
            }
        }
        if is_inside {
            sum
        } else {
            Known {
                seats: self.total.seats.difference(&sum.seats),
                point: self.total.point.minus(&sum.point),
            }
        }
    }

    /// The counted seats inside these or those outside, whichever are fewer, and whether it is the former.
    fn smaller_side(&self, seats: &Seats) -> (Seats, bool) {
        let inside = self.total.seats.intersection(seats);
        if 2 * inside.len() <= self.total.seats.len() {
            (inside, true)
        } else {
            (self.total.seats.difference(seats), false)
        }
    }

    /// These votes as a merge; none if that would be the identity. The sum of one vote is its single, which unlike a
    /// merge may be pushed to anyone.
    pub(crate) fn merge(&self, Known { seats, point }: Known<P>) -> Option<Arc<Message>> {
        let (committee, value) = (self.committee, self.value.clone());
        let form = if seats.len() == 1 { Form::Single } else { Form::Merge };
        (!point.is_identity())
            .then(|| Arc::new(Message { committee, value, seats, signature: point.to_bytes(), form }))
    }

    /// A piece as it is sent. A batch leaves its seals behind, which cost twenty times as much to check as its votes.
    pub(crate) fn message(&self, piece: &Piece<P>) -> Option<Arc<Message>> {
        let single = piece.original.clone().filter(|original| original.form == Form::Single);
        let merge = || self.merge(Known { seats: piece.seats.clone(), point: piece.point });
        single.or_else(|| piece.as_merge.get_or_init(merge).clone())
    }

    /// A piece as a single or batch, if it is one. The sum of one vote is its single.
    pub(crate) fn original(&self, piece: &Piece<P>) -> Option<Arc<Message>> {
        let single =
            || self.message(piece).map(|sum| Arc::new(Message { form: Form::Single, ..(*sum).clone() }));
        piece.original.clone().or_else(|| (piece.seats.len() == 1).then(single)?)
    }

    fn insert(&mut self, piece: Piece<P>) {
        self.pieces.push(piece);
        if self.pieces.len() > FEW {
            let first = if self.places.is_empty() { 0 } else { self.pieces.len() - 1 };
            self.places.resize(self.places.len().max(self.total.seats.end().index()), 0);
            for (piece, place) in self.pieces[first..].iter().zip(first as u16..) {
                piece
                    .seats
                    .runs()
                    .for_each(|run| self.places[run.start.index()..run.end.index()].fill(place));
            }
        }
    }
}

impl<P: Point> Pool<P> {
    pub(crate) fn new() -> Self {
        Pool { seen: Seats::new(), tallies: Vec::new(), made: Vec::new(), has_met_cancelling: false }
    }

    /// The seats that are counted under any value.
    pub(crate) fn seen(&self) -> &Seats {
        &self.seen
    }

    /// Every piece made from now on has at least this serial.
    pub(crate) fn next_serial(&self) -> u32 {
        self.made.len() as u32
    }

    pub(crate) fn tallies(&self) -> &[Tally<P>] {
        &self.tallies
    }

    pub(crate) fn tally(&self, value: &Value) -> Option<&Tally<P>> {
        self.tallies.iter().find(|tally| tally.value.root == value.root)
    }

    /// The pieces that hold any of these seats, under any value.
    pub(crate) fn touching<'a>(
        &'a self,
        seats: &'a Seats,
    ) -> impl Iterator<Item = (&'a Tally<P>, &'a Piece<P>)> {
        let tallies = self.tallies.iter().filter(|tally| !tally.total.seats.is_disjoint(seats));
        tallies.flat_map(|tally| tally.touching(seats).map(move |piece| (tally, piece)))
    }

    /// Whether a piece that holds any of these seats has a voter that is counted for another value too.
    pub(crate) fn has_equivocator_beside(&self, seats: &Seats) -> bool {
        let values_of = |piece: &Piece<P>| {
            self.tallies.iter().filter(|it| !it.total.seats.is_disjoint(&piece.seats)).count()
        };
        self.touching(seats).any(|(_, piece)| values_of(piece) > 1)
    }

    /// The pieces that have been made since the pool was at this serial.
    pub(crate) fn since(&self, serial: u32) -> impl Iterator<Item = (&Tally<P>, &Piece<P>)> {
        let made = self.made.iter().zip(0..).skip(serial as usize);
        made.filter_map(|(&(tally, place), serial)| {
            let tally = &self.tallies[usize::from(tally)];
            Some((tally, &tally.pieces[usize::from(place)])).filter(|(_, piece)| piece.serial == serial)
        })
    }

    /// The originals that one of our sums is made of and that hold a `wanted` vote, if it has no other pieces. Else the sum.
    pub(crate) fn originals_of(&self, sum: Arc<Message>, wanted: &Seats) -> Vec<Arc<Message>> {
        let originals = self.tally(&sum.value).filter(|_| sum.form == Form::Merge).and_then(|tally| {
            let pieces = tally.touching(&sum.seats).filter(|piece| !piece.seats.is_disjoint(wanted));
            pieces.map(|piece| tally.original(piece)).collect()
        });
        originals.unwrap_or_else(|| vec![sum])
    }

    /// The pieces that a message cuts across.
    pub(crate) fn in_the_way<'a>(&'a self, message: &'a Message) -> impl Iterator<Item = &'a Piece<P>> {
        self.tally(&message.value).into_iter().flat_map(|tally| tally.straddling(&message.seats))
    }

    /// The seats of those pieces that it does not hold.
    pub(crate) fn left_out_by(&self, message: &Message) -> Seats {
        self.in_the_way(message)
            .fold(Seats::new(), |all, piece| all.union(&piece.seats))
            .difference(&message.seats)
    }

    /// Whether all of a message's votes are counted under its own value.
    pub(crate) fn holds(&self, message: &Message) -> bool {
        self.tally(&message.value).is_some_and(|tally| message.seats.is_subset(&tally.total.seats))
    }

    pub(crate) fn fit(&self, message: &Message) -> Fit {
        let in_the_way = || self.in_the_way(message).count();
        match message.seats.is_subset(&self.seen) {
            false if in_the_way() == 0 => Fit::Adds,
            false => Fit::Crosses,
            true if self.holds(message) && in_the_way() == 1 => Fit::Cuts,
            true => Fit::Nothing,
        }
    }

    /// The part of a message that is whole pieces, and so is verified already.
    pub(crate) fn known(&self, message: &Message) -> Known<P> {
        let tally = self.tally(&message.value).filter(|tally| !tally.total.seats.is_disjoint(&message.seats));
        tally.map_or(Known::nothing(), |tally| tally.sum_inside(&message.seats))
    }

    /// Whether a message would make its total the identity. Such a one is valid and is never counted, so its copies
    /// could else have us check without end. To tell takes a compression, which is spared until one has come.
    pub(crate) fn is_cancelled_by(&self, message: &Message) -> bool {
        self.tally(&message.value).filter(|_| self.has_met_cancelling).is_some_and(|tally| {
            self.known(message).point.minus(&tally.total.point).to_bytes() == message.signature
        })
    }

    /// Counts a verified message that [`Fit::Adds`], and returns the seats that its tally gained.
    pub(crate) fn add(&mut self, message: &Arc<Message>, point: P, from: Giver) -> Result<Seats, Misfit> {
        let piece = self.piece_of(message, point, from);
        let before = self.tally(&message.value).map_or(P::identity(), |tally| tally.total.point);
        if point.is_identity() || before.plus(&piece.point).is_identity() {
            self.has_met_cancelling = true;
            return Err(Misfit::Identity);
        }
        self.seen.add(&message.seats);
        let (tally, gained) = (self.tally_of(message), piece.seats.clone());
        self.tallies[tally].total.add(&piece.seats, &piece.point);
        self.put(tally, None, piece);
        Ok(gained)
    }

    /// Cuts a piece along a verified message that [`Fit::Cuts`]. No total changes.
    pub(crate) fn cut(&mut self, message: &Arc<Message>, point: P, from: Giver) {
        let (part, tally) = (self.piece_of(message, point, from), self.tally_of(message));
        let (place, _) = self.tallies[tally].find(&part.seats)[0];
        let whole = &self.tallies[tally].pieces[place];
        let giver = (whole.from, whole.is_first_hand);
        let rest = Piece::new(whole.seats.difference(&part.seats), whole.point.minus(&part.point), giver);
        self.put(tally, None, part);
        self.put(tally, Some(place), rest);
    }

    /// The best aggregate for each value.
    pub(crate) fn best(&self) -> impl Iterator<Item = Aggregate<P>> + '_ {
        self.tallies.iter().map(|tally| {
            let Known { seats, point } = tally.total.clone();
            Aggregate { committee: tally.committee, value: tally.value.clone(), seats, point }
        })
    }

    /// What is left of a message without its known part.
    fn piece_of(&self, message: &Arc<Message>, point: P, from: Giver) -> Piece<P> {
        let known = self.known(message);
        if !known.seats.is_empty() {
            return Piece::new(message.seats.difference(&known.seats), point.minus(&known.point), from);
        }
        let piece = Piece::new(message.seats.clone(), point, from);
        match message.form {
            Form::Merge => Piece { as_merge: Some(message.clone()).into(), ..piece },
            _ => Piece { original: Some(message.clone()), ..piece },
        }
    }

    /// Keeps a piece, in a new place or in that of one that holds all its seats.
    fn put(&mut self, tally: usize, place: Option<usize>, piece: Piece<P>) {
        let (piece, of) = (Piece { serial: self.next_serial(), ..piece }, &mut self.tallies[tally]);
        self.made.push((tally as u16, place.unwrap_or(of.pieces.len()) as u16));
        match place {
            Some(place) => of.pieces[place] = piece,
            None => of.insert(piece),
        }
    }

    fn tally_of(&mut self, Message { committee, value, .. }: &Message) -> usize {
        self.tallies.iter().position(|tally| tally.value.root == value.root).unwrap_or_else(|| {
            let (committee, value) = (*committee, value.clone());
            self.tallies.push(Tally {
                committee,
                value,
                total: Known::nothing(),
                pieces: Vec::new(),
                places: Vec::new(),
            });
            self.tallies.len() - 1
        })
    }
}

impl<P> Piece<P> {
    fn new(seats: Seats, point: P, (from, is_first_hand): Giver) -> Self {
        Piece { seats, point, from, is_first_hand, original: None, serial: 0, as_merge: OnceCell::new() }
    }
}
