//! Hands a node's best aggregates back to a beacon chain, for a signer that runs apart.

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tracing::info;
use types::{Slot, Spec};

use super::client::Client;
use crate::service::Mailbox;

/// Signs those that our validators are chosen for. The node passes them on to its beacon node.
pub(super) async fn hand_back(node: &Client, spec: &Spec, signer: &Mailbox, slot: Slot) -> Result<()> {
    let offered = node.aggregates(slot).await?.context("the node is busy")?;
    let (reply, signed) = oneshot::channel();
    signer.run(move |signer| drop(reply.send(signer.sign_aggregates(slot, offered))))?;
    let signed = signed.await.context("the signer has stopped")?;
    if !signed.is_empty() {
        node.publish(&spec.fork_name(slot), &signed).await?;
        info!(slot = slot.0, aggregates = signed.len(), "handed to the chain");
    }
    Ok(())
}
