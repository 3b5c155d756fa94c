//! How a signer that runs apart reaches a beacon chain: through one of its nodes.

use anyhow::{Context, Result};
use types::{AttestationData, SignedAggregateAndProof, Slot, ValidatorIndex};

use super::client::{AGGREGATES, SUBSCRIPTIONS};
use super::follower::Follower;
use crate::{CommitteeAggregate, Gateway, Subscription};

impl Gateway for Follower {
    fn is_preferred(&self) -> bool {
        !self.has_earlier_node()
    }

    async fn committees(&self, slot: Slot) -> Result<Vec<Vec<ValidatorIndex>>> {
        self.node.committees(slot).await?.context("the node does not know them yet")
    }

    async fn subscribe(&self, subscriptions: &[Subscription]) -> Result<()> {
        self.node.pass_to_chain(SUBSCRIPTIONS, None, subscriptions).await
    }

    async fn gathered(&self, slot: Slot) -> Result<Vec<CommitteeAggregate>> {
        self.node.aggregates(slot).await?.context("the node is busy")
    }

    async fn aggregate(&self, committee: u32, data: &AttestationData) -> Option<CommitteeAggregate> {
        Some(CommitteeAggregate::of(committee, self.node.aggregate(committee, data).await.ok()??))
    }

    async fn publish(&self, slot: Slot, aggregates: &[SignedAggregateAndProof]) -> Result<()> {
        self.node.pass_to_chain(AGGREGATES, Some(&self.spec.fork_name(slot)), aggregates).await
    }
}
