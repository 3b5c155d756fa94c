//! Who a node hears from.

use types::NodeId;

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Peer {
    /// A node on the roster.
    Node(NodeId),
    /// Anyone else, such as a block builder, under a number that the driver gives its identity.
    Guest(u32),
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
