//! The verifier. It trusts the root, and nothing in the certificate. No input makes it panic.

use bls::{KeySum, Message};
use types::{Bitlist, Domain, Hash256, MAX_VALIDATORS};

use crate::certificate::{Certificate, Proof};
use crate::commitment::{Commitment, NO_KEYS, leaf, on_duty_root};
use crate::merkle::{hash_pair, root_from};
use crate::stake::Stake;

/// Why a certificate is not to be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum Invalid {
    #[error("it has no proof; ask the node with `?proofs=true`")]
    NoProof,
    #[error("its proof does not list exactly its signers, or exactly the absent, in order")]
    WrongMembers,
    #[error("its slot, total stake or proof is not of the validator set with this root")]
    OtherSet,
    #[error("its signers do not have the stake that it claims")]
    WrongStake,
    #[error("its signature is not that of its signers over its value")]
    BadSignature,
    #[error("its signers have less than two thirds of the stake")]
    NoQuorum,
}

impl Certificate {
    /// Checks that two thirds of the stake of the validator set with this root voted for its value. The root is
    /// that of [its slot](crate::ValidatorSet::root), or of [the set alone](crate::ValidatorSet::set_root).
    pub fn verify_quorum(&self, root: &Hash256) -> Result<(), Invalid> {
        self.verify(root).and(require(self.is_quorum(), Invalid::NoQuorum))
    }

    /// Checks that all that it says is true of the validator set with this root, however little stake has signed.
    pub fn verify(&self, root: &Hash256) -> Result<(), Invalid> {
        let proof = self.proof.as_ref().ok_or(Invalid::NoProof)?;
        let lists_signers = self.lists_signers(proof)?;
        let set = self.commitment_by(proof).ok_or(Invalid::OtherSet)?;
        require(
            [Some(self.data.slot), None].into_iter().any(|slot| set.root(slot) == *root),
            Invalid::OtherSet,
        )?;

        let listed: Stake = proof.members.iter().map(|member| member.stake).sum();
        let stake = if lists_signers { Some(listed.0) } else { self.total_stake.0.checked_sub(listed.0) };
        require(stake == Some(self.stake.0), Invalid::WrongStake)?;
        require(self.is_signed(proof, lists_signers) == Ok(true), Invalid::BadSignature)
    }

    /// True if the proof's members are exactly the signers, and false if they are exactly the others who are on duty.
    fn lists_signers(&self, proof: &Proof) -> Result<bool, Invalid> {
        let (signers, members) = (&self.signers, &proof.members);
        let are_in_order = signers.len() <= MAX_VALIDATORS as usize
            && members.is_sorted_by(|a, b| a.index < b.index)
            && members.last().is_none_or(|last| last.index < signers.len() as u64);
        require(are_in_order, Invalid::WrongMembers)?;
        let listed = || members.iter().map(|member| member.index as usize);
        if listed().eq(signers.positions()) {
            return Ok(true);
        }
        let on_duty = Bitlist::from_positions(signers.len(), signers.positions().chain(listed()));
        let are_absent = !listed().any(|at| signers.get(at)) && on_duty_root(&on_duty) == proof.on_duty_root;
        require(are_absent, Invalid::WrongMembers).map(|()| false)
    }

    fn commitment_by(&self, proof: &Proof) -> Option<Commitment> {
        let leaves = proof.members.iter().map(|it| (it.index as usize, leaf(&it.pubkey, it.stake)));
        Some(Commitment {
            domain: proof.domain,
            total_stake: self.total_stake,
            aggregate_pubkey: proof.aggregate_pubkey,
            on_duty_root: proof.on_duty_root,
            members_root: root_from(leaves.collect(), &proof.hashes)?,
        })
    }

    fn is_signed(&self, proof: &Proof, lists_signers: bool) -> Result<bool, bls::Error> {
        let keys: Vec<_> = proof.members.iter().map(|it| it.pubkey.decode()).collect::<Result<_, _>>()?;
        let all = match proof.aggregate_pubkey {
            NO_KEYS => KeySum::default(),
            sum => KeySum::from(&sum.decode()?),
        };
        let listed = KeySum::of(&keys);
        let message =
            Message::hash(hash_pair(&self.data.root(), &Domain::of_vote(&self.data).beside(proof.domain)));
        Ok(self.signature.decode()?.verify(&message, if lists_signers { listed } else { all.minus(&listed) }))
    }
}

fn require(holds: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise) }
}
