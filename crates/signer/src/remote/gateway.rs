//! How a signer that runs apart reaches a beacon chain: through the first of its nodes that has one, and through the next
//! if that fails.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};
use tracing::warn;
use types::{AttestationData, FeedKind, SignedAggregateAndProof, Slot, Spec, ValidatorIndex};

use super::client::{AGGREGATES, Client, SUBSCRIPTIONS};
use crate::{CommitteeAggregate, Gateway, Subscription};

/// The part of a slot after which a node is asked again how it is, and that it has for any answer before the next is asked.
const WATCH_DIVISOR: u32 = 8;

/// One node, and what it last said of its chain.
pub(super) struct Way {
    node: Client,
    has_chain: AtomicBool,
}

impl Way {
    pub(super) fn new(node: Client) -> Self {
        Self { node, has_chain: true.into() }
    }

    pub(super) fn has_chain(&self) -> bool {
        self.has_chain.load(Relaxed)
    }
}

/// All nodes, as the link to the one at `rank` uses them. Only the first link that is connected runs the aggregators.
pub(super) struct Gateways<'a> {
    pub ways: &'a [Way],
    pub connected: &'a [AtomicBool],
    pub rank: usize,
    pub spec: &'a Spec,
}

impl<'a> Gateways<'a> {
    /// Keeps up with whether this link's node has a chain, and with that chain's forks.
    pub(super) async fn watch(&self) -> Infallible {
        let (way, patience) = (&self.ways[self.rank], self.spec.slot_duration() / WATCH_DIVISOR);
        loop {
            sleep(patience).await;
            let has_chain = matches!(timeout(patience, way.node.has_chain()).await, Ok(Ok(true)));
            if way.has_chain.swap(has_chain, Relaxed) && !has_chain {
                warn!(node = %way.node.url, "this node has no usable beacon node or feed, or is slow; its log says why");
            }
            if has_chain
                && self.spec.feed == FeedKind::Beacon
                && self.in_order().first().is_some_and(|first| std::ptr::eq(*first, &way.node))
                && let Ok(Ok(Some(forks))) = timeout(patience, way.node.forks()).await
            {
                self.spec.forks.replace(forks);
            }
        }
    }

    fn in_order(&self) -> Vec<&'a Client> {
        let connected = self.ways.iter().zip(self.connected).filter(|(_, connected)| connected.load(Relaxed));
        let mut ways = Vec::from_iter(connected.map(|(way, _)| (!way.has_chain(), &way.node)));
        ways.sort_by_key(|(lacks_chain, _)| *lacks_chain);
        ways.into_iter().map(|(_, node)| node).collect()
    }

    /// The first answer, or else the first failure. The next node is asked as soon as the last has failed or is slow.
    async fn ask<T, F: Future<Output = Result<T>>>(&self, question: impl Fn(&'a Client) -> F) -> Result<T> {
        let (mut untried, mut open, mut failure) =
            (self.in_order().into_iter(), FuturesUnordered::new(), None);
        loop {
            open.extend(untried.next().map(&question));
            match timeout(self.spec.slot_duration() / WATCH_DIVISOR, open.next()).await {
                Ok(Some(Ok(answer))) => return Ok(answer),
                Ok(Some(Err(error))) => _ = failure.get_or_insert(error),
                Ok(None) => return Err(failure.unwrap_or_else(|| anyhow!("no node is connected"))),
                Err(_) => {}
            }
        }
    }
}

impl Gateway for Gateways<'_> {
    fn is_preferred(&self) -> bool {
        !self.connected[..self.rank].iter().any(|earlier| earlier.load(Relaxed))
    }

    async fn committees(&self, slot: Slot) -> Result<Vec<Vec<ValidatorIndex>>> {
        self.ask(
            |node| async move { node.committees(slot).await?.context("the node does not know them yet") },
        )
        .await
    }

    /// Through all, since a beacon node that has not subscribed has no aggregate to give.
    async fn subscribe(&self, subscriptions: &[Subscription]) -> Result<()> {
        let each =
            self.in_order().into_iter().map(|node| node.pass_to_chain(SUBSCRIPTIONS, None, subscriptions));
        join_all(each).await.into_iter().reduce(Result::or).context("no node is connected")?
    }

    async fn gathered(&self, slot: Slot) -> Result<Vec<CommitteeAggregate>> {
        self.ask(|node| async move { node.aggregates(slot).await?.context("the node is busy") }).await
    }

    async fn aggregate(&self, committee: u32, data: &AttestationData) -> Option<CommitteeAggregate> {
        let found =
            self.ask(|node| async move { node.aggregate(committee, data).await?.context("it is busy") });
        Some(CommitteeAggregate::of(committee, found.await.ok()?))
    }

    async fn publish(&self, slot: Slot, aggregates: &[SignedAggregateAndProof]) -> Result<()> {
        let fork = self.spec.fork_name(slot);
        self.ask(|node| node.pass_to_chain(AGGREGATES, Some(&fork), aggregates)).await
    }
}
