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
    /// The whole total, if that contains what the asker holds. Otherwise a patch: one sum of the pieces that it wholly lacks.
    Total,
    /// One such sum for each subtree, so that a merger's pieces stay fine.
    Subtrees,
    /// Each such piece on its own.
    Pieces,
    /// Only singles and sealed batches, since nobody takes a merge from a builder.
    Originals,
}

/// A total makes up for any that was lost, and is checked in its place. But for less news than this a patch is smaller.
pub(super) const SMALL_NEWS: f64 = 0.02;
const FEW: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Answer {
    pub(super) messages: Vec<Arc<Message>>,
    /// Wanted votes that are in a piece which the asker partly holds.
    pub(super) stuck: Seats,
    /// The wanted votes in it, if it is a patch in place of a total.
    pub(super) patch: Seats,
}

/// The last answer, with its question. Most followers hold the same, and each sum costs many additions.
#[derive(Debug, Default)]
pub(super) struct Memo(Option<(Want, Seats, Grain, Answer)>);

impl Memo {
    /// To be called whenever the stock changes.
    pub(super) fn forget(&mut self) {
        self.0 = None;
    }

    pub(super) fn answer<P: Point>(
        &mut self,
        stock: &Stock<'_, P>,
        want: &Want,
        again: &Seats,
        grain: Grain,
    ) -> Answer {
        self.0.take_if(|old| (&old.0, &old.1, old.2) != (want, again, grain));
        self.0
            .get_or_insert_with(|| (want.clone(), again.clone(), grain, stock.answer(want, again, grain)))
            .3
            .clone()
    }
}

/// What a node can answer from, for one duty.
pub(super) struct Stock<'a, P> {
    pub(super) members: &'a Committee,
    pub(super) pool: &'a Pool<P>,
    /// Votes that nobody is to be told of yet.
    pub(super) held_back: &'a Seats,
    /// Votes that are not passed on to this asker until they have been cut out of their sums.
    pub(super) doubtful: Seats,
}

impl<P: Point> Stock<'_, P> {
    /// If there is anything to say under a value, its pieces inside `again` are added.
    fn answer(&self, want: &Want, again: &Seats, grain: Grain) -> Answer {
        let mut answer = Answer::default();
        let wanted = if want.kind == WantKind::Only {
            want.wanted.clone()
        } else {
            want.wanted.difference(self.held_back)
        };
        let news = wanted.intersection(self.pool.seen());
        if news.is_empty() {
            return answer;
        }
        let contains_theirs =
            || wanted.union(&want.loose).union(self.pool.seen()).len() == self.members.size();
        let may_be_total = grain == Grain::Total && news.is_disjoint(&self.doubtful) && contains_theirs();
        let tallies = || self.pool.tallies().iter().filter(|tally| !tally.total().seats.is_disjoint(&news));
        if !may_be_total || (news.len() as f64) < SMALL_NEWS * self.members.size() as f64 {
            let sendable = news.union(again);
            let usable = sendable.union(&want.loose).difference(&self.doubtful);
            answer.stuck = news.clone();
            for tally in tallies() {
                let pieces = tally.inside(&usable).filter(|piece| !piece.seats.is_disjoint(&sendable));
                let pieces: Vec<_> = pieces.collect();
                // Others answer this asker too. A few pieces cost little more than their sum, and cannot cross theirs.
                let is_few = grain == Grain::Total && !may_be_total && pieces.len() <= FEW;
                answer.messages.extend(self.sums(
                    want,
                    tally,
                    pieces.into_iter(),
                    if is_few { Grain::Pieces } else { grain },
                ));
            }
            answer.messages.retain(|message| !message.seats.is_disjoint(&news));
            answer.messages.iter().for_each(|message| answer.stuck.remove(&message.seats));
            // The asker may be able to use a piece that we cannot cut: its own pieces may be finer, or for another value.
            if want.kind == WantKind::Only && grain == Grain::Pieces && !answer.stuck.is_empty() {
                for tally in tallies() {
                    let pieces: Vec<_> = tally.touching(&answer.stuck).take(FEW + 1).collect();
                    answer.messages.extend(self.sums(
                        want,
                        tally,
                        pieces.iter().copied().filter(|_| pieces.len() <= FEW),
                        grain,
                    ));
                }
            }
            if !may_be_total {
                return answer;
            }
            if answer.stuck.is_empty() {
                return Answer { patch: news, ..answer };
            }
        }
        Answer {
            messages: tallies().filter_map(|tally| self.total(want, tally)).collect(),
            ..Answer::default()
        }
    }

    fn total(&self, want: &Want, tally: &Tally<P>) -> Option<Arc<Message>> {
        let mut total = tally.total().clone();
        for piece in tally.inside(self.held_back) {
            total =
                Known { seats: total.seats.difference(&piece.seats), point: total.point.minus(&piece.point) };
        }
        merge(want, tally, total)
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
                Grain::Total => None,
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
