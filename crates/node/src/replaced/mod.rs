//! Whether what this life has run of a slot still fits a chain of one's own, which may take back its epochs.
//!
//! A slot is prepared again if it has counted no vote. Otherwise its bits may mean other validators than the chain's committees
//! do. Every reader goes by its [`SlotState`]. That is worked out at each read, so nothing is served between a replacement and
//! any clearing up.

pub(crate) mod state;

use std::sync::Arc;

use chain::EpochInfo;
use protocol::CommitteeIndex;
use tokio::sync::oneshot;
use types::{Epoch, Hash256, Slot};

use self::state::{Likeness, Prepared};
use crate::Handle;
use crate::history::{Ended, Held, Standing, room};

/// How what this life has run of a slot stands to the chain's epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SlotState {
    /// The node has the epoch, and has run the slot with no other committees.
    Current,
    /// The chain has taken back the epoch that it was run under, and has yet to give it again. Its votes may turn out to be the
    /// chain's, so nothing is served of it, and no stream goes past it.
    Dropped,
    /// The chain has given it other committees. Nothing is served of it, and it takes no vote.
    Replaced,
    /// The node lacks the epoch, and the chain has taken back none since this life ran the slot, if it did.
    Unknown,
}

/// An epoch as the feed gave it, and how many replacements it had had by then at least.
#[derive(Clone)]
pub(crate) struct Dated {
    pub(crate) info: EpochInfo,
    pub(crate) replacements: u64,
}

/// A count, where a beacon chain has the root of the block that decides.
pub(crate) fn as_root(count: u64) -> Hash256 {
    Hash256::left_padding_from(&count.to_be_bytes())
}

impl Handle {
    /// How often the chain has replaced epochs in this life.
    pub(crate) fn replacements(&self) -> u64 {
        self.external_feed().map_or(0, |feed| feed.replacements())
    }

    /// The slot's epoch, if the chain has given it.
    pub(crate) fn dated_epoch(&self, slot: Slot) -> Option<Dated> {
        let replacements = self.replacements();
        Some(Dated { info: self.chain().feed().epoch(self.chain().spec().epoch_of(slot))?, replacements })
    }

    /// Notes what the core's view of a slot is made from.
    pub(crate) fn note_prepared(&self, slot: Slot, Dated { info, replacements }: Dated) {
        if self.external_feed().is_none() {
            return;
        }
        // The history keeps so many ended slots. A step of the clock may add as many that it does not keep.
        let most = 2 * room(self.chain().spec().slots_per_epoch as usize);
        let mut prepared = self.0.replaced.prepared.lock();
        prepared.retain(|it| it.slot != slot);
        prepared.push_back(Prepared::new(slot, info, replacements));
        if prepared.len() > most {
            prepared.pop_front();
        }
    }

    /// Looks at what a slot was prepared under, and at how like the chain's epoch that is. No likeness if the epoch is dropped.
    fn compare<T>(&self, slot: Slot, look: impl FnOnce(&mut Prepared, Option<Likeness>) -> T) -> Option<T> {
        if self.replacements() == 0 {
            return None;
        }
        let mut all = self.0.replaced.prepared.lock();
        let prepared = all.iter_mut().rfind(|it| it.slot == slot)?;
        if prepared.compared_at < self.replacements() {
            let Some(chains) = self.dated_epoch(slot) else { return Some(look(prepared, None)) };
            prepared.likeness = Likeness::of(&prepared.under, &chains.info);
            prepared.compared_at = chains.replacements;
        }
        let likeness = prepared.likeness;
        Some(look(prepared, Some(likeness)))
    }

    pub(crate) fn slot_state(&self, slot: Slot) -> SlotState {
        match self.compare(slot, |_, likeness| likeness) {
            Some(None) => SlotState::Dropped,
            Some(Some(Likeness::OtherCommittees)) => SlotState::Replaced,
            _ if self.dated_epoch(slot).is_some() => SlotState::Current,
            // It may have been dropped since the first look.
            _ if self.compare(slot, |_, likeness| likeness.is_none()) == Some(true) => SlotState::Dropped,
            _ => SlotState::Unknown,
        }
    }

    /// Whether its committees, homes and roster were the chain's. If not, the node may have missed whole nodes and their votes.
    pub(crate) fn was_run_as_the_chain_says(&self, slot: Slot) -> bool {
        self.compare(slot, |_, likeness| likeness >= Some(Likeness::OtherStakes)).unwrap_or(true)
    }

    /// What is held of a slot, or none of it if the slot is dropped or replaced.
    pub(crate) fn unless_replaced(&self, slot: Slot, held: Held) -> Held {
        let withhold = |prepared: &mut Prepared, likeness| {
            let is_withheld = likeness <= Some(Likeness::OtherCommittees);
            prepared.was_withheld |= is_withheld;
            is_withheld
        };
        if self.compare(slot, withhold) == Some(true) {
            Held::new(Arc::default(), Standing::Missed)
        } else {
            held
        }
    }

    /// This life's result of a slot, to be read by the chain's committees.
    pub(crate) fn ended(&self, slot: Slot) -> Option<Held> {
        let held = self.0.history.lock().get(slot)?;
        Some(self.unless_replaced(slot, held))
    }

    /// Whether a prepared slot's epoch has been given anew, with other committees, seats or mergers or, if it has not begun,
    /// with anything else. It says so once.
    pub(crate) fn take_need_to_redraw(&self, slot: Slot) -> bool {
        let do_stakes_matter =
            !self.has_begun(slot) || self.view(slot).is_some_and(|it| it.topology().is_drawn());
        let enough = if do_stakes_matter { Likeness::Same } else { Likeness::OtherStakes };
        let take = |prepared: &mut Prepared, likeness: Option<Likeness>| {
            likeness.is_some_and(|likeness| {
                std::mem::replace(&mut prepared.drawn_at, prepared.compared_at) < prepared.compared_at
                    && likeness < enough
            })
        };
        self.compare(slot, take) == Some(true)
    }

    pub(crate) fn note_redrawn(&self, slot: Slot, under: Dated) {
        self.note_prepared(slot, under);
        *self.0.replaced.redrawn.lock() += 1;
    }

    /// Changes when the signer should read its duties again.
    pub(crate) fn redrawn(&self) -> u64 {
        *self.0.replaced.redrawn.lock()
    }

    /// On a chain of one's own, what decides an epoch's duties. A correction may keep the seed.
    pub(crate) fn root_of_duties(&self, epoch: Epoch) -> Option<Hash256> {
        self.external_feed()?.duties_root(epoch)
    }

    /// The same for stock clients, who are given the seed until there has been a correction.
    pub(crate) fn corrected_root(&self, epoch: Epoch) -> Option<Hash256> {
        self.root_of_duties(epoch).filter(|_| self.replacements() > 0)
    }

    /// Resolves once this slot and the next follow the epochs that have been given, and older quorums are withdrawn.
    pub(crate) async fn follow_replacements(&self) {
        if let Some(calendar) = self.0.replaced.calendar.get().filter(|_| self.replacements() > 0) {
            let (pending, done) = oneshot::channel();
            _ = calendar.send(pending);
            _ = done.await;
            self.withdraw_orphans().await;
            self.announce_returned();
            self.take_back_stored_marks().await;
        }
    }

    /// The prepared slots for which `take` is true.
    fn slots_where(&self, take: fn(&mut Prepared, Option<Likeness>) -> bool) -> Vec<Slot> {
        let mut slots = Vec::from_iter(self.0.replaced.prepared.lock().iter().map(|it| it.slot));
        slots.retain(|slot| self.compare(*slot, take) == Some(true));
        slots
    }

    /// A later life can tell that a slot was run with other committees, but not with other homes or nodes.
    async fn take_back_stored_marks(&self) {
        let has_other_homes = |prepared: &mut Prepared, likeness| {
            likeness == Some(Likeness::OtherHomes) && !std::mem::replace(&mut prepared.is_unmarked, true)
        };
        let slots = self.slots_where(has_other_homes);
        for &slot in &slots {
            let held = self.0.history.lock().get(slot);
            if let Some(Held { aggregates, standing: Standing::Witnessed, .. }) = held {
                self.recent().keep_slot(slot, Ended { aggregates, committees: None, is_witnessed: false });
            }
        }
        if !slots.is_empty() {
            self.recent().aggregates_written().await;
        }
    }

    /// A follower of [growth](Self::growth) may have found nothing in a slot that is current again.
    fn announce_returned(&self) {
        let has_returned = |prepared: &mut Prepared, likeness| {
            likeness > Some(Likeness::OtherCommittees) && std::mem::take(&mut prepared.was_withheld)
        };
        for slot in self.slots_where(has_returned) {
            let committees = 0..self.chain().spec().committees_per_slot as CommitteeIndex;
            committees.for_each(|committee| _ = self.0.growth.send((slot, committee)));
        }
    }
}
