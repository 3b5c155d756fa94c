//! Asking a signer's nodes whether its keys vote elsewhere.

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::timeout;
use types::{Epoch, FeedKind, PublicKeyBytes, Spec};

use super::client::{ASKED_AT_ONCE, Client};
use crate::lookout::{Blind, LOOK_BACK_FOR, LOOK_FOR, Lookout, Seen};

pub(super) struct Nodes {
    pub nodes: Vec<Client>,
    pub spec: Spec,
}

impl Lookout for Nodes {
    /// All are asked, and whoever saw a key is believed. "None" needs the word of each, but for those that plainly
    /// cannot know.
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let mut asking = Vec::new();
        for node in &self.nodes {
            asking.push(async {
                let answer = async {
                    node.greet(&self.spec).await?;
                    node.voters(epoch, keys).await
                };
                answer.await.with_context(|| node.url.to_string())
            });
        }
        let weight = |answer: &Result<Vec<_>>| match answer {
            Err(error) if error.is::<Blind>() || https::is_not_listening(error) => 0,
            Ok(seen) if seen.is_empty() => 1,
            Err(_) => 2,
            Ok(seen) => 2 + seen.len(),
        };
        join_all(asking).await.into_iter().max_by_key(weight).context("there is no node")?
    }

    async fn signs(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Vec<Seen> {
        let looks_for = if self.spec.feed == FeedKind::Beacon { LOOK_BACK_FOR } else { LOOK_FOR };
        let mut asking = Vec::new();
        for node in &self.nodes {
            for some in keys.chunks(ASKED_AT_ONCE) {
                asking.push(async move {
                    timeout(LOOK_FOR * 3 / 2, node.check_network(&self.spec)).await??;
                    timeout(looks_for + LOOK_FOR * 3 / 2, node.signs(epoch, some)).await?
                });
            }
        }
        join_all(asking).await.into_iter().flatten().flatten().collect()
    }
}
