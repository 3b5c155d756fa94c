//! Rule 1: slots that ended with our own votes alone, of which no peer has shown that it heard.
//!
//! That is what a clock that is ahead makes of a slot, and then it is still to come. Its duties are kept whole, so that
//! it goes on with the same tallies and the same record of forwards.

use std::collections::VecDeque;

use types::Slot;

use crate::column::egress::Forwards;
use crate::column::fetcher::Unfinished;
use crate::column::merger::Cells;
use crate::column::policy::Scene;
use crate::column::source::Carrying;
use crate::column::tally::Duty;
use crate::{Point, Source};

/// A node that is only cut off has such slots too. So many are kept, and beyond the last no more votes than this.
const SLOTS: usize = 64;
const VOTES: usize = 16_384;

/// What the parts keep of one duty.
pub(super) struct Suspended<P> {
    pub(super) duty: Duty<P>,
    pub(super) forwards: Forwards,
    pub(super) carrying: Carrying,
    pub(super) cells: Cells,
    pub(super) repair: Unfinished,
}

impl<P: Point> Suspended<P> {
    /// Whether all its votes are our own, and no peer has asked for one or said that it has one.
    fn is_unheard(&self) -> bool {
        !self.carrying.has_receipt(&self.duty.own)
            && !self.duty.was_asked
            && self.duty.pool.since(0).all(|(_, piece)| !matches!(piece.from, Source::Peer(_)))
    }
}

struct Kept<P> {
    slot: Slot,
    seating: u32,
    duties: Vec<Suspended<P>>,
}

/// Oldest first.
pub(super) struct Unheard<P>(VecDeque<Kept<P>>);

impl<P: Point> Unheard<P> {
    pub(super) fn new() -> Self {
        Unheard(VecDeque::new())
    }

    /// A slot has ended with votes in these duties. They are kept if it is such a one.
    pub(super) fn offer(&mut self, scene: &Scene, duties: Vec<Suspended<P>>) {
        let has_peers = scene.place.anyone(0).next().is_some();
        if duties.is_empty() || !has_peers || !duties.iter().all(Suspended::is_unheard) {
            return;
        }
        self.0.push_back(Kept { slot: scene.slot(), seating: scene.view.seating, duties });
        while self.0.len() > SLOTS || (self.0.len() > 1 && self.votes() > VOTES) {
            self.0.pop_front();
        }
    }

    pub(super) fn has(&self, slot: Slot, seating: u32) -> bool {
        self.0.iter().any(|kept| (kept.slot, kept.seating) == (slot, seating))
    }

    /// The duties of the slot that had votes.
    pub(super) fn take(&mut self, slot: Slot) -> Vec<Suspended<P>> {
        let place = self.0.iter().position(|kept| kept.slot == slot);
        place.and_then(|place| self.0.remove(place)).map(|kept| kept.duties).unwrap_or_default()
    }

    fn votes(&self) -> usize {
        self.0.iter().flat_map(|kept| &kept.duties).map(|it| it.duty.pool.seen().len()).sum()
    }
}
