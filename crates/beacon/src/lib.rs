//! Follows an Ethereum beacon chain through one or more beacon nodes. `docs/guides/beacon-node.md` is its manual.
//!
//! Only the standard Beacon API is used, from Electra on. Nothing is kept on disk: after a restart of either side,
//! all is asked for again. The beacon nodes are trusted, as a validator client trusts them.
//!
//! - [`BeaconNode`] makes the calls to one node.
//! - [`Pool`] knows which nodes are usable. The first of those in the list is the one *followed*.
//! - [`BeaconFeed`] holds what they have said, and chooses each slot's head.
//! - [`follow`] keeps the feed current.
//! - [`Balances`] reads what votes weigh.
//! - [`Blocks`] reads which votes the chain has taken.
//! - [`fits_chain`] tells which votes it could still take after a reorg.

mod ancestry;
mod asked;
mod backlog;
mod balances;
mod blocks;
mod branch;
mod chain_time;
mod client;
mod constants;
mod epochs;
mod feed;
mod follow;
mod forks;
mod heads;
mod hearsay;
mod lineage;
mod lots;
mod older_votes;
mod pool;
mod post;
mod read_ahead;
mod refusal;
mod reports;
mod secrets;
mod sending;
mod stream;
mod time_bounds;
mod via;

pub use asked::latest_head;
pub use balances::Balances;
pub use blocks::{Block, Blocks, KeptBlocks, attesters};
pub use branch::fits_chain;
pub use chain::Clock;
pub use client::{BeaconNode, Reply, contained};
pub use feed::BeaconFeed;
pub use follow::follow;
pub use hearsay::slot_for_node;
pub use older_votes::OlderVotes;
pub use pool::{Errand, Live, Pool, Proposed, Relayed};
pub use post::{AGGREGATES, FOR_ALL};
pub use sending::{NotTaken, Sending};
pub use via::{FROM_NODE, Via};
