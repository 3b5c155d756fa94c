//! What became of this node's own votes in the last slots: those of its signer, of its API clients, and of
//! the validators that the roster gives it.
//!
//! A vote that is in our own aggregate may have gone nowhere. So it counts as delivered only once a roster peer has
//! shown it back to us. That is the peer's word, and does not prove that every node has it. Beside a beacon chain
//! the blocks have the last word.
//!
//! Writers hold the lock for one message's votes. Readers take whole slots by reference count, and hold it no longer.

mod fate;
mod lateness;
mod record;
#[cfg(test)]
mod tests;
mod vote;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chain::Committees;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use types::{Slot, ValidatorIndex};

pub(crate) use self::fate::{Fate, Outcome, commonest};
pub(crate) use self::lateness::Delay;
pub(crate) use self::record::{LaterBlocks, SlotEnd, SlotRecord};
pub(crate) use self::vote::{Confirmation, OwnVote, Place, Stage};
use crate::history::{Best, KEPT_SLOTS};

/// 10 MB, or 30 if no two fare alike. A node with over 4,000 votes a slot keeps fewer slots.
const KEPT_VOTES: usize = 256_000;
/// The next slot and the running one, beside those that have ended.
const OPEN_SLOTS: usize = 2;

/// A slot whose votes should be in blocks by now.
pub(crate) struct Overdue {
    pub(crate) slot: Slot,
    pub(crate) record: Arc<SlotRecord>,
    /// False if it was so before a reorg too.
    pub(crate) is_first: bool,
    /// Its votes that were cast and are in none, beyond those that were missing then.
    pub(crate) newly_missing: usize,
}

#[derive(Default)]
pub(crate) struct Ledger {
    slots: Mutex<BTreeMap<Slot, Arc<SlotRecord>>>,
    /// The validators whose last known vote came from an API client of this node.
    clients: Mutex<FxHashSet<ValidatorIndex>>,
    /// Those that the embedded signer last said it had. Locked before `slots`.
    signers: Mutex<Vec<ValidatorIndex>>,
    /// Those that it is watching for elsewhere. Locked before `slots`.
    watched: Mutex<FxHashSet<ValidatorIndex>>,
    /// Why none of its keys could vote when it last tried, if that lasts.
    pub(crate) signer_stopped: Mutex<Option<signer::Refusal>>,
}

impl Ledger {
    /// Starts a slot's record, and drops the oldest that no longer fit.
    pub(crate) fn open(&self, slot: Slot) {
        let mut slots = self.slots.lock();
        let latest = slots.values().map(|record| record.opened).max().unwrap_or(0);
        let record = Arc::make_mut(slots.entry(slot).or_default());
        record.opened = latest + 1;
        // One that ended empty is given again if the clock had only leapt over it.
        record.end.take_if(|end| end.votes == 0);
        let mut votes: usize = slots.values().map(|record| record.votes.count()).sum();
        while slots.len() > KEPT_SLOTS + OPEN_SLOTS || (votes > KEPT_VOTES && slots.len() > 2 * OPEN_SLOTS) {
            let oldest = slots.iter().min_by_key(|(_, record)| record.opened).map(|(slot, _)| *slot);
            votes -= oldest.and_then(|slot| slots.remove(&slot)).map_or(0, |record| record.votes.count());
        }
    }

    /// A slot that had ended with votes runs again.
    pub(crate) fn reopen(&self, slot: Slot) {
        if let Some(record) = self.slots.lock().get_mut(&slot) {
            Arc::make_mut(record).end = None;
        }
    }

    /// Changes these validators' entries, which are made if they are new. Does nothing for a slot that is not kept.
    pub(crate) fn update(
        &self,
        slot: Slot,
        voters: impl IntoIterator<Item = (ValidatorIndex, Place)>,
        change: impl Fn(&mut OwnVote),
    ) {
        if let Some(record) = self.slots.lock().get_mut(&slot).map(Arc::make_mut) {
            for (validator, place) in voters {
                record.votes.change(validator, Some(place), &change);
            }
        }
    }

    /// The embedded signer has these duties.
    pub(crate) fn due(&self, slot: Slot, duties: &[signer::Duty]) {
        self.update(slot, duties.iter().map(Place::of_duty), |vote| vote.is_signers = true);
    }

    /// It has signed for these, but not under the fork that the slot is [run under](crate::slot_forks).
    pub(crate) fn signed_under_another_fork<'a>(
        &self,
        slot: Slot,
        duties: impl Iterator<Item = &'a signer::Duty>,
    ) {
        self.update(slot, duties.map(Place::of_duty), |vote| vote.reach(Stage::OfAnotherFork, true));
    }

    /// Enters the duties of its last known validators, since a signer that is stuck tells of none.
    pub(crate) fn expect_signers(
        &self,
        slot: Slot,
        duty: impl Fn(ValidatorIndex) -> Option<(ValidatorIndex, Place)>,
    ) {
        let signers = self.signers.lock();
        self.update(slot, Vec::from_iter(signers.iter().copied().filter_map(duty)), |vote| {
            vote.is_signers = true
        });
    }

    /// The embedded signer is watching for these validators, so their silence is no missed duty.
    pub(crate) fn signer_watches(&self, validators: FxHashSet<ValidatorIndex>) {
        let mut watched = self.watched.lock();
        *watched = validators;
        for record in self.slots.lock().values_mut().filter(|it| it.end.is_none() && !watched.is_empty()) {
            let votes = &mut Arc::make_mut(record).votes;
            votes.retain(|validator, vote| !watched.contains(validator) || !matches!(vote.stage, Stage::Due));
        }
    }

    /// Enters these duties, but for those of watched keys.
    pub(crate) fn expect(&self, slot: Slot, mut duties: Vec<(ValidatorIndex, Place)>) {
        let watched = self.watched.lock();
        duties.retain(|(validator, _)| !watched.contains(validator));
        self.update(slot, duties, |vote| vote.is_expected = true);
    }

    /// The embedded signer now has only these validators, in order, and owes nothing more for others.
    pub(crate) fn signer_has(&self, validators: &[ValidatorIndex]) {
        *self.signers.lock() = validators.to_vec();
        for record in self.slots.lock().values_mut().filter(|record| record.end.is_none()) {
            Arc::make_mut(record).votes.retain(|validator, vote| {
                let has_left = vote.is_signers
                    && matches!(vote.stage, Stage::Due)
                    && validators.binary_search(validator).is_err();
                vote.is_signers &= !has_left;
                !has_left || vote.is_expected
            });
        }
    }

    /// A reorg has given the slot these committees, so those who have no duty in them miss none. Their bits have moved
    /// only if the slot `begins_anew`.
    pub(crate) fn reshuffled(&self, slot: Slot, committees: &Committees, begins_anew: bool) {
        if let Some(record) = self.slots.lock().get_mut(&slot).map(Arc::make_mut) {
            record.has_old_seats = !begins_anew;
            record.votes.retain(|validator, vote| {
                let duty = committees.assignment(*validator).filter(|duty| duty.slot == slot);
                vote.place = duty.filter(|_| begins_anew).map_or(vote.place, Place::from);
                duty.is_some() || vote.is_counted()
            });
        }
    }

    /// The embedded signer has waited this long for its disk.
    pub(crate) fn synced(&self, slot: Slot, took: Duration) {
        if let Some(record) = self.slots.lock().get_mut(&slot).map(Arc::make_mut) {
            record.sync_ms = record.sync_ms.max(took.as_millis().try_into().unwrap_or(u32::MAX));
        }
    }

    /// It has refused these of them.
    pub(crate) fn not_signed(&self, slot: Slot, validators: &[ValidatorIndex], why: &signer::Refusal) {
        let stage = Stage::NotSigned(why.clone().into());
        if let Some(record) = self.slots.lock().get_mut(&slot).map(Arc::make_mut) {
            for validator in validators {
                record.votes.change(*validator, None, |vote| vote.reach(stage.clone(), true));
            }
        }
    }

    /// Whether a beacon node has taken this vote. Once one has, a repeat that fails changes nothing.
    pub(crate) fn handed_over(&self, slot: Slot, validator: ValidatorIndex, is_taken: bool) {
        if let Some(record) = self.slots.lock().get_mut(&slot).map(Arc::make_mut) {
            record
                .votes
                .change(validator, None, |vote| vote.handed_over = vote.handed_over.max(Some(is_taken)));
        }
    }

    pub(crate) fn close(&self, slot: Slot, end: SlotEnd, aggregates: Arc<[Best]>) -> Arc<SlotRecord> {
        let mut slots = self.slots.lock();
        let record = slots.entry(slot).or_default();
        let closed = Arc::make_mut(record);
        (closed.end, closed.aggregates) = (Some(end), aggregates);
        let mut clients = self.clients.lock();
        for (validator, vote) in record.votes.iter() {
            if vote.is_counted() && !vote.is_signers {
                clients.insert(*validator);
            } else if vote.is_signers || vote.place.is_in(&record.aggregates) {
                clients.remove(validator);
            }
        }
        record.clone()
    }

    /// Their signer, which runs apart, skips this slot on purpose. So no vote of theirs is due.
    pub(crate) fn excuse(&self, slot: Slot, validators: &FxHashSet<ValidatorIndex>) {
        if let Some(record) = self.slots.lock().get_mut(&slot).filter(|record| record.end.is_none()) {
            Arc::make_mut(record).votes.retain(|validator, vote| {
                vote.is_signers || vote.stage != Stage::Due || !validators.contains(validator)
            });
        }
    }

    /// Notes, before a slot is closed, whose keys may have voted where this node cannot count that.
    pub(crate) fn doubt(
        &self,
        slot: Slot,
        is_estranged: bool,
        may_vote_apart: impl Fn(ValidatorIndex) -> bool,
    ) {
        if let Some(record) = self.slots.lock().get_mut(&slot).map(Arc::make_mut) {
            record.is_estranged = is_estranged;
            record.votes.retain(|validator, vote| {
                vote.may_vote_apart = may_vote_apart(*validator);
                true
            });
        }
    }

    /// Whether a roster peer has said that it has all these votes.
    pub(crate) fn are_confirmed(&self, slot: Slot, mut voters: impl Iterator<Item = ValidatorIndex>) -> bool {
        let slots = self.slots.lock();
        let vote = |voter| slots.get(&slot)?.votes.get(&voter);
        voters.all(|voter| vote(voter).is_some_and(|vote| vote.confirmation.is_some()))
    }

    /// Whether any of these votes has yet to be seen anywhere else.
    pub(crate) fn is_any_only_here(
        &self,
        slot: Slot,
        mut voters: impl Iterator<Item = ValidatorIndex>,
    ) -> bool {
        let slots = self.slots.lock();
        let vote = |voter| slots.get(&slot)?.votes.get(&voter);
        voters
            .any(|voter| vote(voter).is_some_and(|vote| vote.confirmation.is_none() && !vote.came_by_a_guest))
    }

    pub(crate) fn clients(&self) -> Vec<ValidatorIndex> {
        self.clients.lock().iter().copied().collect()
    }

    pub(crate) fn oldest_with_votes(&self) -> Option<Slot> {
        self.slots.lock().iter().find(|(_, record)| record.votes.count() > 0).map(|(slot, _)| *slot)
    }

    /// The block of slot `block` holds these validators' votes. Give blocks in order.
    pub(crate) fn included(&self, slot: Slot, voters: &[ValidatorIndex], block: Slot) {
        let mut slots = self.slots.lock();
        let Some(record) = slots.get_mut(&slot).map(Arc::make_mut) else { return };
        for validator in voters {
            record.votes.change(*validator, None, |vote| {
                vote.block = Some(vote.block.map_or(block, |first| first.min(block)));
                if matches!(vote.stage, Stage::Due) {
                    // Its client has moved to another node.
                    self.clients.lock().remove(validator);
                }
            });
        }
    }

    /// A reorg may have orphaned them. Their votes are not missing until the blocks in their place have been read. Nor are
    /// those that they left out, unless the slot `is_decided` by the blocks that are left.
    pub(crate) fn forget_blocks_after(&self, common: Slot, is_decided: impl Fn(Slot) -> bool) {
        for (slot, record) in self.slots.lock().iter_mut() {
            let is_open_again = record.blocks == LaterBlocks::Enough && !is_decided(*slot);
            if is_open_again || record.votes.values().any(|vote| vote.block > Some(common)) {
                let record = Arc::make_mut(record);
                record.blocks = LaterBlocks::TooFew;
                record.votes.retain(|_, vote| {
                    vote.block.take_if(|block| *block > common);
                    true
                });
            }
        }
    }

    /// All blocks so far have been entered. Returns the slots whose votes have just become overdue.
    pub(crate) fn blocks_read(&self, is_overdue: impl Fn(Slot) -> bool) -> Vec<Overdue> {
        let mut overdue = Vec::new();
        for (slot, record) in self.slots.lock().iter_mut().filter(|(_, it)| it.blocks != LaterBlocks::Enough)
        {
            if is_overdue(*slot) && record.end.is_some() {
                let (before, judged) = (record.most_missing, Arc::make_mut(record));
                let missing = judged
                    .votes
                    .values()
                    .filter(|it| (it.is_counted() || it.stage == Stage::OfAnotherFork) && it.block.is_none())
                    .count();
                (judged.blocks, judged.most_missing) = (LaterBlocks::Enough, before.max(Some(missing)));
                let newly_missing = missing.saturating_sub(before.unwrap_or(0));
                overdue.push(Overdue {
                    slot: *slot,
                    record: record.clone(),
                    is_first: before.is_none(),
                    newly_missing,
                });
            } else if record.blocks == LaterBlocks::Unread {
                Arc::make_mut(record).blocks = LaterBlocks::TooFew;
            }
        }
        overdue
    }

    pub(crate) fn slot(&self, slot: Slot) -> Option<Arc<SlotRecord>> {
        self.slots.lock().get(&slot).cloned()
    }

    /// Whether the vote of this validator has entered the network here in a sealed batch.
    pub(crate) fn is_batched(&self, slot: Slot, validator: ValidatorIndex) -> bool {
        self.slots
            .lock()
            .get(&slot)
            .and_then(|record| record.votes.get(&validator))
            .is_some_and(|it| it.in_batch)
    }

    /// The slots that have ended, oldest first.
    pub(crate) fn ended(&self) -> Vec<(Slot, Arc<SlotRecord>)> {
        let slots = self.slots.lock();
        let ended = slots.iter().filter(|(_, it)| it.end.is_some()).map(|(slot, it)| (*slot, it.clone()));
        let mut ended: Vec<_> = ended.collect();
        ended.sort_by_key(|(_, record)| record.opened);
        ended
    }
}
