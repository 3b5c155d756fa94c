//! What a signer does differently when others [share its record](crate::SharedRecord).

use ssz::Decode;
use types::{AttestationData, FeedKind, Slot};

use crate::lag::{Lag, OwnView};
use crate::record::{KeySet, TRIES};
use crate::{RecordError, Scheme, SharedStore, Signer};

impl<S: Scheme> Signer<S> {
    /// Has an [unread](Signer::unread) signer keep its record in this store, if there is one.
    pub fn sharing(mut self, store: Option<SharedStore>) -> Self {
        // Memberships then go with the votes, in one write.
        if store.is_some() {
            self.announce_up_to = 0;
        }
        self.record.share(store);
        self
    }

    /// Takes in what the other signers have decided. Call it only between steps.
    pub(crate) fn catch_up(&mut self) {
        if self.record.is_shared() && self.load().is_ok() {
            // A record that cannot be read takes no write, and the refusals say why.
            let _ = self.record.catch_up();
            self.note_contact();
            let arrived = self.record.take_arrived();
            if !arrived.is_empty() && !arrived.is_disjoint(&self.keyring.ids()) {
                self.record.note_standing(None);
            }
            self.bar_anew(arrived);
        }
    }

    /// Takes in all that the other signers have decided until now. Only then does what the record lacks mean anything.
    pub(crate) fn bring_up_to_date(&mut self) -> Result<(), RecordError> {
        self.load()?;
        self.agreed(|signer| signer.record.prove_current())
    }

    /// Does a step, and again for as long as another signer writes first. It must not be called within one.
    pub(crate) fn agreed<T>(&mut self, mut step: impl FnMut(&mut Self) -> T) -> T {
        let mut tries = 1..TRIES;
        loop {
            self.catch_up();
            let outcome = step(self);
            if !self.record.is_overtaken() || tries.next().is_none() {
                return outcome;
            }
        }
    }

    /// Takes in a value from its own feed.
    pub(crate) fn note_own_value(&mut self, own: &AttestationData) {
        if self.record.is_shared() && self.spec.feed == FeedKind::Beacon {
            self.own_view.get_or_insert_with(|| OwnView::beginning_with(own)).note(&self.spec, own);
        }
    }

    /// How far its chain is behind the other signers' in this slot.
    pub(crate) fn lag(&self, slot: Slot) -> Lag {
        self.own_view
            .as_ref()
            .map_or(Lag::None, |view| view.lag(&self.spec, &self.record, slot, &self.keyring.ids()))
    }

    /// What each of these keys is to vote for: the value that another signer has decided on, or else `own`.
    pub(crate) fn values_for(&self, own: &AttestationData, keys: &KeySet) -> Vec<(AttestationData, KeySet)> {
        let (mut values, mut rest) = (Vec::new(), keys.clone());
        for (value, voters) in self.record.votes(own.slot).filter(|_| self.record.is_shared()) {
            if let Ok(data) = AttestationData::from_ssz_bytes(value)
                && data != *own
                && !voters.is_disjoint(keys)
            {
                rest -= voters;
                values.push((data, voters & keys));
            }
        }
        values.extend((values.is_empty() || !rest.is_empty()).then(|| (own.clone(), rest)));
        values
    }

    /// Whether another signer has sealed batches of this slot that we lack, since we were barred or late.
    pub(crate) fn lacks_others_seals(&self, slot: Slot) -> bool {
        let mut groups = self.plans.get(&slot).into_iter().flat_map(|plan| &plan.groups);
        self.record.is_shared()
            && groups.any(|it| it.batch.is_none() && it.recorded_seals(&self.record, slot).next().is_some())
    }
}
