//! What one peer can use up. Quotas go by identity and last the slot; what is over them is ignored.

use crate::{Peer, Refusal, Source};

/// Cells from one merger for one duty: a dozen waves, for a few values and subtrees.
pub const MERGES_PER_DUTY: usize = 48;

/// The seats in all of one peer's batches and merges for one duty, in committees: a total for each wave, and two for each request.
pub(crate) const COMMITTEES_OF_SEATS: usize = 96;

/// Requests to or from one peer for one duty: a few in each round.
pub(crate) const WANTS_PER_DUTY: usize = 24;

/// How many answers are taken for a request for so many seats: a few totals, and a piece for each seat. Only a merger
/// has use for more pieces than a subtree has sources.
pub fn answers_for(wanted: usize, is_merger: bool) -> usize {
    8 + if is_merger { wanted } else { wanted.min(64) }
}

/// In so small a committee a link soon runs out of answers. Its votes must then be pushed, and only an original may be,
/// and only if it has not left in a cell.
pub(crate) const TINY_COMMITTEE: usize = 8;

/// As many strangers as have a part of their own in the transport's share.
pub(crate) const GUESTS: usize = 32;
/// As many as it has places for.
pub(crate) const FOLLOWING_STRANGERS: usize = 256;

/// The duties that we do not merge and in which members and strangers have requests: for all of them together.
pub(crate) const STRAY_DUTIES: usize = 4096;

/// Answers to a guest that the operator has not named, for one duty and value: a total and its patches.
pub(crate) const STRANGERS_ANSWERS: usize = 48;

/// Originals from one peer for one duty that do not fit, and are followed up. Shared keys make two in a subtree.
pub(crate) const OVERLAPS_PER_DUTY: usize = 4;

/// Messages that cut across our pieces and are kept: for one duty, and from one sender for it.
pub(crate) const CROSSING_PER_DUTY: usize = 256;
pub(crate) const CROSSING_PER_SENDER: usize = 8;

/// Merges from one sender for one duty that are kept although they were not counted, and sums that are made of those.
pub(crate) const REMNANTS_PER_SENDER: usize = 16;

/// Offers of one peer for one duty that are offered back to it. Without an end, two mergers could go on doing so.
pub(crate) const ECHOES_PER_DUTY: usize = 2;

/// Checks for one duty of such messages, so that they can be joined with another sender's.
pub(crate) const JOINS_PER_DUTY: usize = 4;

/// Unchecked originals that are kept in case their pieces are needed: for one duty, and from one sender for it.
pub(crate) const SHELVED_PER_DUTY: usize = 1024;
pub(crate) const SHELVED_PER_SENDER: usize = 256;

/// Originals that wait for their slot to be known: in all, and from one roster peer.
pub(crate) const EARLY: usize = 1024;
pub(crate) const EARLY_PER_NODE: usize = 128;

/// Messages that wait for a wave before they are checked: in all, and from one sender. Any more are queued at once.
pub(crate) const HELD_PER_SLOT: usize = 4096;
pub(crate) const HELD_PER_SENDER: usize = 256;

/// How often one of our own batches is split. Until then, what cuts across it is checked as proof that its keys are shared.
pub(crate) const SPLITS_PER_BATCH: usize = 4;

/// Offers and memberships from one peer for one duty.
pub(crate) const NOTES_PER_DUTY: usize = 32;

/// Values of one duty that we do not know and refer others for, and the holders that we name or are referred to.
pub(crate) const UNKNOWN_VALUES_PER_DUTY: usize = 8;
pub(crate) const HOLDERS_PER_DUTY: usize = 128;

/// Complaints of unreached nodes that are tested in one slot: from one peer, and in all, beyond each peer's first.
pub(crate) const COMPLAINTS_PER_PEER: usize = 4;
pub(crate) const COMPLAINTS_PER_SLOT: usize = 48;

/// Digests from one peer that get a reply: one in each round.
pub(crate) const DIGESTS_PER_SLOT: usize = 32;

/// How often a node tells its neighbours its counts in one slot: a few times for each wave.
pub(crate) const COUNTS_PER_SLOT: usize = 20;

/// Rival memberships that a peer is sent for each of its batches, and that are checked for one sender: for each of ours,
/// or for a duty in which we have none. A signer makes two batches at most, but clients make any number.
pub(crate) const RIVALS_PER_BATCH: usize = 4;

/// Checks in one slot of rivals that touch none of our own keys.
pub(crate) const RIVALS_PER_SLOT: usize = 24;

/// Checks spent in one slot on messages that can only be evidence, and how many of them on one sender.
pub(crate) const EVIDENCE_PER_SLOT: usize = 16;
pub(crate) const EVIDENCE_PER_SENDER: usize = 2;

/// Messages that may wait for a check, or for their value to become known: from the API, from a roster peer or a
/// named guest, and from a stranger or from anyone once as many are waiting as the API may have.
pub(crate) const QUEUED_FROM_API: usize = 65_536;
pub(crate) const QUEUED_PER_NODE: usize = 8192;
pub(crate) const QUEUED_PER_GUEST: usize = 128;

/// How many slots a false signature or a malformed frame keeps a peer out.
pub(crate) const BAN_SLOTS: u32 = 16;

/// Whose share of a common store a sender uses. Identities cost nothing, so all strangers have one.
pub(crate) fn payer(sender: Source) -> Source {
    match sender {
        Source::Peer(peer) if peer.is_stranger() => Source::Peer(Peer::Guest(Peer::NAMED_GUESTS)),
        _ => sender,
    }
}

/// Uses up one of a quota, if one is left.
pub(crate) fn spend(used: &mut usize, quota: usize) -> bool {
    let is_left = *used < quota;
    *used += usize::from(is_left);
    is_left
}

/// The same, for what is refused if none is.
pub(crate) fn quota(used: &mut usize, quota: usize) -> Result<(), Refusal> {
    if spend(used, quota) { Ok(()) } else { Err(Refusal::OverQuota) }
}
