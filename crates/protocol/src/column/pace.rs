//! Rule 10: when one duty's repair waits, because the next wave will bring more than it could.

use super::times::{SLACK, Times};
use crate::Time;

/// One in this many of a committee's votes, and no fewer than this, are more than stragglers.
pub(super) const MUCH: usize = 32;
/// So many votes at once, and a twelfth of the committee, may be singles that keep their mergers busy.
const FLOOD: usize = 400;

/// What a wave has brought.
#[derive(Clone, Copy, Debug)]
pub(super) struct Dose {
    pub(super) gained: usize,
    /// How many votes are held with it, and the committee's size.
    pub(super) held: usize,
    pub(super) size: usize,
}

#[derive(Debug, Default)]
pub(super) struct Pace {
    pouring_until: Time,
}

impl Pace {
    /// Until when the next wave is expected.
    pub(super) fn pouring_until(&self) -> Time {
        self.pouring_until
    }

    /// A column that mends a fault brings a little at a time, and its other mergers have no more.
    pub(super) fn trickled(&mut self, i_merge: bool, times: &Times, now: Time) {
        let (rounds, latest) =
            if i_merge { (1, times.last_call + SLACK) } else { (2, times.deadline - 20 * SLACK / 3) };
        self.pouring_until = (now + rounds * times.round() + SLACK).min(latest);
    }

    /// If a wave has brought much, and is not the first, more are likely to follow.
    pub(super) fn poured(
        &mut self,
        Dose { gained, held, size }: Dose,
        i_merge: bool,
        times: &Times,
        now: Time,
    ) {
        let is_slow = 2 * held < size && now > times.first_round && gained >= FLOOD;
        if gained < MUCH || now < times.first_total + SLACK || (held < 2 * gained && !is_slow) {
            return;
        }
        // A supplier may be dosing us to keep us from asking others, but has few large doses.
        let (rounds, latest) = match () {
            () if gained * MUCH < size => return,
            () if i_merge => (2, times.last_call + 2 * SLACK),
            () if gained >= (size / 12).max(FLOOD) => (4, times.last_call + 3 * SLACK),
            () => (2, times.last_call - 3 * SLACK),
        };
        self.pouring_until = self.pouring_until.max((now + rounds * times.round()).min(latest));
    }
}
