//! The facts that the ledger keeps of one slot.

use std::sync::Arc;

use super::votes::Votes;
use crate::Best;

#[derive(Clone, Default)]
pub(crate) struct SlotRecord {
    /// Whether a roster node ran with another network file, release or committees.
    pub(crate) is_estranged: bool,
    /// Whether it has kept its committees through a reorg, so that a vote's place may be another's bit.
    pub(super) has_old_seats: bool,
    pub(crate) votes: Votes,
    /// None while the slot is running.
    pub(crate) end: Option<SlotEnd>,
    /// Its final aggregates, shared with the history.
    pub(crate) aggregates: Arc<[Best]>,
    pub(crate) blocks: LaterBlocks,
    /// The most votes that were missing from blocks, if there have ever been enough. After a reorg a slot is judged again.
    pub(super) most_missing: Option<usize>,
    /// The embedded signer's longest wait for its disk.
    pub(crate) sync_ms: u32,
    /// Its place in the order of opening. Slots' numbers do not give that once the clock has been wrong.
    pub(super) opened: u64,
}

/// How many of a beacon chain's blocks have been read since a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LaterBlocks {
    /// There is no such chain, or it could not be asked.
    #[default]
    Unread,
    TooFew,
    /// The slot's votes should be in them.
    Enough,
}

/// How things stood when a slot ended.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SlotEnd {
    /// Validators in its aggregates, and those who had a duty. Beside a beacon chain, only those on Sealcast.
    pub(crate) votes: usize,
    pub(crate) voters: usize,
    pub(crate) last_vote_ms: Option<u32>,
    /// When its votes were due.
    pub(crate) third_ms: u32,
    /// Roster peers that answered.
    pub(crate) peers: usize,
    pub(crate) is_clock_skewed: bool,
    /// Whether the node noticed the end long after it, as when it is paused.
    pub(crate) was_stalled: bool,
    /// Whether the node ran for all of the slot.
    pub(crate) is_whole: bool,
    /// Whether it would have seen any vote of the slot, so that it may call one absent.
    pub(crate) is_witnessed: bool,
    /// Whether the chain gave a value to vote for.
    pub(crate) had_head: bool,
    /// Whether a reorg had replaced its committees or put them in doubt, and it did not get the new ones in time.
    pub(crate) lacked_committees: bool,
    /// Whether that value's source was from before the previous epoch.
    pub(crate) is_unjustified: bool,
    /// False if the roster has no other node, or the core gives no receipts.
    pub(crate) expects_receipts: bool,
}

impl SlotEnd {
    /// Whether a vote that came then had lost half of its time to spread. Stock clients vote a moment after they are due.
    pub(super) fn is_late(&self, at_ms: u32) -> bool {
        at_ms > self.third_ms * 3 / 2
    }
}
