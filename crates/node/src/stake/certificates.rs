//! Adds a slot's aggregates up into one certificate for each value, and proves those against the validator set.

use std::cmp::Reverse;
use std::sync::Arc;

use bls::Signature;
use certificate::{Certificate, Stake, Threshold, ValidatorSet};
use protocol::CommitteeIndex;
use types::{Slot, ValidatorIndex};

use super::electorate::Electorate;
use super::source::Source;
use crate::best::Best;
use crate::handle::{Busy, Handle};
use crate::history::Held;
use crate::served::Aggregates;

/// A slot's certificates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificates {
    /// One for each value, that with the most stake first.
    pub by_stake: Vec<Certificate>,
    /// If false, more may have voted than this node could learn. What they say is true all the same.
    pub witnessed: bool,
}

/// All that a slot's certificates are made of.
#[derive(Clone, PartialEq)]
pub(crate) struct Votes {
    aggregates: Aggregates,
    /// Whether they may be given out as the slot's. If not, only a quorum is, which no further vote could undo.
    are_served: bool,
}

impl Votes {
    pub(crate) fn certify(&self, electorate: &Electorate, threshold: Threshold) -> Option<Certificates> {
        let Aggregates { best, overlapping, witnessed } = &self.aggregates;
        let (weighed, total_stake) =
            (electorate.weigh(best.iter().chain(&**overlapping)), electorate.total_stake());
        let all = weighed
            .into_values()
            .filter_map(|it| add_up(electorate, it.into_values().collect(), total_stake));
        let mut by_stake =
            Vec::from_iter(all.filter(|it| self.are_served || threshold.is_met(it.stake, it.total_stake)));
        by_stake.sort_by_key(|it| Reverse(it.stake));
        (self.are_served || !by_stake.is_empty()).then_some(Certificates { by_stake, witnessed: *witnessed })
    }
}

/// `parts` are of one value, and of different committees.
fn add_up(
    electorate: &Electorate,
    mut parts: Vec<(Stake, &Best)>,
    total_stake: Stake,
) -> Option<Certificate> {
    parts.sort_by_key(|(stake, _)| Reverse(*stake));
    let points = Signature::from_bytes_each(&Vec::from_iter(parts.iter().map(|(_, best)| &best.signature)));
    let points: Vec<_> = points.into_iter().collect::<Result<_, _>>().ok()?;
    let mut sum = points.iter().fold(Signature::identity(), |sum, point| sum.plus(point));
    if sum.is_identity() {
        // Colluders have made the committees cancel. Without the lightest, they do not.
        sum = sum.minus(points.last()?);
        parts.pop();
    }
    Some(Certificate {
        data: parts.first()?.1.value.data.clone(),
        signers: electorate.bits(parts.iter().flat_map(|(_, best)| electorate.signers(best))),
        signature: sum.into(),
        stake: parts.iter().map(|(stake, _)| *stake).sum(),
        total_stake,
        proof: None,
    })
}

impl Handle {
    /// A slot's certificates so far, without proofs. None where [`Handle::aggregates`] gives none, unless the node holds a
    /// quorum; and if it does not know the slot's stakes.
    pub async fn certificates(&self, slot: Slot) -> Result<Option<Certificates>, Busy> {
        self.wait_for_stakes(slot).await?;
        let Some((source, votes)) = self.to_certify(slot).await? else { return Ok(None) };
        self.on_thread(move |node| votes.certify(&source.electorate(node), Threshold::TWO_THIRDS)).await
    }

    /// The same, each with the proof that [`Certificate::verify`] needs.
    pub async fn certificates_with_proofs(&self, slot: Slot) -> Result<Option<Certificates>, Busy> {
        self.wait_for_stakes(slot).await?;
        let Some((source, votes)) = self.to_certify(slot).await? else { return Ok(None) };
        self.on_thread(move |node| {
            let electorate = source.electorate(node);
            let (mut certificates, set) =
                (votes.certify(&electorate, Threshold::TWO_THIRDS)?, node.set_of(&electorate));
            node.prove(&electorate, &set, &mut certificates);
            Some(certificates)
        })
        .await
    }

    /// Those who have a duty in a slot, as soon as the chain has given its epoch. A verifier needs their root.
    pub async fn validator_set_of(&self, slot: Slot) -> Result<Option<Arc<ValidatorSet>>, Busy> {
        self.wait_for_stakes(slot).await?;
        let Some(source) = self.chains_source(slot) else { return Ok(None) };
        self.on_thread(move |node| Some(node.set_of(&source.electorate(node)))).await
    }

    pub(crate) async fn to_certify(&self, slot: Slot) -> Result<Option<(Source, Votes)>, Busy> {
        let Some(source) = self.source(slot) else { return Ok(None) };
        self.compared_of(slot, Vec::new()).await?;
        let all = 0..self.chain().spec().committees_per_slot as CommitteeIndex;
        let Some(held) = self.votes_of(&source, all.collect()).await? else { return Ok(None) };
        let (served, Held { aggregates: best, overlapping, .. }) = (self.served(slot, held.clone()), held);
        let are_served = served.is_some();
        let aggregates = served.unwrap_or(Aggregates { best, overlapping, witnessed: false });
        Ok(Some((source, Votes { aggregates, are_served })))
    }

    /// Slow the first time.
    pub(crate) fn set_of(&self, electorate: &Electorate) -> Arc<ValidatorSet> {
        let in_order = electorate.bits(electorate.members());
        let members =
            || in_order.positions().map(ValidatorIndex::from_index).map(|it| (it, electorate.stakes.of(it)));
        let mut last = self.0.weighing.validator_set.lock();
        if last.members().ne(members()) {
            *last = Arc::new(last.changed_to(members(), |member| electorate.registry.key(member)));
        }
        last.clone()
    }

    pub(crate) fn prove(&self, electorate: &Electorate, set: &ValidatorSet, certificates: &mut Certificates) {
        for certificate in &mut certificates.by_stake {
            certificate.proof =
                Some(set.prove(self.chain().spec(), certificate, |it| electorate.registry.key(it)));
        }
    }
}
