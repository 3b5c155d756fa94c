//! What an endpoint counts.

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

/// Why a packet or a payload went no further. None of these is held against any peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    /// Received: junk, or another version of the wire.
    #[error("it is not a well-formed packet")]
    Malformed,
    /// Received: long delayed, replayed, or one of the two clocks is wrong.
    #[error("its stamp is too far from our clock")]
    Untimely,
    /// Received: an earlier life of this node may have taken it.
    #[error("it was sent before we started")]
    BeforeStart,
    /// Received: from no roster node, named guest or admitted stranger.
    #[error("we do not know its sender")]
    UnknownSender,
    /// Received: a copy, or overtaken by very many.
    #[error("we may have taken it already")]
    Replayed,
    /// Received: forged, damaged, reflected, or meant for another node.
    #[error("its sender did not seal it for us")]
    Forged,
    /// Received: it names a peer that the caller has banned.
    #[error("its sender is banned")]
    Banned,
    /// Received: over its sender's quota, or over the one that strangers' hellos share.
    #[error("it is over a quota")]
    OverQuota,
    /// Received or to be sent: over the peer's own part, and over what all strangers, or all roster nodes, share.
    #[error("it is over the share of its kind of peer")]
    OverShare,
    /// Received: from a node with other constants.
    #[error("its sender's network differs from ours")]
    OtherNetwork,
    /// Received: a challenge or a welcome that answers no recent hello, or the time when we did not ask.
    #[error("we did not ask for it")]
    Unasked,
    /// Received: a stranger's hello, or a part of a split payload.
    #[error("all places for its kind are taken")]
    NoRoom,
    /// Received: a split payload.
    #[error("some of its parts never came")]
    Incomplete,
    /// To be sent: over [`MAX_SPLIT_PAYLOAD`](crate::MAX_SPLIT_PAYLOAD).
    #[error("it is too large")]
    TooLarge,
    /// To be sent: the peer is unknown, its name has not resolved, or its return path has closed.
    #[error("we have no way to reach that peer")]
    NoRoute,
    /// To be sent: two seconds of the uplink are queued ahead of it.
    #[error("the queue for the uplink is full")]
    QueueFull,
    /// To be sent: it expired in the queue, or gave way to a higher priority.
    #[error("the uplink had no time for it")]
    Expired,
    /// To be sent: the socket's buffer was full, or the machine has no route.
    #[error("the operating system refused it")]
    SendFailed,
}

/// Totals since the start. Bytes are those of whole datagrams, without the headers of IP and UDP.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Datagrams handed to the socket.
    pub datagrams_sent: u64,
    /// Their bytes.
    pub bytes_sent: u64,
    /// Datagrams read, junk included.
    pub datagrams_received: u64,
    /// Their bytes.
    pub bytes_received: u64,
    dropped: [u64; Dropped::COUNT],
}

impl Counters {
    /// How many were dropped for this reason.
    pub fn dropped(&self, why: Dropped) -> u64 {
        self.dropped[why as usize]
    }

    /// Every reason, with its count. A reason converts into its name as a metric's label.
    pub fn drops(&self) -> impl Iterator<Item = (Dropped, u64)> {
        Dropped::iter().zip(self.dropped)
    }

    pub(crate) fn all_dropped(&self) -> u64 {
        self.dropped.iter().sum()
    }

    pub(crate) fn count(&mut self, why: Dropped, count: u64) {
        self.dropped[why as usize] += count;
    }
}
