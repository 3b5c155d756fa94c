//! The chain as Sealcast sees it: constants, containers, committees, validators and nodes.
//!
//! The rules are Ethereum's Electra rules with run-time constants, plus EIP-8243's sealed batches. Blocks and
//! fork choice are not here: a [`Feed`] says what the chain has decided, and [`Chain`] draws committees from it.

mod bitlist;
mod bytes;
mod chain;
mod committees;
mod containers;
mod deposit;
pub mod external;
mod feed;
mod key_table;
mod network;
mod registry;
mod roster;
mod shuffle;
mod spec;
mod validators;

pub use bitlist::Bitlist;
pub use bytes::{PublicKeyBytes, SignatureBytes};
pub use chain::Chain;
pub use committees::{Assignment, Committees};
pub use containers::{
    Attestation, AttestationData, BatchAttestation, BatchSealPreimage, Checkpoint, SingleAttestation,
    WireAttestation,
};
pub use deposit::Deposit;
pub use feed::{DevChain, DevFeed, EpochInfo, Feed};
pub use key_table::{KeyTable, KeyTableError};
pub use libp2p_identity::PeerId;
pub use multiaddr::Multiaddr;
pub use network::{Network, NetworkError, RegistrySection};
pub use registry::{Registry, RegistryError};
pub use roster::{Roster, RosterNode};
pub use shuffle::shuffle;
pub use spec::{Domain, FeedKind, Homes, Spec};
pub use tree_hash::Hash256;
pub use validators::{OperatorRun, Validators};

/// Slots count from 0 at genesis.
pub type Slot = u64;
/// Every active validator votes once an epoch.
pub type Epoch = u64;
/// A validator's place in the registry.
pub type ValidatorIndex = u32;
/// A node's place in the roster. A node that leaves keeps it.
pub type NodeId = u32;

/// The most validators that a registry holds.
pub const MAX_VALIDATORS: u32 = 1 << 22;
