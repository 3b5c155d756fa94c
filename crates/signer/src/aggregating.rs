//! An aggregator's duty on a beacon chain, which takes a committee's votes only from members chosen by lot.
//!
//! Neither a selection proof nor an aggregate can be slashed, so the record is not involved.

use std::cmp::Reverse;

use bls::{Message, Signature};
use serde::Deserialize;
use serde_utils::quoted_u32;
use types::{
    AggregateAndProof, Attestation, AttestationData, Bitlist, SignatureBytes, SignedAggregateAndProof, Slot,
};

use crate::Signer;

/// The share of a slot at which aggregates are due, and by which every node holds every timely vote.
pub const AGGREGATE_AT: f64 = 2.0 / 3.0;

/// A node's best aggregate for one committee and value.
#[derive(Clone, Debug, Deserialize)]
pub struct CommitteeAggregate {
    /// The committee.
    #[serde(with = "quoted_u32")]
    pub committee_index: u32,
    /// Who voted.
    pub aggregation_bits: Bitlist,
    /// For what.
    pub data: AttestationData,
    /// Their votes, summed.
    pub signature: SignatureBytes,
}

impl Signer {
    /// Signs as many of a slot's aggregates as it has chosen aggregators for.
    ///
    /// A chain takes one aggregate from each aggregator, so that of our own vote goes first, as the consensus spec
    /// has it: every value that an aggregator voted for then has one. The others follow by size.
    pub fn sign_aggregates(
        &mut self,
        slot: Slot,
        mut offered: Vec<CommitteeAggregate>,
    ) -> Vec<SignedAggregateAndProof> {
        let Some(plan) = self.plans.get(&slot) else { return Vec::new() };
        let (spec, keyring) = (&self.spec, &self.keyring);
        offered.retain(|it| it.data.slot == slot && it.committee_index < spec.committees_per_slot);
        let voters = |committee| {
            plan.groups
                .iter()
                .filter(move |group| group.committee == committee)
                .flat_map(|group| &group.voters)
        };
        offered.sort_by_cached_key(|it| {
            let bits = &it.aggregation_bits;
            let is_ours = voters(it.committee_index).any(|voter| bits.get(voter.duty.position as usize));
            (it.committee_index, Reverse((is_ours, bits.count())))
        });
        let selection = Message::hash(spec.selection_root(slot));

        let mut signed = Vec::new();
        for of_committee in offered.chunk_by(|a, b| a.committee_index == b.committee_index) {
            let committee = of_committee[0].committee_index;
            // Lazily, since each draw costs a signature.
            let chosen = voters(committee).filter_map(|voter| {
                let validator = voter.duty.validator;
                keyring.id(validator)?;
                let proof = keyring.sign(validator, &selection).into();
                AggregateAndProof::is_chosen(&proof, voter.duty.committee_size).then_some((validator, proof))
            });
            for (best, (validator, selection_proof)) in of_committee.iter().zip(chosen) {
                let Ok(sum) = Signature::from_bytes(&best.signature.0) else { continue };
                let aggregate =
                    Attestation::pack(spec, best.data.clone(), [(committee, &best.aggregation_bits, &sum)]);
                let message =
                    AggregateAndProof { aggregator_index: validator.into(), aggregate, selection_proof };
                let signature = keyring.sign(validator, &Message::hash(message.signing_root(spec))).into();
                signed.push(SignedAggregateAndProof { message, signature });
            }
        }
        signed
    }
}
