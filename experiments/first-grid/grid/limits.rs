//! The rations that one peer can use up; those on cuts are in `cut`. `docs/protocol.md` lists them all for other teams.

/// Unasked merges on one link for one duty: a dozen waves, each with a cell and a root for two values.
pub const MERGES_PER_DUTY: usize = 48;

/// Requests on one link for one duty that are heeded. We send no more, and spend only half of them on cuts, so
/// that others' requests cannot use up what our own needs.
pub(super) const ASKS_PER_DUTY: usize = 48;

/// Answers on one link for one duty: a cell for each of the largest grid's rows, and some to spare.
pub(super) const ANSWERS_PER_DUTY: usize = 192;

/// Offers on one link for one duty that are heeded.
pub(super) const OFFERS_PER_DUTY: usize = 64;

/// Batches from one link for one duty that overlap ours, and are being followed up. They cost their sender nothing.
pub(super) const OVERLAPS_PER_DUTY: usize = 32;

/// Memberships on one link for one duty that are checked ahead. A relay carries those of a few sources.
pub(super) const MEMBERSHIPS_PER_DUTY: usize = 8;

/// Rival memberships for one duty that are sent to one peer, and that are checked for one sender. Each of two signers
/// makes two batches at most.
pub(super) const RIVALS_PER_DUTY: usize = 4;

/// Digests on one link in one slot that are heeded.
pub(super) const DIGESTS_PER_SLOT: usize = 32;

/// Checks spent in one slot on messages that can only be evidence, and how many of them on one sender.
pub(super) const EVIDENCE_PER_SLOT: usize = 16;
pub(super) const EVIDENCE_PER_SENDER: usize = 2;

/// Singles and batches that may wait for the checker, from one peer and from the API.
pub(super) const QUEUED_PER_PEER: usize = 8192;
pub(super) const QUEUED_FROM_API: usize = 65_536;

/// The same from a guest that is new, or from any peer once this many are waiting in all.
pub(super) const QUEUED_PER_STRANGER: usize = 128;
pub(super) const QUEUED_IN_ALL: usize = 65_536;

/// Items that may wait for their value to become known, from one sender and in all.
pub(super) const PARKED_PER_SENDER: usize = 512;
pub(super) const PARKED_IN_ALL: usize = 16_384;

/// Guests that get what the row gets. Each costs as much as a row mate.
pub(super) const FOLLOWERS: usize = 16;

/// How many slots a false signature or a malformed frame keeps a peer out.
pub(super) const BAN_SLOTS: u32 = 16;

/// How many slots a merge out of turn sends a peer to the back of every line. That proves nothing, as the two may
/// disagree about the roster, so it is no ban.
pub(super) const DISTRUST_SLOTS: u32 = 8;
