//! A signer's last vote, noted beside its keystores, by which a later life can tell that its record is old or empty.
//!
//! The horizon needs no such proof while any source of the time is right, nor a vouch that is true. This is for the rest.
//! So no vote waits for the note, it is never synced, and its absence shows nothing.

use std::fs::OpenOptions;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};
use types::{Hash256, PublicKeyBytes, Slot, Spec};

use crate::{Record, Scheme, Signer};

pub(crate) const LAST_VOTE_FILE: &str = ".sealcast-last-vote";
/// All notes are padded to this, so that one write replaces the last.
const LENGTH: usize = 320;

/// A signer's last vote, as it is noted beside its keystores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastVote {
    /// Its root and time. A network that is begun again with the same keys has the same root.
    genesis: (Hash256, u64),
    pub(crate) slot: Slot,
    /// One that voted in it.
    pub(crate) key: PublicKeyBytes,
}

fn genesis_of(spec: &Spec) -> (Hash256, u64) {
    (spec.genesis_validators_root, spec.genesis_time)
}

impl LastVote {
    /// The one in this folder, if it is whole and of this network.
    pub fn read(keystores: &Path, spec: &Spec) -> Option<Self> {
        let noted: Self = serde_json::from_str(&text::read(&keystores.join(LAST_VOTE_FILE)).ok()?).ok()?;
        (noted.genesis == genesis_of(spec)).then_some(noted)
    }

    /// If the record lacks it, the slots from its own in which that life may have signed: until its keys' next votes.
    pub fn lost_in(&self, record: &Record, spec: &Spec) -> Option<Range<Slot>> {
        let epoch = spec.epoch_of(self.slot);
        let is_lost = record.id_of(&self.key).is_none_or(|key| !record.voted_since(epoch).contains(key));
        is_lost.then(|| self.slot..spec.first_slot(epoch).saturating_add(2 * spec.slots_per_epoch))
    }

    pub(crate) fn write(&self, keystores: &Path) -> std::io::Result<()> {
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .open(keystores.join(LAST_VOTE_FILE))?;
        file.write_all(format!("{:LENGTH$}\n", serde_json::to_string(self)?).as_bytes())
    }
}

impl<S: Scheme> Signer<S> {
    /// Tells an [unread](Signer::unread) signer what is noted beside its keystores.
    pub fn after(mut self, last_vote: Option<LastVote>) -> Self {
        self.earlier_vote = last_vote;
        self
    }

    /// Bars the slots that an earlier life had come to, if the record that has just been read lacks its last vote.
    pub(crate) fn heed_earlier_vote(&mut self) {
        if let Some(lost) = self.earlier_vote.and_then(|it| it.lost_in(&self.record, &self.spec)) {
            if lost.start >= self.horizon.first_slot() {
                tracing::warn!(
                    slot = lost.start.0,
                    noted_in = LAST_VOTE_FILE,
                    "these keystores have voted in a slot that has not come by this clock, and the record lacks that vote, \
                     so they wait until it has passed; check the clock"
                );
            }
            self.horizon.hear_of_lost(lost);
        }
    }

    /// What to note now, if it is later than what the start found.
    pub(crate) fn last_vote(&self) -> Option<LastVote> {
        let (slot, key) = self.record.last_durable_vote()?;
        (Some(slot) > self.earlier_vote.map(|it| it.slot)).then(|| LastVote {
            genesis: genesis_of(&self.spec),
            slot,
            key,
        })
    }
}
