//! What to answer to one request: sums that are sure to fit what the asker holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use super::pool::{Pool, Tally};
use crate::wire::{Want, WantKind};
use crate::{Committee, Form, Known, Message, Piece, Point, Source};

/// How coarse an answer may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Grain {
    /// The whole total, if that contains what the asker holds. Otherwise as `Patch`.
    Total,
    /// One sum of the pieces that the asker wholly lacks.
    Patch,
    /// One such sum for each subtree, so that a merger's pieces stay fine.
    Subtrees,
    /// Each such piece on its own.
    Pieces,
    /// Only singles and sealed batches, since nobody takes a merge from a builder.
    Originals,
}

#[derive(Debug, Default)]
pub(super) struct Answer {
    pub(super) messages: Vec<Arc<Message>>,
    /// Wanted votes that are in a piece which the asker partly holds.
    pub(super) stuck: Seats,
}

/// The totals that were last written out, since all of a row gets the same and each costs a compression.
#[derive(Debug, Default)]
pub(super) struct Totals(Vec<Arc<Message>>);

/// What a node can answer from, for one duty.
pub(super) struct Stock<'a, P> {
    pub(super) members: &'a Committee,
    pub(super) pool: &'a Pool<P>,
    /// Votes that nobody is to be told of yet.
    pub(super) held_back: &'a Seats,
    pub(super) totals: &'a mut Totals,
}

impl<P: Point> Stock<'_, P> {
    pub(super) fn answer(&mut self, want: &Want, grain: Grain) -> Answer {
        let mut answer = Answer::default();
        let wanted = if want.kind == WantKind::Only {
            want.wanted.clone()
        } else {
            want.wanted.difference(self.held_back)
        };
        if wanted.is_disjoint(self.pool.seen()) {
            return answer;
        }
        let usable = wanted.union(&want.loose);
        let contains_theirs = || usable.union(self.pool.seen()).len() == self.members.size();
        let is_total = grain == Grain::Total && contains_theirs();
        for tally in self.pool.tallies().iter().filter(|tally| !tally.total().seats.is_disjoint(&wanted)) {
            if is_total {
                answer.messages.extend(self.total(want, tally));
                continue;
            }
            let pieces = tally.inside(&usable).filter(|piece| !piece.seats.is_disjoint(&wanted));
            let sums = self.sums(want, tally, pieces, grain);
            let mut stuck = tally.total().seats.intersection(&wanted);
            sums.iter().for_each(|sum| stuck.remove(&sum.seats));
            answer.stuck.add(&stuck);
            answer.messages.extend(sums);
        }
        answer.messages.retain(|message| !message.seats.is_disjoint(&want.wanted));
        answer
    }

    fn total(&mut self, want: &Want, tally: &Tally<P>) -> Option<Arc<Message>> {
        let mut total = tally.total().clone();
        for piece in tally.inside(self.held_back) {
            total =
                Known { seats: total.seats.difference(&piece.seats), point: total.point.minus(&piece.point) };
        }
        self.totals.0.retain(|old| old.value != tally.value || old.seats == total.seats);
        if self.totals.0.iter().all(|old| old.value != tally.value) {
            self.totals.0.extend(merge(want, tally, total));
        }
        self.totals.0.iter().find(|message| message.value == tally.value).cloned()
    }

    fn sums<'p>(
        &self,
        want: &Want,
        tally: &Tally<P>,
        pieces: impl Iterator<Item = &'p Piece<P>>,
        grain: Grain,
    ) -> Vec<Arc<Message>> {
        let mut groups: BTreeMap<Option<usize>, Vec<&Piece<P>>> = BTreeMap::new();
        for (nth, piece) in pieces.enumerate() {
            let is_own = piece.original.is_some() && !matches!(piece.from, Source::Peer(_));
            let group = match grain {
                Grain::Total | Grain::Patch => None,
                Grain::Subtrees if !is_own => self.members.common_home(&piece.seats).map(usize::from),
                Grain::Subtrees | Grain::Pieces | Grain::Originals => Some(usize::MAX - nth),
            };
            groups.entry(group).or_default().push(piece);
        }
        let message = |pieces: Vec<&Piece<P>>| match pieces[..] {
            // Seals cost eight signatures to check, and are of use only to a merger that will put them in a cell.
            [Piece { original: Some(original), from, .. }]
                if original.form == Form::Single
                    || grain == Grain::Originals
                    || !matches!(from, Source::Peer(_)) =>
            {
                Some(original.clone())
            }
            _ if grain == Grain::Originals => None,
            _ => merge(want, tally, Known::sum(pieces)),
        };
        groups.into_values().filter_map(message).collect()
    }
}

fn merge<P: Point>(want: &Want, tally: &Tally<P>, Known { seats, point }: Known<P>) -> Option<Arc<Message>> {
    let (committee, value) = (want.committee, tally.value.clone());
    (!point.is_identity()).then(|| {
        Arc::new(Message { committee, value, seats, signature: point.to_bytes(), form: Form::Merge })
    })
}
