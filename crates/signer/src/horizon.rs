//! When something *new* may be signed, whatever the disk remembers.
//!
//! A signer cannot tell an old or wiped disk from a current one. So every life keeps to a ceiling, and every
//! life starts above the ceiling that earlier ones could have reached:
//!
//! | | ceiling | floor, where `H` is the last slot that an earlier life could have seen begin |
//! | --- | --- | --- |
//! | vote, membership | the slot has come by clock and feed | slot `H + 1` |
//! | seal | the slot before has come | slot `H + 2` |
//! | a vote's source | the highest that the feed has shown | the feed's first after slot `H` |
//!
//! The last line rules out surrounding a forgotten vote. It assumes that the chain's justified epoch never
//! falls.

use std::time::Duration;

use types::{Epoch, Slot, Spec};

use crate::Refusal;

/// An earlier life's clock may have been 250 ms fast, and this one's may be 250 ms slow.
pub const CLOCK_MARGIN: Duration = Duration::from_millis(500);

/// How far the chain feed has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The feed's current slot; none before genesis.
    pub slot: Option<Slot>,
    /// The highest source epoch among its values for that slot, once it has any.
    pub source: Option<Epoch>,
}

/// The first slot that has not begun.
fn slot_after(latest: Option<Slot>) -> Slot {
    latest.map_or(Slot(0), |slot| slot.saturating_add(1))
}

#[derive(Debug)]
pub(crate) struct Horizon {
    spec: Spec,
    first_vote: Slot,
    /// None until the feed has been heard.
    begun_by_feed: Option<Slot>,
    lowest_source: Option<Epoch>,
    highest_source: Option<Epoch>,
}

impl Horizon {
    /// `now` must be read after the folder is locked, when no earlier life can be running.
    pub(crate) fn new(spec: Spec, now: Duration) -> Self {
        let first_vote = slot_after(spec.slot_at(now + CLOCK_MARGIN));
        let lowest_source = (first_vote == Slot(0)).then_some(0);
        Horizon { spec, first_vote, begun_by_feed: None, lowest_source, highest_source: None }
    }

    pub(crate) fn follow(&mut self, progress: Progress) {
        let begun = slot_after(progress.slot);
        if self.begun_by_feed.is_none() && begun > self.first_vote {
            (self.first_vote, self.lowest_source) = (begun, None);
        }
        self.begun_by_feed = self.begun_by_feed.max(Some(begun));
        self.highest_source = self.highest_source.max(progress.source);
        if begun > self.first_vote && progress.source.is_some() {
            self.lowest_source = self.lowest_source.or(self.highest_source);
        }
    }

    pub(crate) fn first_vote(&self) -> Slot {
        self.first_vote
    }

    /// The latest slot that has come by both clock and feed.
    pub(crate) fn current(&self, now: Duration) -> Option<Slot> {
        slot_after(self.spec.slot_at(now)).min(self.begun_by_feed?).checked_sub(1)
    }

    pub(crate) fn bars_membership(&self, slot: Slot, now: Duration) -> Option<Refusal> {
        self.bars(slot, 0, now)
    }

    pub(crate) fn bars_seal(&self, slot: Slot, now: Duration) -> Option<Refusal> {
        self.bars(slot, 1, now)
    }

    pub(crate) fn bars_vote(&self, slot: Slot, source: Epoch, now: Duration) -> Option<Refusal> {
        self.bars(slot, 0, now).or(match self.lowest_source.zip(self.highest_source) {
            None => Some(Refusal::NotYet),
            Some((lowest, _)) if source < lowest => Some(Refusal::SurroundVote),
            Some((_, highest)) if source > highest => {
                Some(Refusal::BadValue("its source is ahead of the chain's"))
            }
            Some(_) => None,
        })
    }

    fn bars(&self, slot: Slot, slots_ahead: u64, now: Duration) -> Option<Refusal> {
        // Before genesis no slot had come, so an earlier life signed nothing at all.
        let first =
            if self.first_vote == Slot(0) { Slot(0) } else { self.first_vote.saturating_add(slots_ahead) };
        if slot < first {
            return Some(Refusal::Barred { first });
        }
        let has_come = self.current(now).is_some_and(|current| slot.saturating_sub(slots_ahead) <= current);
        (!has_come).then_some(Refusal::NotYet)
    }
}
