//! Hands the best aggregates back to a beacon chain, where the embedded signer holds a chosen aggregator.

use std::sync::Arc;

use anyhow::{Context, Result};
use beacon::Pool;
use signer::service::Mailbox;
use signer::{AGGREGATE_AT, CommitteeAggregate};
use tokio::sync::oneshot;
use tracing::{info, warn};
use types::Slot;

use crate::clock::LONGEST_SLEEP;
use crate::{Best, Handle};

/// Never returns.
pub(super) async fn run(node: Handle, signer: Mailbox, pool: Arc<Pool>) {
    let (spec, mut done) = (node.chain().spec(), None);
    loop {
        let slot = node.current_slot().unwrap_or(Slot(0));
        let due = spec.slot_start(slot) + spec.slot_duration().mul_f64(AGGREGATE_AT);
        let wait = due.saturating_sub(node.clock().unix_time());
        if done == Some(slot) {
            tokio::time::sleep(LONGEST_SLEEP.min(spec.slot_duration() / 4)).await;
        } else if !wait.is_zero() {
            tokio::time::sleep(LONGEST_SLEEP.min(wait)).await;
        } else {
            done = Some(slot);
            if let Err(error) = hand_back(&node, &signer, &pool, slot).await {
                node.metrics().aggregates_not_published.inc();
                warn!(
                    slot = slot.0,
                    error = format!("{error:#}"),
                    "the chain has not taken all our aggregates"
                );
            }
        }
    }
}

async fn hand_back(node: &Handle, signer: &Mailbox, pool: &Pool, slot: Slot) -> Result<()> {
    let held = node.aggregates(slot).await?.unwrap_or_default();
    let offer = |best: &Best| CommitteeAggregate {
        committee_index: best.committee.into(),
        aggregation_bits: best.bits.clone(),
        data: best.value.data.clone(),
        signature: best.signature.into(),
    };
    let (offered, (reply, signed)) = (held.iter().map(offer).collect(), oneshot::channel());
    signer.run(move |signer| drop(reply.send(signer.sign_aggregates(slot, offered))))?;
    let signed = signed.await.context("the signer has stopped")?;
    if !signed.is_empty() {
        pool.publish(node.chain().spec(), slot, &signed).await?;
        node.metrics().aggregates_published.inc_by(signed.len() as u64);
        let votes: usize = signed.iter().map(|it| it.message.aggregate.aggregation_bits.count()).sum();
        info!(slot = slot.0, aggregates = signed.len(), votes, "handed to the chain");
    }
    Ok(())
}
