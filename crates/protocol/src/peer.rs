//! Who a node hears from.

use std::time::Duration;

use types::NodeId;

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Peer {
    /// A node on the roster.
    Node(NodeId),
    /// Anyone else, such as a block builder, under a number that the driver gives its identity.
    Guest(u32),
}

impl Peer {
    /// Guests that the operator has named are numbered below this, and strangers from here on.
    pub const NAMED_GUESTS: u32 = 1 << 20;

    /// A guest that has proved an active validator key has this number plus the validator's index. So its quotas and
    /// its ban go by that key.
    pub const MEMBERS: u32 = 1 << 31;

    /// Whether it is a guest that the operator has named.
    pub fn is_named_guest(self) -> bool {
        matches!(self, Peer::Guest(number) if number < Self::NAMED_GUESTS)
    }

    /// Whether it is a guest that the operator has not named. Members are among those: one owner may have very many keys.
    pub fn is_stranger(self) -> bool {
        matches!(self, Peer::Guest(Self::NAMED_GUESTS..))
    }

    /// Whether it is a guest that has proved an active validator key.
    pub fn is_member(self) -> bool {
        matches!(self, Peer::Guest(Self::MEMBERS..))
    }
}

/// Where a message came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Source {
    /// The signer inside this node.
    Signer,
    /// The HTTP API.
    Api,
    /// A link.
    Peer(Peer),
}

/// What a core knows of one peer, for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerHealth {
    /// Who it is.
    pub peer: Peer,
    /// None until one has been measured.
    pub round_trip: Option<Duration>,
    /// Whether it can be relied on now.
    pub state: PeerState,
}

/// Whether a peer can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PeerState {
    /// No reply from it is overdue.
    Answering,
    /// It cannot be reached, or a reply from it is overdue.
    Silent,
    /// It has proved itself at fault, and is ignored for a while.
    Banned,
}
