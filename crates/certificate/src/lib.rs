//! Certificates: one signature of all who voted for a value in a slot, with the signers and their stake.
//!
//! [`Certificate::verify`] needs no node, registry or shuffle, but only the 32-byte root of the slot's [`ValidatorSet`],
//! from a source that the caller trusts. `docs/certificates.md` gives the formats. There is no I/O here.

mod certificate;
mod commitment;
mod merkle;
mod stake;
#[cfg(test)]
mod tests;
mod validator_set;
mod verify;

pub use certificate::{Certificate, Member, Proof};
pub use stake::{BadThreshold, Stake, Threshold, is_quorum};
pub use validator_set::ValidatorSet;
pub use verify::Invalid;
