//! What a signer does with the [`LastVote`] of an earlier life.

use crate::last_vote::{LAST_VOTE_FILE, genesis_of};
use crate::{LastVote, Scheme, Signer};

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
