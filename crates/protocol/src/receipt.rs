//! How a node learns that its own votes got out.

use types::{NodeId, Seats, Slot};

use crate::CommitteeIndex;

/// A roster peer's word that it has these votes.
///
/// A core gives one for every vote of its own that a peer confirms. It may also name other seats, repeat itself, or
/// come before the vote is submitted here.
#[derive(Clone, Debug)]
pub struct Receipt {
    /// The peer.
    pub by: NodeId,
    /// The slot.
    pub slot: Slot,
    /// The committee.
    pub committee: CommitteeIndex,
    /// Whose votes.
    pub seats: Seats,
    /// How much the peer has said.
    pub kind: ReceiptKind,
}

/// What a [`Receipt`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReceiptKind {
    /// The peer has received the votes.
    Acknowledged,
    /// The peer counts them: they are in a sum or a digest of its.
    Shown,
}
