//! An operator's beacon nodes in order of preference, and which of them are usable now.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use tokio::sync::watch;
use tracing::info;
use types::{SignedAggregateAndProof, Slot, Spec};

use crate::BeaconNode;
use crate::backlog::Backlog;
use crate::client::Post;

/// A beacon node is *usable* while it answers, is synced, and is on our chain and fork.
pub struct Pool {
    nodes: Vec<BeaconNode>,
    usable: watch::Sender<Vec<bool>>,
    backlogs: Vec<Mutex<Backlog>>,
}

impl Pool {
    /// None is usable until [`follow`](crate::follow) has heard from it.
    pub fn new(nodes: Vec<BeaconNode>, spec: &Spec) -> Self {
        let epoch = Duration::from_millis(spec.slot_ms * spec.slots_per_epoch);
        let backlogs = nodes.iter().map(|_| Mutex::new(Backlog::new(epoch))).collect();
        Self { usable: watch::Sender::new(vec![false; nodes.len()]), nodes, backlogs }
    }

    /// Each beacon node, and whether it is usable.
    pub fn states(&self) -> Vec<(&BeaconNode, bool)> {
        self.nodes.iter().zip(self.usable.borrow().iter().copied()).collect()
    }

    pub(crate) fn nodes(&self) -> &[BeaconNode] {
        &self.nodes
    }

    pub(crate) fn followed(&self) -> Option<usize> {
        first_usable(&self.usable.borrow())
    }

    pub(crate) fn has_usable_beside(&self, rank: usize) -> bool {
        self.usable.borrow().iter().enumerate().any(|(other, usable)| *usable && other != rank)
    }

    pub(crate) fn set_usable(&self, rank: usize, usable: bool) {
        let before = self.followed();
        self.usable.send_if_modified(|all| std::mem::replace(&mut all[rank], usable) != usable);
        let missed = if usable { self.backlogs[rank].lock().take() } else { Vec::new() };
        if !missed.is_empty() {
            let node = self.nodes[rank].clone();
            tokio::spawn(async move {
                for post in missed {
                    // It may well have them from its peers by now.
                    _ = node.publish(post).await;
                }
            });
        }
        if let Some(followed) = self.followed().filter(|now| Some(*now) != before) {
            info!(beacon_node = %self.nodes[followed], "following");
        }
    }

    /// Resolves once any beacon node is usable.
    pub(crate) async fn any_usable(&self) {
        _ = self.usable.subscribe().wait_for(|all| all.contains(&true)).await;
    }

    /// Resolves once another beacon node is followed than now, or none.
    pub fn failed_over(&self) -> impl Future<Output = ()> + use<> {
        let (mut usable, followed) = (self.usable.subscribe(), self.followed());
        async move { _ = usable.wait_for(|all| first_usable(all) != followed).await }
    }

    /// Asks the usable nodes in order, until one answers. One that hangs is left as soon as it is unusable.
    pub async fn ask<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let mut failure = None;
        for (rank, node) in self.nodes.iter().enumerate() {
            let mut usable = self.usable.subscribe();
            let answer = tokio::select! {
                biased;
                () = async { _ = usable.wait_for(|all| !all[rank]).await } => continue,
                answer = question(node) => answer,
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => _ = failure.get_or_insert(error.context(node.to_string())),
            }
        }
        Err(failure.unwrap_or_else(none_usable))
    }

    /// Gives a slot's aggregates to the chain, as [`Self::broadcast`] does.
    pub async fn publish(
        &self,
        spec: &Spec,
        slot: Slot,
        aggregates: &[SignedAggregateAndProof],
    ) -> Result<()> {
        let headers = HeaderMap::from_iter([
            (CONTENT_TYPE, HeaderValue::from_static("application/json")),
            (HeaderName::from_static("eth-consensus-version"), spec.fork_name(slot).try_into()?),
        ]);
        self.broadcast(headers, serde_json::to_vec(aggregates)?.into()).await
    }

    /// Posts aggregates to all usable nodes at once, and returns when one has taken them. The others get them
    /// when they are back, as a block may hold an aggregate for an epoch and more.
    pub async fn broadcast(&self, headers: HeaderMap, body: Bytes) -> Result<()> {
        let (post, mut sending) = (Post { headers, body }, Vec::new());
        for ((node, usable), backlog) in self.states().into_iter().zip(&self.backlogs) {
            if usable {
                // As a task, so that a slow node gets it too.
                let (node, post) = (node.clone(), post.clone());
                let task =
                    tokio::spawn(async move { node.publish(post).await.with_context(|| node.to_string()) });
                sending.push(task.map(|ended| ended?));
            } else {
                backlog.lock().push(post.clone());
            }
        }
        if sending.is_empty() { Err(none_usable()) } else { select_ok(sending).await.map(drop) }
    }
}

fn first_usable(all: &[bool]) -> Option<usize> {
    all.iter().position(|usable| *usable)
}

fn none_usable() -> anyhow::Error {
    anyhow!("no beacon node is usable; the node's log says why")
}
