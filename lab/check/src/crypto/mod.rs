//! What a signature claims, and who decides whether it is true.

mod interop;
mod roots;

pub use interop::InteropKeys;

use crate::Duties;
use crate::record::{Runs, Signature, Value};

/// Decides claims. Real runs use [`InteropKeys`]; a simulator brings its own, for its stand-in signatures.
pub trait Verifier: Sync {
    /// Whether the claim is true. Its committee exists, and its members are seats of that committee.
    fn verify(&self, duties: &Duties, claim: &Claim<'_>) -> bool;

    /// Whether these bytes are the identity point.
    fn is_identity(&self, signature: &Signature) -> bool;
}

/// That a signature is the sum of certain validators' signatures over one statement.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    /// The committee, in the slot of the [`Duties`].
    pub committee: u32,
    /// What was signed.
    pub statement: Statement<'a>,
    /// The seats that signed it, each once; for a membership, the seats that it lists.
    pub members: &'a Runs,
    /// The signature.
    pub signature: &'a Signature,
}

/// What validators sign.
#[derive(Clone, Copy, Debug)]
pub enum Statement<'a> {
    /// A vote for this value.
    Vote(&'a Value),
    /// That this validator may batch their votes.
    Seal {
        /// A validator index.
        batcher: u32,
    },
    /// Signed by the batcher alone: that its batch has exactly these members.
    Membership {
        /// A validator index.
        batcher: u32,
    },
}
