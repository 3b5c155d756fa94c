//! Rule 7: how many frames of requests a node may send in one round. Each brings an answer and its check, so this is the
//! feedback that keeps repair from feeding on itself.

use rustc_hash::FxHashSet;

use crate::{Peer, Time};

#[derive(Debug, Default)]
pub(crate) struct Allowance {
    spent: usize,
    renews_at: Time,
    /// Who has been asked at this moment. More requests to them share a frame.
    sharing: (Time, FxHashSet<Peer>),
}

impl Allowance {
    pub(crate) fn renew(&mut self, until: Time) {
        (self.spent, self.renews_at) = (0, until);
    }

    pub(crate) fn renews_at(&self) -> Time {
        self.renews_at
    }

    /// Whether fewer than so many frames have left.
    pub(crate) fn is_under(&self, frames: usize) -> bool {
        self.spent < frames
    }

    pub(crate) fn spend(&mut self, to: Peer, now: Time) {
        if std::mem::replace(&mut self.sharing.0, now) != now {
            self.sharing.1.clear();
        }
        self.spent += usize::from(self.sharing.1.insert(to));
    }
}
