//! Weighs the votes that the core has counted: quorums and certificates. `docs/certificates.md` is their manual.
//!
//! The core knows no stake. All here is done when a reader asks, off the network thread, from the same aggregates that
//! builders are served. So a node that nobody asks pays nothing.

mod certificates;
mod electorate;
mod following;
mod quorum;
mod sizes;
mod source;
pub(crate) mod state;
mod tally;
#[cfg(test)]
mod tests;
mod unverified;

pub use certificates::Certificates;
pub(crate) use certificates::Votes;
pub(crate) use electorate::Basis;
pub(crate) use following::Gap;
pub use following::NoQuorum;
pub(crate) use sizes::{Sizes, SizesKey};
pub use tally::Quorum;
