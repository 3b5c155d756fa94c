//! Asking a signer's nodes whether its keys vote elsewhere.

use anyhow::{Context, Result};
use futures::future::join_all;
use types::{Epoch, PublicKeyBytes, Spec};

use super::client::Client;
use crate::manager::Lookout;

pub(super) struct Nodes {
    pub nodes: Vec<Client>,
    pub spec: Spec,
}

impl Lookout for Nodes {
    /// All are asked, and the one that saw most is believed.
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let mut asking = Vec::new();
        for node in &self.nodes {
            asking.push(async {
                node.greet(&self.spec).await?;
                node.voters(epoch, keys).await
            });
        }
        let answers = join_all(asking).await.into_iter();
        answers.max_by_key(|answer| answer.as_ref().map(Vec::len).ok()).context("there is no node")?
    }
}
