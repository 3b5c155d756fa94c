//! The tally: one duty's verified votes for one value, as disjoint pieces that only grow.
//!
//! BLS signatures add and subtract, but two sums that partly overlap cannot be joined. So the tally keeps
//! the pieces that its total was made from. A message fits if whatever it shares with the total is made of
//! whole pieces, which can then be taken out of it.

use std::sync::Arc;

use protocol::{Known, Message, Piece, Point, Source, Value};
use types::Seats;

/// Sums kept beside the pieces, at most. Each cost a request of our own, so this is rarely reached.
const MAX_SPARES: usize = 256;

/// All that a node has counted for one duty and value.
#[derive(Clone, Debug)]
pub struct Tally<P> {
    value: Arc<Value>,
    total: Known<P>,
    pieces: Vec<Piece<P>>,
    /// Verified sums of counted votes that cut across the pieces.
    spares: Vec<Piece<P>>,
}

impl<P: Point> Tally<P> {
    /// An empty tally.
    pub fn new(value: Arc<Value>) -> Self {
        Tally { value, total: Known::nothing(), pieces: Vec::new(), spares: Vec::new() }
    }

    /// What these votes are for.
    pub fn value(&self) -> &Arc<Value> {
        &self.value
    }

    /// Everything counted: the best aggregate.
    pub fn total(&self) -> &Known<P> {
        &self.total
    }

    /// The disjoint pieces that add up to the total.
    pub fn pieces(&self) -> &[Piece<P>] {
        &self.pieces
    }

    /// The counted part of `seats` with its signature, or none if `seats` cuts across what is held.
    pub fn shared(&self, seats: &Seats) -> Option<Known<P>> {
        if self.total.seats.is_subset(seats) {
            return Some(self.total.clone());
        }
        let shared = self.total.seats.intersection(seats);
        let (cover, missing) = self.cover(&shared);
        let point = || cover.iter().fold(P::identity(), |sum, piece| sum.plus(&piece.point));
        missing.is_empty().then(|| Known { point: point(), seats: shared })
    }

    /// Disjoint held sums that lie inside `want`, and the counted seats of `want` that they leave out.
    pub fn cover(&self, want: &Seats) -> (Vec<&Piece<P>>, Seats) {
        let held = self.total.seats.intersection(want);
        if held.is_empty() {
            return (Vec::new(), held);
        }
        let whole: Vec<_> = self.pieces.iter().filter(|piece| piece.seats.is_subset(&held)).collect();
        if whole.iter().map(|piece| piece.seats.len()).sum::<usize>() == held.len() {
            return (whole, Seats::new());
        }
        // Exact cover is hard in general. A spare was fetched to fill one gap, so these two orders find it.
        let mut spares: Vec<_> = self.spares.iter().filter(|spare| spare.seats.is_subset(&held)).collect();
        spares.sort_by_key(|spare| std::cmp::Reverse(spare.seats.len()));
        let pieces_first = fill(&held, whole.iter().chain(&spares).copied());
        if spares.is_empty() || pieces_first.1.is_empty() {
            return pieces_first;
        }
        let spares_first = fill(&held, spares.iter().chain(&whole).copied());
        if spares_first.1.len() < pieces_first.1.len() { spares_first } else { pieces_first }
    }

    /// Counts a verified message, given what [`Tally::shared`] says of it. Returns the newly counted seats.
    pub(crate) fn add(&mut self, message: &Arc<Message>, point: P, from: Source, shared: &Known<P>) -> Seats {
        let whole = Piece::of(message, point, from);
        let piece = if shared.seats.is_empty() { whole } else { whole.without(&shared.seats, &shared.point) };
        self.total.add(&piece.seats, &piece.point);
        self.pieces.push(piece.clone());
        piece.seats
    }

    /// Keeps a verified sum of votes that are all counted, to cut what is held finer. The total stays as it is.
    pub fn refine(&mut self, message: &Arc<Message>, point: P, from: Source) {
        assert!(message.seats.is_subset(&self.total.seats), "only counted votes can refine a tally");
        let (cover, missing) = self.cover(&message.seats);
        if missing.is_empty() {
            return;
        }
        let (whole, known) = (Piece::of(message, point, from), Known::sum(cover));
        let cut = if known.seats.is_empty() { whole } else { whole.without(&known.seats, &known.point) };
        match self.pieces.iter_mut().find(|piece| cut.seats.is_subset(&piece.seats)) {
            Some(piece) => {
                *piece = piece.without(&cut.seats, &cut.point);
                self.pieces.push(cut);
            }
            None if self.spares.len() < MAX_SPARES => self.spares.push(cut),
            None => {}
        }
    }
}

/// Takes each candidate that still fits. Returns those taken and the seats left over.
fn fill<'a, P>(seats: &Seats, candidates: impl Iterator<Item = &'a Piece<P>>) -> (Vec<&'a Piece<P>>, Seats) {
    let (mut taken, mut left) = (Vec::new(), seats.clone());
    for piece in candidates {
        if piece.seats.is_subset(&left) {
            left.remove(&piece.seats);
            taken.push(piece);
        }
    }
    (taken, left)
}
