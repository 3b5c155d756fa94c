//! Rule 1: slots that ended with our own votes alone, of which no peer has shown that it heard.
//!
//! That is what a clock that is ahead makes of a slot, and then it is still to come. Its duties are kept whole, so that
//! it goes on with the same tallies and the same record of forwards.

use std::collections::VecDeque;

use types::Slot;

use super::duty::Duty;
use crate::Point;
use crate::column::policy::Scene;

/// A node that is only cut off has such slots too. So many are kept, and beyond the last no more votes than this.
const SLOTS: usize = 64;
const VOTES: usize = 16_384;

struct Kept<P> {
    slot: Slot,
    seating: u32,
    duties: Vec<Duty<P>>,
}

/// Oldest first.
pub(crate) struct Unheard<P>(VecDeque<Kept<P>>);

impl<P: Point> Unheard<P> {
    pub(crate) fn new() -> Self {
        Unheard(VecDeque::new())
    }

    /// A slot has ended with these duties. They are kept if it is such a one.
    pub(crate) fn offer(&mut self, scene: &Scene, mut duties: Vec<Duty<P>>) {
        duties.retain(|duty| !duty.pool.seen().is_empty());
        let has_peers = scene.place.anyone(0).next().is_some();
        if duties.is_empty() || !has_peers || !duties.iter().all(Duty::is_unheard) {
            return;
        }
        self.0.push_back(Kept { slot: scene.slot(), seating: scene.view.seating, duties });
        while self.0.len() > SLOTS || (self.0.len() > 1 && self.votes() > VOTES) {
            self.0.pop_front();
        }
    }

    pub(crate) fn has(&self, slot: Slot, seating: u32) -> bool {
        self.0.iter().any(|kept| (kept.slot, kept.seating) == (slot, seating))
    }

    /// The duties of the slot that had votes.
    pub(crate) fn take(&mut self, slot: Slot) -> Vec<Duty<P>> {
        let place = self.0.iter().position(|kept| kept.slot == slot);
        place.and_then(|place| self.0.remove(place)).map(|kept| kept.duties).unwrap_or_default()
    }

    fn votes(&self) -> usize {
        self.0.iter().flat_map(|kept| &kept.duties).map(|duty| duty.pool.seen().len()).sum()
    }
}
