//! Rules 2 and 6: which of one duty's votes may be owed, and what digests say that we hold.

use types::Seats;

use super::marks::{History, covers_late};
use super::own::Own;
use super::pool::Pool;
use crate::Point;

#[derive(Debug, Default)]
pub(crate) struct Holding {
    /// The seats that anyone has sent as timely. Each piece lies wholly inside or outside them.
    owed: Seats,
    /// Whether any of them had been counted as late before that.
    were_any_late: bool,
    /// The late seats that anyone has sent as due to everyone by the slot's end.
    due_by_end: Seats,
    /// The seats of the sums that wait for their check. A slow node would else ask for them again, and mislead its peers.
    coming: Seats,
    /// Rule 13: the seats of a total that waits to be vouched for. Digests name them too.
    claimed: Option<Seats>,
    /// What we have held of the owed votes, and of all.
    histories: [History; 2],
}

impl Holding {
    pub(crate) fn owed(&self) -> &Seats {
        &self.owed
    }

    pub(crate) fn were_any_late(&self) -> bool {
        self.were_any_late
    }

    pub(crate) fn coming(&self) -> &Seats {
        &self.coming
    }

    pub(crate) fn history(&self, with_late: bool) -> &History {
        &self.histories[usize::from(with_late)]
    }

    /// What a digest with this salt is compared with.
    pub(crate) fn history_for(&self, salt: u16) -> &History {
        self.history(covers_late(salt))
    }

    /// These votes may be owed, and so may any that share a piece with them. Nobody's word makes a vote late again.
    pub(crate) fn owe<P: Point>(&mut self, seats: &Seats, pool: &Pool<P>) {
        if !seats.is_subset(&self.owed) {
            let counted = seats.difference(&self.owed).intersection(pool.seen());
            pool.touching(&counted).for_each(|(_, piece)| self.owed.add(&piece.seats));
            self.owed.add(seats);
        }
    }

    /// The same for a message that has yet to be counted. Returns whether any of its votes had been counted as late.
    pub(crate) fn owe_ahead<P: Point>(&mut self, seats: &Seats, pool: &Pool<P>) -> bool {
        let were_late = !seats.difference(&self.owed).is_disjoint(pool.seen());
        self.were_any_late |= were_late;
        self.owe(seats, pool);
        were_late
    }

    /// These late votes may have been cast by three-quarters slot. Returns those that have been taken for stragglers.
    pub(crate) fn owe_by_end(&mut self, seats: &Seats) -> Seats {
        let news = self.stragglers(seats);
        self.due_by_end.add(&news);
        news
    }

    /// Those of these seats that were cast later than that, by the word of all who have sent them.
    pub(crate) fn stragglers(&self, seats: &Seats) -> Seats {
        seats.difference(&self.owed).difference(&self.due_by_end)
    }

    /// Records what digests compare: the votes that the network has, as far as we know.
    pub(crate) fn note(&mut self, seen: &Seats, own: &Own) {
        let claimed = self.claimed.as_ref().map(|it| it.union(seen));
        let held = claimed.as_ref().unwrap_or(seen).union(&self.coming);
        let held = held.difference(&own.held_back).difference(&own.unshown);
        self.histories[0].note(held.intersection(&self.owed));
        self.histories[1].note(held);
    }

    /// What digests would say of the owed votes, if a total of these seats were counted.
    pub(crate) fn owed_with(&self, total: &Seats, seen: &Seats, own: &Own) -> Seats {
        seen.difference(&own.held_back).difference(&own.unshown).intersection(&self.owed).union(total)
    }

    pub(crate) fn claim(&mut self, total: Seats, seen: &Seats, own: &Own) {
        self.claimed = Some(total);
        self.note(seen, own);
    }

    /// The total that was claimed is being counted, or never will be.
    pub(crate) fn drop_claim(&mut self, seen: &Seats, own: &Own) {
        if self.claimed.take().is_some() {
            let held = seen.union(&self.coming);
            self.histories.iter_mut().for_each(|history| history.keep_within(&held));
            self.note(seen, own);
        }
    }

    pub(crate) fn claimed(&self) -> usize {
        self.claimed.as_ref().map_or(0, Seats::len)
    }

    /// A sum of these seats waits for its check. Returns how many are new.
    pub(crate) fn expect(&mut self, seats: &Seats, seen: &Seats, own: &Own) -> usize {
        let before = self.history(true).now().len();
        self.coming.add(seats);
        self.note(seen, own);
        self.history(true).now().len().saturating_sub(before)
    }

    /// A message of these seats will not be counted.
    pub(crate) fn expect_no_more(&mut self, seats: &Seats, seen: &Seats, own: &Own) {
        if !seats.is_disjoint(&self.coming) && !seats.intersection(&self.coming).is_subset(seen) {
            self.coming.remove(seats);
            let held = seen.union(&self.coming);
            self.histories.iter_mut().for_each(|history| history.keep_within(&held));
            self.note(seen, own);
        }
    }
}
