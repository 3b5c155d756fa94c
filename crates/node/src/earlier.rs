//! How a slot that this life runs again goes on from what earlier lives have served of it.

use std::sync::Arc;

use bls::Signature;
use protocol::{Aggregate, CommitteeIndex};
use types::Slot;

use crate::{Best, Handle};

impl Handle {
    /// The aggregates that an earlier life has served, and that this one lists.
    pub(crate) fn earlier(&self, slot: Slot) -> Arc<[Best]> {
        let (digest, earlier) = (self.digest_of(slot), self.0.history.lock().earlier(slot));
        earlier.filter(|it| it.committees == digest).map(|it| it.aggregates).unwrap_or_default()
    }

    /// The committees of those.
    pub(crate) fn served_before(&self, slot: Slot) -> Vec<CommitteeIndex> {
        self.earlier(slot).iter().map(|best| best.committee).collect()
    }

    /// Adds a duty's growth to what an earlier life has served of it. The smaller the steps, the more of them fit.
    pub(crate) fn join_earlier(&self, slot: Slot, own: impl FnOnce() -> Vec<Aggregate<Signature>>) {
        let (digest, view) = (self.digest_of(slot), self.view(slot));
        self.0.history.lock().join(slot, digest, || view.map(|it| Best::all(&it, own())).unwrap_or_default());
    }

    /// Has the event streams describe what an earlier life has served of a slot, which may never grow in this one.
    pub(crate) fn tell_of_earlier(&self, slot: Slot) {
        self.served_before(slot).into_iter().for_each(|committee| _ = self.0.growth.send((slot, committee)));
    }
}
