//! Which slots were prepared under an epoch that a chain of one's own has since replaced.
//!
//! Such a slot is prepared again if it has counted no vote. Otherwise its bits mean other validators than the chain's
//! committees do, so the node treats it as one that it has missed, unless the chain gives the same committees again.
//! That is worked out at each read, so nothing is served between the replacement and any clearing up.

pub(crate) mod state;

use std::sync::Arc;

use chain::EpochInfo;
use tokio::sync::oneshot;
use types::{Hash256, Slot};

use self::state::Prepared;
use crate::Handle;
use crate::history::{Held, Standing, room};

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
        prepared.push_back(Prepared { slot, under: info, fitted_at: replacements, drawn_at: replacements });
        if prepared.len() > most {
            prepared.pop_front();
        }
    }

    /// Whether the committees that this life has run the slot with are not known to be the chain's any more.
    pub(crate) fn is_replaced(&self, slot: Slot) -> bool {
        let replacements = self.replacements();
        replacements > 0 && {
            let (chains, mut prepared) = (self.dated_epoch(slot), self.0.replaced.prepared.lock());
            prepared.iter_mut().rfind(|it| it.slot == slot).is_some_and(|it| {
                if it.fitted_at < replacements
                    && let Some(chains) = chains.filter(|chains| chains.info.shuffles_as(&it.under))
                {
                    it.fitted_at = chains.replacements;
                }
                it.fitted_at < replacements
            })
        }
    }

    /// What is held of a slot, or none of it if the slot is replaced.
    pub(crate) fn unless_replaced(&self, slot: Slot, held: Held) -> Held {
        if self.is_replaced(slot) { Held::new(Arc::default(), Standing::Missed) } else { held }
    }

    /// This life's result of a slot, to be read by the chain's committees.
    pub(crate) fn ended(&self, slot: Slot) -> Option<Held> {
        let held = self.0.history.lock().get(slot)?;
        Some(self.unless_replaced(slot, held))
    }

    /// Whether a prepared slot's epoch has been given anew, with other committees or, if it has not begun, with anything
    /// else. It says so once.
    pub(crate) fn take_need_to_redraw(&self, slot: Slot) -> bool {
        let (Some(chains), has_begun) = (self.dated_epoch(slot), self.has_begun(slot)) else { return false };
        let mut prepared = self.0.replaced.prepared.lock();
        prepared.iter_mut().rfind(|it| it.slot == slot).is_some_and(|Prepared { under, drawn_at, .. }| {
            let is_same = Arc::ptr_eq(&under.registry, &chains.info.registry)
                && Arc::ptr_eq(&under.roster, &chains.info.roster);
            std::mem::replace(drawn_at, chains.replacements) < chains.replacements
                && !(under.shuffles_as(&chains.info) && (is_same || has_begun))
        })
    }

    pub(crate) fn note_redrawn(&self, slot: Slot, under: Dated) {
        self.note_prepared(slot, under);
        *self.0.replaced.redrawn.lock() += 1;
    }

    /// Changes when the signer should read its duties again.
    pub(crate) fn redrawn(&self) -> u64 {
        *self.0.replaced.redrawn.lock()
    }

    /// Resolves once this slot and the next follow the epochs that have been given, and older quorums are withdrawn.
    pub(crate) async fn follow_replacements(&self) {
        if let Some(calendar) = self.0.replaced.calendar.get().filter(|_| self.replacements() > 0) {
            let (pending, done) = oneshot::channel();
            _ = calendar.send(pending);
            _ = done.await;
            self.withdraw_orphans().await;
        }
    }
}
