//! Signature checks, which leave the core as claims and come back as outcomes.

use std::fmt::Debug;
use std::sync::Arc;

use types::Seats;

use crate::{CommitteeIndex, Membership, Message, SignatureBytes, SlotView, Source};

/// A signature that can be added and subtracted: a point of G2, or the simulator's stand-in.
pub trait Point: Copy + Debug + Send + Sync + 'static {
    /// The sum of no signatures.
    fn identity() -> Self;
    /// Whether this is the sum of no signatures, which must never be sent or served.
    fn is_identity(&self) -> bool;
    /// The sum of two.
    fn plus(&self, other: &Self) -> Self;
    /// This one, with `other` taken out.
    fn minus(&self, other: &Self) -> Self;
    /// Its form on the wire.
    fn to_bytes(&self) -> SignatureBytes;
    /// Decodes a point, and proves nothing about it.
    fn from_bytes(bytes: &SignatureBytes) -> Option<Self>;
}

impl Point for bls::Signature {
    fn identity() -> Self {
        bls::Signature::identity()
    }

    fn is_identity(&self) -> bool {
        bls::Signature::is_identity(self)
    }

    fn plus(&self, other: &Self) -> Self {
        bls::Signature::plus(self, other)
    }

    fn minus(&self, other: &Self) -> Self {
        bls::Signature::minus(self, other)
    }

    fn to_bytes(&self) -> SignatureBytes {
        bls::Signature::to_bytes(self)
    }

    fn from_bytes(bytes: &SignatureBytes) -> Option<Self> {
        bls::Signature::from_bytes(bytes).ok()
    }
}

/// Votes that were verified before, and their summed signature.
#[derive(Clone, Debug)]
pub struct Known<P> {
    /// Who voted.
    pub seats: Seats,
    /// The sum of their signatures.
    pub point: P,
}

/// "This message's signature is the sum of exactly its seats' votes."
#[derive(Clone, Debug)]
pub struct VoteClaim<P> {
    /// The message. Its batch proof, if any, is not part of this claim.
    pub message: Arc<Message>,
    /// A part of it that is verified already. The checker may take that out and check the rest, which saves
    /// summing its keys. The rest may honestly be the identity, if its keys sum to zero.
    pub known: Option<Known<P>>,
}

/// "Each member sealed this batcher for the duty, and the batcher signed this membership."
pub type SealClaim = Membership;

/// What one message needs checked. It holds only if all its parts do.
#[derive(Clone, Debug)]
pub struct Claim<P> {
    /// The slot.
    pub view: Arc<SlotView>,
    /// The committee.
    pub committee: CommitteeIndex,
    /// Who is to blame if it fails. A failed joint check is split by this.
    pub sender: Source,
    /// The votes, unless this is a membership announced ahead of them.
    pub vote: Option<VoteClaim<P>>,
    /// A batch's proof, unless it was checked ahead.
    pub seal: Option<SealClaim>,
}

/// What the checker found for one claim.
#[derive(Clone, Copy, Debug)]
pub enum Outcome<P> {
    /// It holds. The point is the whole message's signature, or the identity if there was no vote to check.
    Valid(P),
    /// It is false.
    Invalid,
    /// Not established, and no fault is laid on it: its own signature is the identity, or another claim
    /// of the same peer was found false first. Claims from the API are never skipped for another's sake.
    Skipped,
}
