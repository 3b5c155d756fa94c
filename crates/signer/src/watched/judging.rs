//! The signer's steps in the watch.
//!
//! Only what was signed with this very record explains a sign. Imported history says what a key may not sign, and can
//! reach into the future. A key that the record does not know has signed nothing with it.

use roaring::MultiOps;
use types::{Epoch, FeedKind, PublicKeyBytes, Slot};

use super::{User, Watched};
use crate::record::KeySet;
use crate::{Key, RecordError, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Judges a node's word that these keys were live in an epoch. It fails if the record cannot be read as it is now.
    pub(crate) fn user_of(&mut self, epoch: Epoch, seen: &[PublicKeyBytes]) -> Result<User, RecordError> {
        if self.unused_in(epoch, seen).is_empty() {
            return Ok(User::Ours);
        }
        self.bring_up_to_date()?;
        let others = self.unused_in(epoch, seen);
        if others.is_empty() {
            return Ok(User::Ours);
        }
        let covered = self.record.voted_since(epoch) & self.record.own_voters();
        let others = self.lacking(&others, &covered);
        Ok(if others.is_empty() || self.may_have_lost(epoch) { User::Unknown } else { User::Another(others) })
    }

    /// Those of `keys` that no signer of this record is known to have used in this epoch, and that are not free to sign elsewhere.
    pub(crate) fn unused_in(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Vec<PublicKeyBytes> {
        self.lacking(keys, &(self.signed_with_record(epoch) | self.record.away()))
    }

    /// The keys that signers of this record may have made live in this epoch.
    fn signed_with_record(&self, epoch: Epoch) -> KeySet {
        let voted = self.record.cast_since(&self.spec, epoch);
        // On any other chain, only a vote makes a key live.
        if self.spec.feed == FeedKind::Beacon { voted | self.record.noted_uses(epoch) } else { voted }
    }

    /// Notes a new contact with a shared record.
    pub(crate) fn note_contact(&mut self) {
        if let Some(contact) = self.record.contact()
            && self.watched.contact.is_none_or(|(known, _)| known != contact)
        {
            self.watched.contact = Some((contact, (self.horizon.monotonic)()));
        }
    }

    fn may_have_lost(&self, epoch: Epoch) -> bool {
        self.watched.contact.is_some_and(|(_, began)| {
            let age = (self.horizon.monotonic)().since(began);
            self.horizon.time().latest.saturating_sub(age) > self.spec.slot_start(self.spec.first_slot(epoch))
        })
    }

    /// Takes keys that have passed with this epoch.
    pub(crate) fn add_passed(&mut self, epoch: Epoch, keys: Vec<Key<S>>) -> Result<(), RecordError> {
        let names = Vec::from_iter(keys.iter().map(Key::name));
        self.add_keys(keys)?;
        let keys = self.ids_of(&names);
        self.watched.passed.values_mut().chain(self.watched.held_up.values_mut()).for_each(|it| *it -= &keys);
        self.watched.answered -= &keys;
        *self.watched.passed.entry(epoch + 1).or_default() |= keys;
        Ok(())
    }

    /// The keys that had passed before this epoch, and have not voted since.
    pub(crate) fn yet_to_vote(&mut self, epoch: Epoch) -> Vec<PublicKeyBytes> {
        self.forget_voters();
        self.names_of(&self.watched.passed.range(..=epoch).map(|(_, lot)| lot).union())
    }

    /// Takes note that no other signer has used those in this epoch.
    pub(crate) fn note_quiet(&mut self, epoch: Epoch) {
        self.forget_voters();
        let later = self.watched.passed.split_off(&(epoch + 1));
        let quiet = std::mem::replace(&mut self.watched.passed, later).into_values().union();
        self.watched.answered |= &quiet;
        if !quiet.is_empty() {
            *self.watched.passed.entry(epoch + 1).or_default() |= quiet;
        }
    }

    fn forget_voters(&mut self) {
        // The last votes of a key that is away must raise no alarm when it comes back.
        let (held, Watched { passed, held_up, .. }) =
            (self.keyring.ids() - self.record.away(), &mut self.watched);
        passed.retain(|since, lot| {
            *lot &= &held - self.record.cast_since(&self.spec, *since);
            !lot.is_empty()
        });
        let waiting = passed.values().union();
        held_up.retain(|_, lot| {
            *lot &= &waiting;
            !lot.is_empty()
        });
    }

    /// The keys that may not sign for this slot until the watch has had an answer about the epoch before.
    pub(crate) fn awaiting_the_watch(&self, slot: Slot) -> KeySet {
        let Watched { passed, held_up, .. } = &self.watched;
        let waiting = passed.range(..self.spec.epoch_of(slot)).map(|(since, lot)| {
            let answered = held_up.range(..=since).map(|(_, keys)| keys).union();
            lot - answered - self.record.cast_since(&self.spec, *since)
        });
        waiting.union()
    }

    /// The keys whose wait for an answer costs no vote. One that is no validator never votes, so it waits in every epoch.
    pub(crate) fn waiting_with_no_duty(&self) -> KeySet {
        &self.watched.answered - self.watched.held_up.values().union()
    }

    /// Takes note that nothing else kept these from voting in this slot.
    pub(crate) fn note_held_up(&mut self, slot: Slot, keys: &KeySet) {
        *self.watched.held_up.entry(self.spec.epoch_of(slot)).or_default() |= keys;
    }
}
