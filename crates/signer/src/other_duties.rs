//! What a validator client has signed here, key by key: blocks, its copy of a vote, and what cannot be slashed.
//!
//! A block goes through the record and the restart horizon as a vote does. A client's vote is a vote like any
//! other, so whichever of client and signer comes second gets the same signature or a refusal.

use std::iter::once_with;

use ssz::Encode;
use types::{AttestationData, FeedKind, Hash256, PublicKeyBytes, Slot};

use crate::horizon::{Basis, Horizon};
use crate::record::{KeyId, Row};
use crate::{Refusal, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Signs the block of `slot` that has this signing root, once the record holds it.
    pub fn sign_block(
        &mut self,
        key: &PublicKeyBytes,
        slot: Slot,
        root: Hash256,
    ) -> Result<S::Signature, Refusal> {
        self.agreed(|signer| signer.try_block(key, slot, root))
    }

    fn try_block(
        &mut self,
        key: &PublicKeyBytes,
        slot: Slot,
        root: Hash256,
    ) -> Result<S::Signature, Refusal> {
        let key = self.held(key)?;
        let bars = |horizon: &mut Horizon| horizon.bars_block(slot);
        let too_new = self.arrivals.barred(bars).into_iter().find(|(_, keys)| keys.contains(key));
        let barred = bars(&mut self.horizon).or(too_new.map(|(why, _)| why));
        let barred = barred.or(self.is_feed_silent.then_some(Refusal::NotYet));
        let barred = barred.or(self.awaiting_the_watch(slot).contains(key).then_some(Refusal::Watching));
        self.record.claim_block(key, slot, root, barred)?;
        self.note_use(key, slot);
        let (signing, mut released) = (once_with(|| self.keyring.sign_root(key, root)), None);
        self.record.release(&[Row::Blocks(slot)], signing, |signature| released = signature)?;
        released.ok_or(Refusal::UnknownValidator)
    }

    /// One key's vote for `data`, which has this signing root under the client's fork.
    ///
    /// If the signer has had no value for this slot or the last, its beacon nodes may be down
    /// and the client's not. What it knows of duties and sources is then out of date, and the client is believed.
    pub(crate) fn sign_vote(
        &mut self,
        key: &PublicKeyBytes,
        data: &AttestationData,
        root: Hash256,
    ) -> Result<S::Signature, Refusal> {
        let key = self.held(key)?;
        let validator = self.keyring.validator(key).ok_or(Refusal::NoDuty)?;
        let is_unaided = self.spec.feed == FeedKind::Beacon
            && Some(data.slot.saturating_add(1)) >= self.horizon.current()
            && !self.has_cast(data.slot);
        self.vote_on(if is_unaided { Basis::Client } else { Basis::OwnFeed }, &[validator], data, root)
            .remove(0)
    }

    /// The same, but only if the record has that very vote. No horizon has a say in that, so it needs no word on the time.
    pub(crate) fn repeat_vote(
        &mut self,
        key: &PublicKeyBytes,
        data: &AttestationData,
        root: Hash256,
    ) -> Option<Result<S::Signature, Refusal>> {
        let (id, value) = (self.held(key).ok()?, data.as_ssz_bytes());
        let is_held = self.record.votes(data.slot).any(|(held, keys)| held == value && keys.contains(id));
        is_held.then(|| self.sign_vote(key, data, root))
    }

    /// Runs `job`, which may sign nothing new unless the feed `has_answered` a question on the time.
    pub(crate) fn if_told_the_time<T>(&mut self, has_answered: bool, job: impl FnOnce(&mut Self) -> T) -> T {
        self.is_feed_silent = !has_answered;
        let outcome = job(self);
        self.is_feed_silent = false;
        outcome
    }

    /// Signs with no record. The caller must have made `root` itself, in a domain that cannot be slashed.
    pub(crate) fn sign_unslashable(
        &mut self,
        key: &PublicKeyBytes,
        root: Hash256,
    ) -> Result<S::Signature, Refusal> {
        self.load()?;
        self.catch_up();
        let key = self.held(key)?;
        self.keyring.sign_root(key, root).ok_or(Refusal::UnknownValidator)
    }

    /// The same for an exit. That cannot be undone, so it is signed only if the key is sure not to have left.
    pub fn sign_exit(&mut self, key: &PublicKeyBytes, root: Hash256) -> Result<S::Signature, Refusal> {
        self.bring_up_to_date()?;
        self.sign_unslashable(key, root)
    }

    /// The keys that a validator client may ask it to sign with.
    pub fn offered_keys(&self) -> Vec<PublicKeyBytes> {
        self.public_keys().map(S::name).filter(|key| !self.record.has_left(key)).collect()
    }

    /// The same for a message of `slot` that makes beacon nodes call the key live, which must not pass for a lost vote.
    pub(crate) fn sign_noted(
        &mut self,
        key: &PublicKeyBytes,
        slot: Slot,
        root: Hash256,
    ) -> Result<S::Signature, Refusal> {
        let id = self.held(key)?;
        self.agreed(|signer| {
            signer.note_use(id, slot);
            // A note that is lost can only have a vouch refused, so a disk that fails costs no signature.
            if !signer.record.has_failed {
                let _ = signer.record.sync_row(Row::Uses);
            }
        });
        self.sign_unslashable(key, root)
    }

    fn note_use(&mut self, key: KeyId, slot: Slot) {
        let now = self.spec.slot_at(self.horizon.time().latest).unwrap_or_default();
        self.record.note_use(key, self.spec.epoch_of(slot), self.spec.epoch_of(now));
    }

    /// Whether this signer's own votes in `slot` are still to come.
    pub(crate) fn is_yet_to_vote(&mut self, slot: Slot) -> bool {
        slot >= self.first_slot() && self.record.votes(slot).next().is_none()
    }

    /// Whether it has had a value of its own for `slot`, whatever came of that.
    pub(crate) fn has_cast(&self, slot: Slot) -> bool {
        self.plans.get(&slot).is_some_and(|plan| plan.is_cast)
    }

    /// The slots in which it has voted, and whose aggregates have not left.
    pub(crate) fn unaggregated(&self) -> Vec<Slot> {
        self.plans
            .iter()
            .filter(|(_, plan)| plan.is_cast && !plan.is_aggregated)
            .map(|(slot, _)| *slot)
            .collect()
    }

    /// The keys that voted in a recent slot.
    pub(crate) fn voters(&self, slot: Slot) -> Vec<PublicKeyBytes> {
        self.record
            .votes(slot)
            .flat_map(|(_, keys)| keys)
            .filter_map(|key| self.record.name_of(key))
            .collect()
    }

    fn held(&mut self, key: &PublicKeyBytes) -> Result<KeyId, Refusal> {
        self.load()?;
        let key = self.record.id_of(key).filter(|key| self.keyring.holds(*key));
        key.ok_or(Refusal::UnknownValidator).and_then(|key| self.record.may_sign(key).map(|()| key))
    }
}
