//! Asking a signer's nodes whether its keys vote elsewhere.

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::timeout;
use types::{Epoch, FeedKind, PublicKeyBytes, Spec};

use super::client::{ASKED_AT_ONCE, Client};
use crate::lookout::{Blind, LOOK_BACK_FOR, LOOK_FOR, Lookout, Signs};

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

    /// It is complete if for each key some node's answer is.
    async fn signs(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Signs {
        let has_blocks = self.spec.feed == FeedKind::Beacon;
        let looks_for = if has_blocks { LOOK_BACK_FOR } else { LOOK_FOR };
        let mut asking = Vec::new();
        for some in keys.chunks(ASKED_AT_ONCE) {
            asking.push(join_all(self.nodes.iter().map(|node| async move {
                timeout(LOOK_FOR * 3 / 2, node.check_network(&self.spec)).await??;
                timeout(looks_for + LOOK_FOR * 3 / 2, node.signs(epoch, some)).await?
            })));
        }
        let mut all = Signs { seen: Vec::new(), is_complete: true };
        for answers in join_all(asking).await {
            all.is_complete &= answers.iter().flatten().any(|it| it.is_complete || !has_blocks);
            all.seen.extend(answers.into_iter().flatten().flat_map(|it| it.seen));
        }
        all
    }
}
