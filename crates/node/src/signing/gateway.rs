//! How the embedded signer reaches a beacon chain.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use signer::service::Mailbox;
use signer::{Aggregator, CommitteeAggregate, Gateway, Outstanding, Seats, Subscription};
use types::{AttestationData, Hash256, SignedAggregateAndProof, SingleAttestation, Slot, ValidatorIndex};

use super::ballots::duty_in;
use crate::beacon_chain::BeaconChain;
use crate::{Best, Handle, aggregate_choice, hand_over};

pub(super) struct NodeGateway {
    pub(super) node: Handle,
    pub(super) chain: BeaconChain,
}

impl NodeGateway {
    /// Runs the signer's aggregators.
    pub(super) async fn serve(self, signer: Mailbox) -> Infallible {
        self.aggregator(&signer, &self.clock()).run().await
    }

    pub(super) async fn hand_over_last_votes(self, signer: &Mailbox) {
        self.aggregator(signer, &self.clock()).hand_over_last_votes().await;
    }

    fn clock(&self) -> signer::Clock {
        let clock = self.node.clock().clone();
        Arc::new(move || clock.unix_time())
    }

    fn aggregator<'a>(&'a self, signer: &'a Mailbox, clock: &'a signer::Clock) -> Aggregator<'a, Self> {
        Aggregator { gateway: self, signer, spec: self.node.chain().spec(), clock }
    }
}

impl Gateway for NodeGateway {
    async fn committees(&self, slot: Slot) -> Result<Vec<Vec<ValidatorIndex>>> {
        let committees = self.node.chain().committees(self.node.chain().spec().epoch_of(slot));
        Ok(committees.context("the chain has not given them")?.of_slot(slot).map(<[_]>::to_vec).collect())
    }

    async fn duties(&self, slot: Slot, validators: &[ValidatorIndex]) -> Result<Seats> {
        ensure!(!self.chain.feed.awaits_committees(slot), "a reorg has put them in doubt");
        let epoch = self.node.chain().spec().epoch_of(slot);
        let info = self.node.chain().feed().epoch(epoch).context("the chain has not given them")?;
        let committees = self.node.chain().committees_of(epoch, &info);
        let duties = validators.iter().filter_map(|validator| duty_in(&committees, slot, *validator));
        Ok(Seats { duties: duties.collect(), decided_by: Some(info.seed) })
    }

    async fn subscribe(&self, subscriptions: &[Subscription]) -> Result<()> {
        self.chain.pool.subscribe(subscriptions).await
    }

    async fn gathered(&self, slot: Slot) -> Result<Vec<CommitteeAggregate>> {
        let held = self.node.held(slot).await?.filter(|_| !self.chain.is_reshuffled(slot));
        let offer = |best: &Best| CommitteeAggregate {
            committee_index: best.committee.into(),
            aggregation_bits: best.bits.clone(),
            data: best.value.data.clone(),
            signature: best.signature.into(),
        };
        Ok(held.iter().flat_map(|held| held.all()).map(offer).collect())
    }

    async fn aggregate(&self, committee: u32, data: &AttestationData) -> Option<CommitteeAggregate> {
        let duty = (data.slot, committee.try_into().ok()?);
        let chosen = aggregate_choice::for_aggregator(&self.node, &self.chain, duty, data.root());
        Some(CommitteeAggregate::of(committee, chosen.await?))
    }

    async fn outstanding(
        &self,
        data: &AttestationData,
        voters: &[ValidatorIndex],
        seated_by: Option<Hash256>,
    ) -> Result<Outstanding> {
        hand_over::outstanding(&self.node, &self.chain, data, voters.to_vec(), seated_by).await
    }

    async fn hand_over(&self, singles: &[SingleAttestation]) -> Result<()> {
        let (node, sending, singles) = (self.node.clone(), self.chain.hand_over(singles), singles.to_vec());
        let answer = sending.clone().answer();
        tokio::spawn(async move { hand_over::note_outcome(node, sending, &singles).await });
        // The node goes on offering them by itself.
        drop(answer.await);
        Ok(())
    }

    async fn publish(&self, slot: Slot, aggregates: &[SignedAggregateAndProof]) -> Result<()> {
        let metrics = self.node.metrics();
        let taken = self.chain.pool.publish(self.node.chain().spec(), slot, aggregates).await;
        match taken {
            Ok(()) => metrics.aggregates_published.inc_by(aggregates.len() as u64),
            Err(_) => metrics.aggregates_not_published.inc(),
        };
        taken?;
        hand_over::note_published(&self.node, aggregates).await;
        Ok(())
    }
}
