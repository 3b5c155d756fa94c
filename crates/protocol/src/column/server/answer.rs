//! Rule 5: what to answer to "here is what I hold", in sums that are sure to fit that.

use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use crate::column::tally::{Piece, Pool};
use crate::wire::{Want, WantKind};
use crate::{Committee, Message, Point, Row};

/// About two frames of pieces.
const FEW: usize = 20;
/// More than a row of sealing sources has originals for one committee.
const MANY: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Answer {
    pub(crate) messages: Vec<Arc<Message>>,
    /// Wanted votes that are in a piece which the asker partly holds.
    pub(crate) stuck: Seats,
    /// Those of the messages that are whole totals, and stand for late votes.
    pub(crate) wholes: Vec<Arc<Message>>,
}

impl Answer {
    /// A late wave fills most holes of a total. The whole is then shorter than its news, and has fewer keys to add.
    pub(crate) fn shorten<P: Point>(&mut self, pool: &Pool<P>, owed: &Seats, held_back: &Seats) {
        let is_long = |it: &&mut Arc<Message>| it.seats.run_count() > MANY && it.seats.is_disjoint(owed);
        for news in self.messages.iter_mut().take_while(|_| self.stuck.is_empty()).filter(is_long) {
            let Some(tally) = pool.tally(&news.value) else { continue };
            let all = tally.total().seats.difference(held_back);
            if all.run_count() < news.seats.run_count()
                && let Some(whole) = tally.merge(tally.sum_inside(&all))
            {
                *news = whole.clone();
                self.wholes.push(whole);
            }
        }
    }
}

/// For each value, one sum of the pieces that the asker wholly lacks. If it partly holds a piece, and we hold nearly
/// all that it does, the total goes first, since that may make a cut needless. If we hold all that it does, and the
/// total `may_cover` that, nothing is stuck. `size` is the committee's.
pub(crate) fn rest<P: Point>(
    want: &Want,
    pool: &Pool<P>,
    held_back: &Seats,
    size: usize,
    may_cover: bool,
) -> Answer {
    let mut answer = Answer::default();
    let wanted = want.wanted.difference(held_back);
    for tally in pool.tallies().iter().filter(|tally| !tally.total().seats.is_disjoint(&wanted)) {
        let (mut usable, mut stuck) = (wanted.clone(), Seats::new());
        for piece in tally.straddling(&wanted) {
            // The asker can take its own originals out of a sum.
            if piece.seats.difference(&wanted).is_subset(&want.loose) {
                usable.add(&piece.seats);
            } else {
                // The asker's own pieces may be finer than ours.
                answer.messages.extend(tally.message(piece).filter(|_| want.kind == WantKind::Fine));
                stuck.add(&piece.seats);
            }
        }
        if !stuck.is_empty() {
            let unseen = size - want.wanted.union(&want.loose).union(pool.seen()).len();
            if 16 * unseen <= size {
                answer
                    .messages
                    .extend(tally.merge(tally.sum_inside(&tally.total().seats.difference(held_back))));
            }
            if unseen == 0 && may_cover && want.kind != WantKind::Fine {
                continue;
            }
        }
        let pieces = (want.kind == WantKind::Fine)
            .then(|| tally.touching(&usable).filter(|piece| piece.seats.is_subset(&usable)));
        match pieces
            .map(|pieces| pieces.take(FEW + 1).collect::<Vec<_>>())
            .filter(|pieces| pieces.len() <= FEW)
        {
            Some(pieces) => {
                answer.messages.extend(pieces.into_iter().filter_map(|piece| tally.message(piece)))
            }
            None => answer.messages.extend(tally.merge(tally.sum_inside(&usable))),
        }
        answer.stuck.add(&stuck.intersection(&wanted));
    }
    answer.messages.retain(|message| !message.seats.is_disjoint(&wanted));
    answer
}

/// The pieces that hold any of these seats and are `ours` to give. Where a subtree has very many that lie inside the
/// seats, as it has when its sources send singles, they go as one sum.
pub(crate) fn pieces<P: Point>(
    wanted: &Seats,
    pool: &Pool<P>,
    members: &Committee,
    owed: &Seats,
    is_ours: impl Fn(&Piece<P>) -> bool,
) -> Vec<Arc<Message>> {
    let mut messages = Vec::new();
    for tally in pool.tallies().iter().filter(|tally| !tally.total().seats.is_disjoint(wanted)) {
        let mut groups: BTreeMap<(Option<Row>, bool), Vec<&Piece<P>>> = BTreeMap::new();
        for piece in tally.touching(wanted).filter(|piece| is_ours(piece)) {
            groups
                .entry((
                    members.common_home(&piece.seats).filter(|_| piece.seats.is_subset(wanted)),
                    piece.seats.is_disjoint(owed),
                ))
                .or_default()
                .push(piece);
        }
        for ((home, _), pieces) in groups {
            if home.is_some() && pieces.len() > MANY {
                let seats = pieces.iter().flat_map(|piece| piece.seats.iter()).collect();
                messages.extend(tally.merge(tally.sum_inside(&seats)));
            } else {
                messages.extend(pieces.into_iter().filter_map(|piece| tally.message(piece)));
            }
        }
    }
    messages
}
