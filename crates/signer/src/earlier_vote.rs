//! What a signer does with the [`LastVote`] of an earlier life, and how it notes its own.

use std::ops::Range;

use types::{PublicKeyBytes, Slot};

use crate::horizon::Horizon;
use crate::last_vote::{Scribe, genesis_of};
use crate::{Key, LastVote, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Tells an [unread](Signer::unread) signer what is noted beside its keystores.
    pub(crate) fn after(mut self, noted: impl IntoIterator<Item = LastVote>) -> Self {
        self.earlier_votes = noted.into_iter().collect();
        self
    }

    /// Bars the slots that an earlier life had come to, if the record that has just been read lacks its last vote.
    pub(crate) fn heed_earlier_vote(&mut self) {
        let own = Vec::from_iter(self.lost().into_iter().filter(|(note, _)| note.came_with.is_none()));
        for (note, lost) in &own {
            self.gaps[usize::from(note.is_other)] = Some(lost.start);
        }
        if let Some((_, lost)) = own.into_iter().max_by_key(|(_, slots)| slots.start) {
            self.horizon = self.horizon_after(lost);
        }
        if self.has_lost_its_record() {
            tracing::warn!(
                "these keystores have voted, and the signing record holds none of their votes; on a roster of one they \
                 sign nothing until you have checked the clock and run `sealcast keys confirm-time`"
            );
            self.horizon.distrust_own_clock();
        }
    }

    /// Whether its disk is empty though this is not its keys' first start.
    fn has_lost_its_record(&self) -> bool {
        let is_ours = |key: &PublicKeyBytes| {
            self.keyring.all_public_keys().any(|it| S::name(it) == *key)
                || self.keyring.watched.borrow().iter().any(|it| it.name() == *key)
        };
        self.record.own_voters().is_empty()
            && self
                .earlier_votes
                .iter()
                .any(|it| it.belies(&self.record, &self.spec, is_ours) && is_ours(&it.key))
    }

    /// The same for another signer, and only the keys that came from there. Call it once the horizon has been set up.
    pub(crate) fn heed_carried_votes(&mut self) {
        for (note, lost) in self.lost() {
            let Some(came) = note.came_with else { continue };
            let watched = Vec::from_iter(self.keyring.watched.borrow().iter().map(Key::name));
            self.record.include(&watched);
            let keys = self.ids_of(&came) & (self.keyring.ids() | self.ids_of(&watched));
            if !keys.is_empty() {
                self.arrivals.add(keys, self.horizon_after(lost));
            }
        }
    }

    fn lost(&self) -> Vec<(LastVote, Range<Slot>)> {
        let lost = |note: &LastVote| Some((note.clone(), note.lost_in(&self.record, &self.spec)?));
        self.earlier_votes.iter().filter_map(lost).collect()
    }

    fn horizon_after(&self, lost: Range<Slot>) -> Horizon {
        if lost.start >= self.horizon.first_slot() {
            tracing::warn!(
                slot = lost.start.0,
                noted_in = ".sealcast-last-* or .sealcast-earlier-votes",
                "some keystores have signed in a slot that has not come by this clock, and the record lacks that, so \
                 they wait until it has passed; check the clock"
            );
        }
        let mut horizon = self.horizon.clone();
        horizon.hear_of_lost(lost);
        horizon
    }

    /// Has it note its own.
    pub(crate) fn noting_by(mut self, scribe: Option<Scribe>) -> Self {
        self.scribe = scribe;
        self
    }

    /// Its last durable vote, or else block or seal, if that is later than what the start found.
    pub(crate) fn last_signed(&self, is_other: bool) -> Option<LastVote> {
        let (slot, key) = if is_other {
            self.record.last_durable_block_or_seal()?
        } else {
            self.record.last_durable_vote()?
        };
        let mut found =
            self.earlier_votes.iter().filter(|it| it.is_other == is_other && it.came_with.is_none());
        let (genesis, gap) = (genesis_of(&self.spec), self.gaps[usize::from(is_other)]);
        found.all(|it| slot > it.slot).then_some(LastVote {
            genesis,
            slot,
            key,
            is_other,
            gap,
            came_with: None,
        })
    }

    /// Passes on what has become durable since the last call. It waits for nothing.
    pub(crate) fn note_last_signed(&mut self) {
        let Some(scribe) = &self.scribe else { return };
        let now = [false, true].map(|is_other| self.last_signed(is_other));
        for (new, old) in now.into_iter().zip(&mut self.last_noted) {
            if let Some(new) = new.filter(|new| old.as_ref() != Some(new)) {
                scribe.write(old.insert(new).clone());
            }
        }
    }
}
