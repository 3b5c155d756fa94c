//! What became of this node's own votes in the last slots: those of its signer and of its API clients.
//!
//! A vote that is in our own aggregate may have gone nowhere. So it counts as delivered only once a roster peer has
//! shown it back to us. That is the peer's word, and does not prove that every node has it.
//!
//! Writers hold the lock for one message's votes. Readers take whole slots by reference count, and hold it no longer.

mod fate;
mod record;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use types::{Slot, ValidatorIndex};

pub(crate) use self::fate::{Fate, Outcome};
pub(crate) use self::record::{Confirmation, OwnVote, Place, SlotEnd, SlotRecord, Stage};
use crate::history::{Best, KEPT_SLOTS};

/// About 20 MB. A node with over 4,000 votes a slot keeps fewer slots.
const KEPT_VOTES: usize = 256_000;
/// The next slot and the running one, beside those that have ended.
const OPEN_SLOTS: usize = 2;

#[derive(Default)]
pub(crate) struct Ledger(Mutex<BTreeMap<Slot, Arc<SlotRecord>>>);

impl Ledger {
    /// Starts a slot's record, and drops the oldest that no longer fit.
    pub(crate) fn open(&self, slot: Slot) {
        let mut slots = self.0.lock();
        // One that ended empty is given again if the clock had only leapt over it.
        Arc::make_mut(slots.entry(slot).or_default()).end.take_if(|end| end.votes == 0);
        let mut votes: usize = slots.values().map(|record| record.votes.len()).sum();
        while slots.len() > KEPT_SLOTS + OPEN_SLOTS || (votes > KEPT_VOTES && slots.len() > 2 * OPEN_SLOTS) {
            votes -= slots.pop_first().map_or(0, |(_, record)| record.votes.len());
        }
    }

    /// Changes these validators' entries, which are made if they are new. Does nothing for a slot that is not kept.
    pub(crate) fn update(
        &self,
        slot: Slot,
        voters: impl IntoIterator<Item = (ValidatorIndex, Place)>,
        change: impl Fn(&mut OwnVote),
    ) {
        if let Some(record) = self.0.lock().get_mut(&slot).map(Arc::make_mut) {
            for (validator, place) in voters {
                change(record.votes.entry(validator).or_insert(OwnVote { place, ..OwnVote::default() }));
            }
        }
    }

    /// The embedded signer has these duties.
    pub(crate) fn due(&self, slot: Slot, duties: &[signer::Duty]) {
        let voter =
            |it: &signer::Duty| (it.validator, Place { committee: it.committee, position: it.position });
        self.update(slot, duties.iter().map(voter), |vote| vote.is_signers = true);
    }

    /// It has refused these of them.
    pub(crate) fn not_signed(&self, slot: Slot, validators: &[ValidatorIndex], why: &signer::Refusal) {
        let stage = Stage::NotSigned(why.clone().into());
        if let Some(record) = self.0.lock().get_mut(&slot).map(Arc::make_mut) {
            for validator in validators {
                record.votes.entry(*validator).and_modify(|vote| vote.reach(stage.clone(), true));
            }
        }
    }

    pub(crate) fn close(&self, slot: Slot, end: SlotEnd, aggregates: Arc<[Best]>) -> Arc<SlotRecord> {
        let mut slots = self.0.lock();
        let record = slots.entry(slot).or_default();
        let closed = Arc::make_mut(record);
        (closed.end, closed.aggregates) = (Some(end), aggregates);
        record.clone()
    }

    pub(crate) fn slot(&self, slot: Slot) -> Option<Arc<SlotRecord>> {
        self.0.lock().get(&slot).cloned()
    }

    /// The slots that have ended, oldest first.
    pub(crate) fn ended(&self) -> Vec<(Slot, Arc<SlotRecord>)> {
        let slots = self.0.lock();
        slots.iter().filter(|(_, it)| it.end.is_some()).map(|(slot, it)| (*slot, it.clone())).collect()
    }
}
