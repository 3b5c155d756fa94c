//! What a signer does with the [`LastVote`] of an earlier life.

use crate::last_vote::{CARRIED_FILE, LAST_VOTE_FILE, genesis_of};
use crate::{LastVote, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Tells an [unread](Signer::unread) signer what is noted beside its keystores.
    pub fn after(mut self, noted: impl IntoIterator<Item = LastVote>) -> Self {
        self.earlier_votes = noted.into_iter().collect();
        self
    }

    /// Bars the slots that an earlier life had come to, if the record that has just been read lacks its last vote.
    pub(crate) fn heed_earlier_vote(&mut self) {
        let lost = self.earlier_votes.iter().filter_map(|it| it.lost_in(&self.record, &self.spec));
        if let Some(lost) = lost.max_by_key(|slots| slots.start) {
            if lost.start >= self.horizon.first_slot() {
                tracing::warn!(
                    slot = lost.start.0,
                    noted_in = format!("{LAST_VOTE_FILE} or {CARRIED_FILE}"),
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
        self.earlier_votes.iter().all(|it| slot > it.slot).then(|| LastVote {
            genesis: genesis_of(&self.spec),
            slot,
            key,
        })
    }
}
