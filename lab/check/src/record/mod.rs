//! The evidence: what a run was meant to be ([`Run`]) and what happened at each node ([`Record`]).
//!
//! These are plain data, filled in by whoever drives the network. `docs/records.md` says who writes what.
//! Every time is *true* time, by the observer's clock and never by a node's skewed one.

mod bytes;
mod entry;
mod run;
mod runs;

pub use bytes::{Bitlist, Bytes};
pub use entry::*;
pub use run::*;
pub use runs::Runs;

/// Microseconds on the same axis as [`Chain::genesis`]: Unix time, or a simulation's own.
pub type Micros = u64;
/// A node's place in [`Run::nodes`].
pub type NodeId = u32;
/// A slot number, counted from genesis.
pub type Slot = u64;
/// A 32-byte hash.
pub type Root = Bytes<32>;
/// A compressed G2 point, or a simulator's stand-in padded with zeros.
pub type Signature = Bytes<96>;
/// The name under which a value travels. Opaque: [`SlotPlan::values`] says what it stands for.
pub type ValueName = Bytes<32>;
