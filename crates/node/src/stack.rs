//! What spreads a node's votes: a core, the layout that it expects, and the transport beneath it.
//!
//! The product has one. The laboratory puts others in its place, and they get all
//! the rest of a node as it is: calendar, signature checks, signer, API and metrics.

use bls::Signature;
use chain::Roster;
use protocol::{Strategy, Topology};
use types::NodeId;

use crate::identity::Identity;
use crate::{Config, Handle, Transport};

/// A protocol core over real signatures.
pub type Core = Box<dyn Strategy<Signature>>;

/// The name of the product's own stack.
pub const GRID: &str = "grid";

/// One way to spread votes.
pub trait Stack: Send + Sync {
    /// What it is called in logs, in the API and to peers.
    fn name(&self) -> &'static str;

    /// The rows of this roster, which give validators their homes.
    fn topology(&self, roster: &Roster) -> Topology;

    /// A fresh core for this roster node, or for a builder.
    fn core(&self, node: Option<NodeId>) -> Core;

    /// Whether its core gives receipts. If so, an own vote that gets none counts as left out.
    fn gives_receipts(&self) -> bool {
        true
    }

    /// Opens the node's port. Called inside the network thread's runtime.
    fn transport(&self, endpoint: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>>;
}

/// The node for which a transport is opened.
pub struct Endpoint<'a> {
    /// Its address and its limits on guests.
    pub config: &'a Config,
    /// Its network, clock and metrics.
    pub node: &'a Handle,
    /// Its key.
    pub identity: Identity,
    /// The lab's shaping of datagrams.
    pub shaper: Option<Box<dyn net::Shaper>>,
}
