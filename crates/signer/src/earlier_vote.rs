//! What a signer does with the [`LastVote`] of an earlier life, and how it notes its own.

use std::ops::Range;

use types::{PublicKeyBytes, Slot};

use crate::horizon::Horizon;
use crate::known_time::BootTime;
use crate::last_vote::genesis_of;
use crate::scribe::{Entry, Scribe};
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
            let gap = &mut self.gaps[usize::from(note.is_other)];
            *gap = Some(lost.start).max(*gap);
        }
        if let Some((_, lost)) = own.into_iter().max_by_key(|(_, slots)| slots.start) {
            self.horizon = self.horizon_after(lost);
        }
        if let Some(why) = self.doubt_of_the_clock() {
            tracing::warn!(
                "{why}; on a roster of one these keystores sign nothing until you have checked the clock and run \
                 `sealcast keys confirm-time`"
            );
            self.horizon.distrust_own_clock();
        }
    }

    /// Why it may have an old or empty record and a clock that hides that. Only a first start and a restart are free of it.
    fn doubt_of_the_clock(&self) -> Option<&'static str> {
        let scribe = self.scribe.as_ref();
        if self.has_lost_its_record() {
            Some("the signing record holds none of the votes that were noted")
        } else if scribe.is_some_and(|it| it.last_boot.doubts((self.clock)())) {
            Some("the machine has rebooted since the last vote, or its clock was put back")
        } else {
            (scribe.is_some_and(|it| !it.has_place) && self.record.own_voters().is_empty())
                .then_some("the signing record holds no vote, and no note could show that it has lost any")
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
        // A shared record has other signers' keys too.
        let among = self.scribe.as_ref().filter(|_| self.record.is_shared()).map(|it| &it.keys.1);
        let (slot, key) = if is_other {
            self.record.last_durable_block_or_seal(among)?
        } else {
            self.record.last_durable_vote(among)?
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
        let Some((as_of, keys)) = self.scribe.as_mut().map(|it| &mut it.keys) else { return };
        let latest = [self.record.last_durable_vote(None), self.record.last_durable_block_or_seal(None)];
        let latest = latest.map(|it| it.map(|(slot, _)| slot));
        if std::mem::replace(as_of, latest) != latest {
            *keys |= self.keyring.ids();
        }
        let now = [false, true].map(|is_other| self.last_signed(is_other));
        let Some(scribe) = &mut self.scribe else { return };
        for (new, old) in now.into_iter().zip(&mut self.last_noted) {
            if let Some(new) = new.filter(|new| old.as_ref() != Some(new)) {
                let new_keys = &scribe.keys.1 - &scribe.listed;
                scribe.listed |= &new_keys;
                scribe.write(Entry {
                    note: old.insert(new).clone(),
                    new_keys: new_keys.iter().filter_map(|key| self.record.name_of(key)).collect(),
                    booted_at: self.horizon.has_caught_up().then(|| BootTime::by_own_clock((self.clock)())),
                });
            }
        }
    }
}
