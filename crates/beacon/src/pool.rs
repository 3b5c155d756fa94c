//! An operator's beacon nodes in order of preference, and which of them are usable now.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use parking_lot::Mutex;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use serde::Serialize;
use tokio::sync::watch;
use tracing::info;
use types::{Attestation, Hash256, SignedAggregateAndProof, SingleAttestation, Slot, Spec};

use self::Standing::{Slow, Unusable, Usable};
use crate::BeaconNode;
use crate::backlog::Backlog;
use crate::client::{AGGREGATES, Post, SINGLES, SUBSCRIPTIONS};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Unusable,
    /// It was usable until it began to keep us waiting. While no other is usable it is still asked, as a client would.
    Slow,
    Usable,
}

/// A beacon node is *usable* while it answers, is synced, and is on our chain and fork.
pub struct Pool {
    nodes: Vec<BeaconNode>,
    standings: watch::Sender<Vec<Standing>>,
    backlogs: Vec<Mutex<Backlog>>,
    problems: Mutex<Vec<String>>,
}

impl Pool {
    /// None is usable until [`follow`](crate::follow) has heard from it.
    pub fn new(nodes: Vec<BeaconNode>, spec: &Spec) -> Self {
        let epoch = Duration::from_millis(spec.slot_ms * spec.slots_per_epoch);
        let backlogs = nodes.iter().map(|_| Mutex::new(Backlog::new(epoch))).collect();
        let problems = Mutex::new(vec!["it has not answered yet".into(); nodes.len()]);
        Self { standings: watch::Sender::new(vec![Unusable; nodes.len()]), nodes, backlogs, problems }
    }

    /// Each beacon node, and whether it is usable.
    pub fn states(&self) -> Vec<(&BeaconNode, bool)> {
        self.nodes.iter().zip(self.standings.borrow().iter().map(|it| *it == Usable)).collect()
    }

    /// Why the node at this place in the list was last found unusable.
    pub fn problem(&self, rank: usize) -> String {
        self.problems.lock()[rank].clone()
    }

    pub(crate) fn note_problem(&self, rank: usize, error: &anyhow::Error) {
        self.problems.lock()[rank] = format!("{error:#}");
    }

    pub(crate) fn nodes(&self) -> &[BeaconNode] {
        &self.nodes
    }

    pub(crate) fn followed(&self) -> Option<usize> {
        first_usable(&self.standings.borrow())
    }

    pub(crate) fn has_usable_beside(&self, rank: usize) -> bool {
        self.standings.borrow().iter().enumerate().any(|(other, it)| *it == Usable && other != rank)
    }

    /// Lowers its standing to this, unless it is lower already.
    pub(crate) fn demote(&self, rank: usize, to: Standing) {
        let standing = self.standings.borrow()[rank].min(to);
        self.set_standing(rank, standing);
    }

    pub(crate) fn set_standing(&self, rank: usize, standing: Standing) {
        let before = self.followed();
        self.standings.send_if_modified(|all| std::mem::replace(&mut all[rank], standing) != standing);
        let missed = if standing == Usable { self.backlogs[rank].lock().take() } else { Vec::new() };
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
    pub async fn any_usable(&self) {
        _ = self.standings.subscribe().wait_for(|all| all.contains(&Usable)).await;
    }

    /// Resolves once another beacon node is followed than now, or none.
    pub fn failed_over(&self) -> impl Future<Output = ()> + use<> {
        let (mut usable, followed) = (self.standings.subscribe(), self.followed());
        async move { _ = usable.wait_for(|all| first_usable(all) != followed).await }
    }

    /// Asks the usable nodes in order, until one answers. One that hangs is left as soon as there is a better one.
    pub async fn ask<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let mut failure = None;
        for (rank, node) in self.nodes.iter().enumerate() {
            let mut standings = self.standings.subscribe();
            let answer = tokio::select! {
                biased;
                () = async { _ = standings.wait_for(|all| !is_asked(all, rank)).await } => continue,
                answer = question(node) => answer,
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => _ = failure.get_or_insert(error.context(node.to_string())),
            }
        }
        Err(failure.unwrap_or_else(none_usable))
    }

    /// The aggregate of the first usable node that has one; after a failover the followed one may not. If that takes
    /// longer than `patience`, a spare's will do.
    pub async fn aggregate(
        &self,
        slot: Slot,
        committee: u32,
        root: Hash256,
        patience: Duration,
    ) -> Option<Attestation> {
        let of_spare = async {
            tokio::time::sleep(patience).await;
            let (spare, _) = self.states().into_iter().filter(|(_, usable)| *usable).nth(1)?;
            spare.aggregate(slot, committee, root).await.ok()
        };
        tokio::select! {
            in_turn = self.ask(|node| node.aggregate(slot, committee, root)) => in_turn.ok(),
            Some(aggregate) = of_spare => Some(aggregate),
        }
    }

    /// Gives singles to the chain's own gossip, and returns when one node has taken them.
    ///
    /// They go to the unusable nodes too: one that is a block behind can still pass them on, and later is too late.
    pub fn hand_over(
        &self,
        spec: &Spec,
        singles: &[SingleAttestation],
    ) -> impl Future<Output = Result<()>> + use<> {
        let fork = singles.first().map(|single| spec.fork_name(single.data.slot));
        let sending = fork
            .map(|fork| json(SINGLES, Some(&fork), singles).map(|post| send_to(self.nodes.iter(), &post)));
        async move {
            match sending {
                Some(sending) => sending?.await,
                None => Ok(()),
            }
        }
    }

    /// Gives a slot's aggregates to the chain, as [`Self::broadcast`] does.
    pub async fn publish(
        &self,
        spec: &Spec,
        slot: Slot,
        aggregates: &[SignedAggregateAndProof],
    ) -> Result<()> {
        self.post(json(AGGREGATES, Some(&spec.fork_name(slot)), aggregates)?).await
    }

    /// The same for subscriptions to committees.
    pub async fn subscribe(&self, subscriptions: &[impl Serialize]) -> Result<()> {
        self.post(json(SUBSCRIPTIONS, None, subscriptions)?).await
    }

    /// Posts aggregates or subscriptions to all usable nodes at once, and returns when one has taken them. The others
    /// get them when they are back, as both are of use for an epoch and more.
    pub async fn broadcast(&self, path: &'static str, headers: HeaderMap, body: Bytes) -> Result<()> {
        self.post(Post { path, headers, body }).await
    }

    /// Posts a block that one node has taken to those that gossip has not brought it to after `wait`. One that lacks it
    /// would refuse the votes for it, and after a failover build without it.
    ///
    /// Not at once: Lodestar stumbles over a block that comes by both ways together.
    pub fn copy_block(&self, slot: Slot, wait: Duration, path: &str, headers: &HeaderMap, body: &Bytes) {
        for node in self.nodes.iter().filter(|_| self.nodes.len() > 1) {
            let (node, path, headers, body) = (node.clone(), path.to_owned(), headers.clone(), body.clone());
            tokio::spawn(async move {
                tokio::time::sleep(wait).await;
                node.copy_block(slot, &path, headers, body).await;
            });
        }
    }

    async fn post(&self, post: Post) -> Result<()> {
        let all = self.standings.borrow().clone();
        for (_, backlog) in all.iter().zip(&self.backlogs).filter(|(it, _)| **it != Usable) {
            backlog.lock().push(post.clone());
        }
        send_to((0..all.len()).filter(|rank| is_asked(&all, *rank)).map(|rank| &self.nodes[rank]), &post)
            .await
    }
}

fn json(path: &'static str, fork: Option<&str>, list: &[impl Serialize]) -> Result<Post> {
    let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
    if let Some(fork) = fork {
        headers.insert(HeaderName::from_static("eth-consensus-version"), fork.try_into()?);
    }
    Ok(Post { path, headers, body: serde_json::to_vec(list)?.into() })
}

/// Sends at once, in tasks, so that a slow node gets it too. The future ends when one has taken it, and may be dropped.
fn send_to<'a>(nodes: impl Iterator<Item = &'a BeaconNode>, post: &Post) -> BoxFuture<'static, Result<()>> {
    let send = |node: &BeaconNode| {
        let (node, post) = (node.clone(), post.clone());
        let task = tokio::spawn(async move { node.publish(post).await.with_context(|| node.to_string()) });
        task.map(|ended| ended?)
    };
    let sending: Vec<_> = nodes.map(send).collect();
    async { if sending.is_empty() { Err(none_usable()) } else { select_ok(sending).await.map(drop) } }.boxed()
}

fn first_usable(all: &[Standing]) -> Option<usize> {
    all.iter().position(|it| *it == Usable)
}

fn is_asked(all: &[Standing], rank: usize) -> bool {
    all[rank] == if all.contains(&Usable) { Usable } else { Slow }
}

fn none_usable() -> anyhow::Error {
    anyhow!("no beacon node is usable; the node's log says why")
}
