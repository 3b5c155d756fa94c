//! An aggregator's signatures on a beacon chain, which takes a committee's votes only from members chosen by lot.
//!
//! Neither a selection proof nor an aggregate can be slashed, so the record is not involved, except to repeat its votes.
//! But beacon nodes call an aggregator live, and a sign of life that the record lacks is taken for another signer's. So a
//! key aggregates only in a slot in which it has voted.

use std::cmp::Reverse;

use bls::{Message, Signature};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_utils::{quoted_u32, quoted_u64};
use types::{
    AggregateAndProof, Attestation, AttestationData, Bitlist, FeedKind, SignatureBytes,
    SignedAggregateAndProof, Slot, ValidatorIndex,
};

use crate::plan::{Plan, Voter, bits_of};
use crate::record::{KeySet, Row};
use crate::{Bls, Duty, Record, Scheme, Signer, Statement, Step};

/// An aggregate of one committee and value.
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

impl CommitteeAggregate {
    /// From an attestation that holds only this committee.
    pub fn of(committee_index: u32, attestation: Attestation) -> Self {
        let Attestation { aggregation_bits, data, signature, .. } = attestation;
        Self { committee_index, aggregation_bits, data, signature }
    }

    pub(crate) fn is_of(&self, committee: u32, data: &AttestationData) -> bool {
        self.committee_index == committee && self.data == *data
    }

    /// With the votes of another, of which it has none.
    fn plus(&self, other: &Self) -> Option<Self> {
        let (bits, more) = (&self.aggregation_bits, &other.aggregation_bits);
        Some(Self {
            aggregation_bits: Bitlist::from_positions(bits.len(), bits.positions().chain(more.positions())),
            signature: self.signature.decode().ok()?.plus(&other.signature.decode().ok()?).into(),
            ..self.clone()
        })
    }

    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.is_of(other.committee_index, &other.data)
            && self.aggregation_bits.covers(&other.aggregation_bits)
    }
}

/// Asks a beacon node to find peers on a committee's subnet, and for an aggregator to collect its votes too.
#[derive(Clone, Debug, Serialize)]
pub struct Subscription {
    #[serde(with = "quoted_u32")]
    validator_index: ValidatorIndex,
    #[serde(with = "quoted_u32")]
    committee_index: u32,
    #[serde(with = "quoted_u32")]
    committees_at_slot: u32,
    #[serde(with = "quoted_u64")]
    slot: Slot,
    is_aggregator: bool,
}

/// Our validators in one slot, in order of committee. It is apart from the plan, which stays as it was voted by.
struct Seating(Vec<Member>);

#[derive(Clone, Copy)]
struct Member {
    voter: Voter,
    /// No beacon node has heard of such a vote.
    is_batched: bool,
}

impl Seating {
    /// With the slot's duties as they are `now`, each sits where those say, and one that they lack is left out.
    fn new(plan: &Plan<Bls>, now: Option<&[Duty]>) -> Self {
        let now = now.map(|now| {
            FxHashMap::from_iter(now.iter().filter(|it| it.is_sound()).map(|it| (it.validator, *it)))
        });
        let mut members = Vec::new();
        for group in &plan.groups {
            let batch = group.batch.as_ref().filter(|batch| batch.membership.is_some());
            members.extend(group.voters.iter().filter_map(|&Voter { duty, key }| {
                let duty = now.as_ref().map_or(Some(duty), |now| now.get(&duty.validator).copied())?;
                Some(Member {
                    voter: Voter { duty, key },
                    is_batched: batch.is_some_and(|it| it.keys.contains(key)),
                })
            }));
        }
        members.sort_by_key(|it| it.voter.duty.committee);
        Self(members)
    }

    fn unplanned(voters: impl Iterator<Item = Voter>) -> Self {
        let mut members = Vec::from_iter(
            voters.filter(|it| it.duty.is_sound()).map(|voter| Member { voter, is_batched: true }),
        );
        members.sort_by_key(|it| it.voter.duty.committee);
        Self(members)
    }

    fn committees(&self) -> impl Iterator<Item = u32> {
        self.0
            .chunk_by(|a, b| a.voter.duty.committee == b.voter.duty.committee)
            .map(|all| all[0].voter.duty.committee)
    }

    fn of(&self, committee: u32) -> impl Iterator<Item = &Member> {
        let first = self.0.partition_point(|it| it.voter.duty.committee < committee);
        self.0[first..].iter().take_while(move |it| it.voter.duty.committee == committee)
    }

    fn voters(&self, committee: u32) -> impl Iterator<Item = Voter> {
        self.of(committee).map(|it| it.voter)
    }

    /// Our validators in a committee that may aggregate, each with its size.
    fn members(&self, committee: u32, record: &Record) -> impl Iterator<Item = (ValidatorIndex, u32)> {
        self.voters(committee)
            .filter(|voter| record.may_sign(voter.key).is_ok())
            .map(|voter| (voter.duty.validator, voter.duty.committee_size))
    }

    /// The positions of our batched votes in a committee.
    fn batched(&self, committee: u32) -> impl Iterator<Item = usize> {
        self.of(committee).filter(|it| it.is_batched).map(|it| it.voter.duty.position as usize)
    }

    /// How many of those it holds.
    fn batched_in(&self, aggregate: &CommitteeAggregate) -> usize {
        self.batched(aggregate.committee_index).filter(|at| aggregate.aggregation_bits.get(*at)).count()
    }
}

impl Signer {
    /// One subscription for each of our validators in a slot, since a beacon node counts its validators by them.
    ///
    /// Only a committee's first aggregator is marked. That has its votes collected, and each proof costs a signature.
    pub(crate) fn subscriptions(
        &mut self,
        slot: Slot,
        committees: &[Vec<ValidatorIndex>],
    ) -> Vec<Subscription> {
        let (spec, keyring, record) = (&self.spec, &self.keyring, &self.record);
        let mut all = Vec::new();
        for (members, committee_index) in committees.iter().zip(0..) {
            let ours = members
                .iter()
                .copied()
                .filter(|it| keyring.id(*it).is_some_and(|key| record.may_sign(key).is_ok()));
            let sized = ours.clone().map(|validator| (validator, members.len() as u32));
            let aggregator = self.selection_proofs.chosen((spec, keyring), slot, sized).next();
            all.extend(ours.map(|validator_index| Subscription {
                validator_index,
                committee_index,
                committees_at_slot: committees.len() as u32,
                slot,
                is_aggregator: aggregator.is_some_and(|(chosen, _)| chosen == validator_index),
            }));
        }
        all
    }

    fn seating(&self, slot: Slot, now: Option<&[Duty]>) -> Option<Seating> {
        let mut seating = match self.plans.get(&slot) {
            Some(plan) => Seating::new(plan, now),
            None => {
                let repeats = self.repeats_in(slot);
                let key_of = |duty: Duty| self.keyring.id_or_among(duty.validator, &repeats);
                Seating::unplanned(now?.iter().filter_map(|&duty| Some(Voter { duty, key: key_of(duty)? })))
            }
        };
        let voted = KeySet::from_iter(self.record.votes(slot).flat_map(|(_, keys)| keys));
        seating.0.retain(|it| voted.contains(it.voter.key));
        Some(seating)
    }

    /// Aggregates of its votes in a slot that has ended. None where this life's aggregators have had it, or still do, unless their
    /// work `is_void`.
    pub(crate) fn aggregates_left_behind(
        &mut self,
        slot: Slot,
        now: &[Duty],
        is_void: bool,
    ) -> Vec<SignedAggregateAndProof> {
        if (self.plans.contains_key(&slot) || self.aggregated.contains(&slot)) && !is_void {
            return Vec::new();
        }
        let committees =
            Vec::from_iter(self.aggregating(slot, Some(now)).into_iter().map(|(committee, _)| committee));
        let sums = self.own_sums(slot, now, &committees, &[]);
        self.sign_aggregates(slot, Some(now), sums)
    }

    /// Our validators that had a duty in the slot when it was planned.
    pub(crate) fn planned_for(&self, slot: Slot) -> Vec<ValidatorIndex> {
        self.plans.get(&slot).into_iter().flat_map(Plan::duties).map(|duty| duty.validator).collect()
    }

    /// The committees in which we have a chosen aggregator, each with what our members voted for, if they did. It goes by
    /// the slot's duties as they are `now`, if those were read again.
    pub(crate) fn aggregating(
        &mut self,
        slot: Slot,
        now: Option<&[Duty]>,
    ) -> Vec<(u32, Option<AttestationData>)> {
        let votes = self.recorded(slot).unwrap_or_default();
        let Some(seating) = self.seating(slot, now) else { return Vec::new() };
        let duty = |committee| {
            self.selection_proofs
                .chosen((&self.spec, &self.keyring), slot, seating.members(committee, &self.record))
                .next()?;
            let voters = || seating.voters(committee);
            let vote = votes.iter().find(|(_, keys)| voters().any(|voter| keys.contains(voter.key)));
            Some((committee, vote.map(|(data, _)| data.clone())))
        };
        seating.committees().filter_map(duty).collect()
    }

    /// Whether it knows the slot's duties, and is not still waiting for a value to vote for.
    pub(crate) fn has_had_its_turn(&mut self, slot: Slot) -> bool {
        self.plans.contains_key(&slot) && (self.has_cast(slot) || slot < self.first_slot())
    }

    /// Whether it knows the slot's duties, and these hold all the votes that it has cast in that slot.
    pub(crate) fn finds_own_votes(&mut self, slot: Slot, aggregates: &[CommitteeAggregate]) -> bool {
        let votes = self.recorded(slot).unwrap_or_default();
        let Some(plan) = self.plans.get(&slot) else { return false };
        let is_held = |Duty { committee, position, .. }: Duty| {
            aggregates
                .iter()
                .any(|it| it.committee_index == committee && it.aggregation_bits.get(position as usize))
        };
        let voters = plan.groups.iter().flat_map(|group| &group.voters);
        voters
            .filter(|voter| votes.iter().any(|(_, keys)| keys.contains(voter.key)))
            .all(|voter| is_held(voter.duty))
    }

    /// Whether a client's aggregate lacks votes that our own aggregators have yet to publish.
    pub(crate) fn would_displace_own_votes(&mut self, aggregate: &Attestation) -> bool {
        let Attestation { data, committee_bits, aggregation_bits, .. } = aggregate;
        let votes = self.recorded(data.slot).unwrap_or_default();
        let committee = committee_bits.iter().zip(0..).find(|(byte, _)| **byte != 0);
        let plan = self.plans.get(&data.slot).filter(|plan| plan.is_cast && !plan.is_aggregated);
        self.spec.feed == FeedKind::Beacon
            && plan.zip(committee).is_some_and(|(plan, (byte, at))| {
                Seating::new(plan, None)
                    .voters(8 * at + byte.trailing_zeros())
                    .filter(|voter| votes.iter().any(|(_, keys)| keys.contains(voter.key)))
                    .any(|voter| !aggregation_bits.get(voter.duty.position as usize))
            })
    }

    pub(crate) fn note_aggregated(&mut self, slot: Slot) {
        self.plans.entry(slot).and_modify(|plan| plan.is_aggregated = true);
        self.aggregated.retain(|other| other.0.abs_diff(slot.0) <= self.spec.slots_per_epoch);
        self.aggregated.push(slot);
    }

    /// Its recorded votes in these committees, summed for each value, where none of `held` has them all. It signs nothing new.
    ///
    /// A reorg may have moved the voters since, so their bits are placed by the slot's duties as they are `now`.
    pub(crate) fn own_sums(
        &mut self,
        slot: Slot,
        now: &[Duty],
        committees: &[u32],
        held: &[CommitteeAggregate],
    ) -> Vec<CommitteeAggregate> {
        let Some(seating) = self.seating(slot, Some(now)) else { return Vec::new() };
        self.sum_recorded(slot, &seating, committees, |committee, data, voters| {
            let bits = bits_of(voters);
            if held.iter().any(|it| it.is_of(committee, data) && it.aggregation_bits.covers(&bits)) {
                voters.clear();
            }
        })
    }

    /// Adds its recorded votes that none of these holds to the first of their committee and value. A node that hands no
    /// votes over leaves them no other way into a block.
    fn add_own_votes(&mut self, slot: Slot, seating: &Seating, aggregates: &mut [CommitteeAggregate]) {
        let committees = Vec::from_iter(seating.committees());
        let lacking = self.sum_recorded(slot, seating, &committees, |committee, data, voters| {
            let same =
                || aggregates.iter().filter(|it| it.is_of(committee, data)).map(|it| &it.aggregation_bits);
            voters.retain(|Voter { duty, .. }| {
                same().next().is_some_and(|bits| bits.len() == duty.committee_size as usize)
                    && !same().any(|bits| bits.get(duty.position as usize))
            });
        });
        for own in lacking {
            if let Some(first) = aggregates.iter_mut().find(|it| it.is_of(own.committee_index, &own.data))
                && let Some(both) = first.plus(&own)
            {
                *first = both;
            }
        }
    }

    /// Repeats recorded votes, as one sum for each committee and value, of the voters that `narrow` leaves.
    fn sum_recorded(
        &mut self,
        slot: Slot,
        seating: &Seating,
        committees: &[u32],
        narrow: impl Fn(u32, &AttestationData, &mut Vec<Voter>),
    ) -> Vec<CommitteeAggregate> {
        let (votes, mut sums) = (self.recorded(slot).unwrap_or_default(), Vec::new());
        let keyring = &self.keyring;
        for (data, keys) in &votes {
            let sum = |&committee_index: &u32| {
                let members = seating.voters(committee_index);
                let mut voters: Vec<Voter> = members.filter(|voter| keys.contains(voter.key)).collect();
                let size = voters.first()?.duty.committee_size;
                if voters.iter().any(|voter| voter.duty.committee_size != size) {
                    return None;
                }
                narrow(committee_index, data, &mut voters);
                let aggregation_bits = (!voters.is_empty()).then(|| bits_of(&voters))?;
                let secret =
                    keyring.scheme.sum(voters.iter().map(|voter| keyring.secret(voter.duty.validator)))?;
                let signature = keyring.scheme.sign(&secret, &keyring.scheme.hash(self.spec.vote_root(data)));
                Some((committee_index, voters, aggregation_bits, signature))
            };
            // If the disk fails, none is released.
            _ = self.record.release(
                &[Row::Votes(slot)],
                committees.iter().filter_map(sum),
                |(committee_index, voters, aggregation_bits, signature)| {
                    let validators = voters.iter().map(|voter| voter.duty.validator);
                    self.witness.see(Statement::Vote(data), validators, Step::Released(&signature));
                    let (data, signature) = (data.clone(), signature.into());
                    sums.push(CommitteeAggregate { committee_index, aggregation_bits, data, signature });
                },
            );
        }
        sums
    }

    /// Signs as many of a slot's aggregates as it has chosen aggregators for. The chain takes one from each.
    ///
    /// They go in the order offered, except that our batched votes come first, as they have no other way into a block.
    pub(crate) fn sign_aggregates(
        &mut self,
        slot: Slot,
        now: Option<&[Duty]>,
        mut offered: Vec<CommitteeAggregate>,
    ) -> Vec<SignedAggregateAndProof> {
        let Some(seating) = self.seating(slot, now) else { return Vec::new() };
        let (spec, keyring) = (&self.spec, &self.keyring);
        offered.retain(|it| it.data.slot == slot && it.committee_index < spec.committees_per_slot);
        offered.sort_by_cached_key(|it| (it.committee_index, Reverse(seating.batched_in(it))));

        let mut taken: (Vec<_>, Vec<_>) = Default::default();
        for all in offered.chunk_by(|a, b| a.committee_index == b.committee_index) {
            let committee = all[0].committee_index;
            let adds_votes = |(at, it): &(usize, &CommitteeAggregate)| {
                !all[..*at].iter().any(|earlier| earlier.covers(it))
            };
            let chosen =
                self.selection_proofs.chosen((spec, keyring), slot, seating.members(committee, &self.record));
            taken.extend(all.iter().enumerate().filter(adds_votes).map(|(_, it)| it.clone()).zip(chosen));
        }
        let (mut aggregates, aggregators) = taken;
        // A bit that is placed by duties from before a reorg would spoil the whole aggregate.
        if now.is_some() {
            self.add_own_votes(slot, &seating, &mut aggregates);
        }
        let (spec, keyring) = (&self.spec, &self.keyring);
        let mut signed = Vec::new();
        for (best, (validator, selection_proof)) in aggregates.into_iter().zip(aggregators) {
            let Ok(sum) = Signature::from_bytes(&best.signature.0) else { continue };
            let aggregate =
                Attestation::pack(spec, best.data, [(best.committee_index, &best.aggregation_bits, &sum)]);
            let message =
                AggregateAndProof { aggregator_index: validator.into(), aggregate, selection_proof };
            let signature = keyring.sign(validator, &Message::hash(message.signing_root(spec))).into();
            signed.push(SignedAggregateAndProof { message, signature });
        }
        signed
    }
}
