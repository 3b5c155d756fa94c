//! How a signer that runs apart reaches a beacon chain: through the first of its nodes that has one, and through the next
//! if that fails.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, OnceLock, PoisonError};

use anyhow::{Context, Result, anyhow};
use chain::ranking::{Standing, in_order};
use futures::future::{OptionFuture, join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};
use tracing::warn;
use types::{
    AttestationData, Epoch, FeedKind, Fork, Forks, Hash256, SignedAggregateAndProof, SingleAttestation, Slot,
    Spec, ValidatorIndex,
};

use super::client::{AGGREGATES, Client, Head, Places, SINGLES, SUBSCRIPTIONS};
use crate::{Clock, CommitteeAggregate, Gateway, Outstanding, Reached, Seats, Subscription};

/// The part of a slot after which a node is asked again how it is, and that it has for any answer before the next is asked.
const WATCH_DIVISOR: u32 = 8;
/// By how many slots a node's latest block must be older than another's for it to count as stuck, and not as on a fork.
const FAR_BEHIND: u64 = 8;
const UNKNOWN: u64 = u64::MAX;
/// The part of a slot for which votes for an old block wait, while the other nodes are asked for a later one.
const COMPARE_DIVISOR: u32 = 16;
/// How many blocks back a later one is traced. A node that lacks more is [`FAR_BEHIND`].
const MAX_LEAD: usize = 2 * FAR_BEHIND as usize;

/// One node, and what it last said of its chain.
pub(super) struct Way {
    pub node: Client,
    has_chain: AtomicBool,
    /// The age of its beacon node's latest block in slots, or [`UNKNOWN`].
    distance: AtomicU64,
    /// Whether another node was ahead of the last head that it gave.
    is_outrun: AtomicBool,
    forks: OnceLock<Forks>,
    /// The last bounds on the time that it gave.
    pub last_time: Mutex<Option<[Reached; 2]>>,
    /// Whether it has fallen far behind a node that is still under another fork. A rare block does not bring it back.
    is_left: AtomicBool,
    /// The blocks that it has been asked about and their parents, the latest last.
    parents: Mutex<VecDeque<(Hash256, Hash256)>>,
}

impl Way {
    pub(super) fn new(node: Client) -> Self {
        Self {
            node,
            has_chain: true.into(),
            distance: UNKNOWN.into(),
            is_outrun: false.into(),
            forks: OnceLock::new(),
            last_time: Mutex::default(),
            is_left: false.into(),
            parents: Mutex::default(),
        }
    }

    async fn parent(&self, block: Hash256) -> Option<Hash256> {
        let parents = || self.parents.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, parent)) = parents().iter().find(|(child, _)| *child == block) {
            return Some(*parent);
        }
        let parent = self.node.parent(block).await.ok()??;
        let mut parents = parents();
        parents.push_back((block, parent));
        if parents.len() > 4 * MAX_LEAD {
            parents.pop_front();
        }
        Some(parent)
    }

    /// Its head, if that builds on the block of `other`. As inside a node, one block alone does not change the source:
    /// it may yet be orphaned, and the record would then refuse votes with the old one.
    async fn head_beyond(&self, other: &AttestationData) -> Option<Head> {
        let head = self.node.head(other.slot).await.ok()??;
        let (mut block, source) = (head.value.beacon_block_root, head.value.source);
        for lead in 0..=MAX_LEAD {
            if block == other.beacon_block_root {
                let needed = if source == other.source { 1 } else { 2 };
                return (lead >= needed && source.epoch >= other.source.epoch).then_some(head);
            }
            block = self.parent(block).await?;
        }
        None
    }

    /// False if the node does not say.
    pub(super) async fn read_forks(&self) -> Result<bool> {
        let Some(forks) = self.node.forks().await? else { return Ok(false) };
        self.forks.get_or_init(|| forks.clone().into()).replace(forks);
        Ok(true)
    }

    /// Has everything signed under this node's forks, if it has told them.
    pub(super) fn lend_forks(&self, spec: &Spec) -> bool {
        self.forks.get().map(|forks| spec.forks.replace(forks.to_vec())).is_some()
    }

    /// None until it has told its forks.
    fn fork_in(&self, epoch: Epoch) -> Option<Option<Fork>> {
        self.forks.get().map(|forks| forks.at(epoch))
    }

    /// If the node does not say, its last word stands.
    async fn read_distance(&self) {
        if let Ok(Some(distance)) = self.node.sync_distance().await {
            self.distance.store(distance, Relaxed);
        }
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
    pub(super) async fn watch(&self, clock: &Clock) -> Infallible {
        let (way, patience) = (&self.ways[self.rank], self.spec.slot_duration() / WATCH_DIVISOR);
        loop {
            sleep(patience).await;
            let is_compared = self.spec.feed == FeedKind::Beacon && self.ways.len() > 1;
            let distance = OptionFuture::from(is_compared.then(|| timeout(patience, way.read_distance())));
            let (health, _) = join(timeout(patience, way.node.has_chain()), distance).await;
            let has_chain = matches!(health, Ok(Ok(true)));
            if way.has_chain.swap(has_chain, Relaxed) && !has_chain {
                warn!(node = %way.node.url, "this node has no usable beacon node or feed, or is slow; its log says why");
            }
            // Clients' blocks are signed while the chain is away, too.
            let knows_forks = async {
                has_chain || matches!(timeout(patience, way.node.knows_forks()).await, Ok(Ok(true)))
            };
            if self.spec.feed == FeedKind::Beacon && knows_forks.await {
                _ = timeout(patience, way.read_forks()).await;
                self.leave_if_on_a_dead_fork(
                    self.spec.epoch_of(self.spec.slot_at(clock()).unwrap_or_default()),
                );
                self.choose_forks();
            }
        }
    }

    fn has_chain(&self, rank: usize) -> bool {
        self.connected[rank].load(Relaxed) && self.ways[rank].has_chain.load(Relaxed)
    }

    /// Until a head says otherwise, it is the first node in order that decides them.
    pub(super) fn choose_forks(&self) {
        self.ways_in_order().any(|way| way.lend_forks(self.spec));
    }

    fn leave_if_on_a_dead_fork(&self, epoch: Epoch) {
        let own = &self.ways[self.rank];
        let is_rival = |(rank, way): (usize, &Way)| {
            let forks = way.fork_in(epoch).zip(own.fork_in(epoch));
            self.has_chain(rank) && !self.is_stuck(rank) && forks.is_some_and(|(theirs, ours)| theirs != ours)
        };
        own.is_left.store(self.is_stuck(self.rank) && self.ways.iter().enumerate().any(is_rival), Relaxed);
    }

    fn is_stuck(&self, rank: usize) -> bool {
        self.is_far_behind(rank) || self.ways[rank].is_left.load(Relaxed)
    }

    /// Of the nodes that have a chain, the least behind never is.
    fn is_far_behind(&self, rank: usize) -> bool {
        let distance = |rank: usize| self.ways[rank].distance.load(Relaxed);
        let least = (0..self.ways.len()).filter(|rank| self.has_chain(*rank)).map(distance).min();
        let own = distance(rank);
        own != UNKNOWN && least.is_some_and(|least| own.saturating_sub(least) >= FAR_BEHIND)
    }

    /// Whether this link's node is not stuck, and all before it are, or have no chain.
    pub(super) fn has_first_say(&self) -> bool {
        !self.is_stuck(self.rank) && (0..self.rank).all(|rank| !self.has_chain(rank) || self.is_stuck(rank))
    }

    /// Another node that has come further on the fork of `own`, which is the head of this link's node.
    pub(super) async fn ahead_of(&self, own: &Head) -> Option<(&'a Way, Head)> {
        let others =
            (0..self.ways.len()).filter(|rank| own.is_old && *rank != self.rank && self.has_chain(*rank));
        let beyond = |way: &'a Way| async move { Some((way, way.head_beyond(&own.value).await?)) };
        let asked = FuturesUnordered::from_iter(others.map(|rank| beyond(&self.ways[rank])));
        let mut found = asked.filter_map(std::future::ready);
        let found = timeout(self.spec.slot_duration() / COMPARE_DIVISOR, found.next()).await.ok().flatten();
        self.ways[self.rank].is_outrun.store(found.is_some(), Relaxed);
        found
    }

    fn in_order(&self) -> Vec<&'a Client> {
        self.ways_in_order().map(|way| &way.node).collect()
    }

    fn ways_in_order(&self) -> impl Iterator<Item = &'a Way> {
        let standing = |(rank, way): (usize, &Way)| match () {
            () if !self.connected[rank].load(Relaxed) => Standing::Unknown,
            () if !self.has_chain(rank) => Standing::Unusable,
            () if self.is_stuck(rank) => Standing::Slow,
            () if way.is_outrun.load(Relaxed) => Standing::Crippled,
            () => Standing::Usable,
        };
        let all = Vec::from_iter(self.ways.iter().enumerate().map(standing));
        in_order(&all, Standing::Unusable).into_iter().map(|rank| &self.ways[rank])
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

    /// Asks all at once. Once one has answered, it waits only briefly for the others.
    async fn ask_all<T, F: Future<Output = Result<T>>>(
        &self,
        question: impl Fn(&'a Client) -> F,
    ) -> Vec<Result<T>> {
        let (mut open, mut replies) =
            (FuturesUnordered::from_iter(self.in_order().into_iter().map(question)), Vec::new());
        while !replies.iter().any(Result::is_ok)
            && let Some(reply) = open.next().await
        {
            replies.push(reply);
        }
        replies.extend(
            open.take_until(sleep(self.spec.slot_duration() / WATCH_DIVISOR)).collect::<Vec<_>>().await,
        );
        replies
    }
}

impl<'a> Gateway for Gateways<'a> {
    fn is_preferred(&self) -> bool {
        !self.connected[..self.rank].iter().any(|earlier| earlier.load(Relaxed))
    }

    async fn committees(&self, slot: Slot) -> Result<Vec<Vec<ValidatorIndex>>> {
        self.ask(
            |node| async move { node.committees(slot).await?.context("the node does not know them yet") },
        )
        .await
    }

    async fn duties(&self, slot: Slot, validators: &[ValidatorIndex]) -> Result<Seats> {
        let epoch = self.spec.epoch_of(slot);
        let listed = self.ask(|node| async move {
            node.places(epoch, validators, None).await?.context("the node has none")
        });
        let Places { listed, decided_by } = listed.await?;
        let duties = listed.into_iter().filter(|(at, _)| *at == slot).map(|(_, duty)| duty);
        Ok(Seats { duties: duties.collect(), decided_by })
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

    async fn outstanding(
        &self,
        data: &AttestationData,
        voters: &[ValidatorIndex],
        seated_by: Option<Hash256>,
    ) -> Result<Outstanding> {
        let first = self.ask(|node| node.outstanding(data, voters, seated_by)).await?;
        // That node is still offering the rest to its beacon nodes, which may never take them.
        let is_stuck = |it: &Outstanding| it.fits && !it.is_settled && it.lacking.is_empty();
        if !is_stuck(&first) || self.ways.len() == 1 {
            return Ok(first);
        }
        let mut others = self.ask_all(|node| node.outstanding(data, voters, seated_by)).await;
        others.retain(|it| it.as_ref().is_ok_and(|it| it.fits && !is_stuck(it)));
        Ok(others.into_iter().flatten().max_by_key(|it| it.is_settled).unwrap_or(first))
    }

    /// Through all. A node lists late votes as failures, whether or not a beacon node takes them.
    async fn hand_over(&self, singles: &[SingleAttestation]) -> Result<()> {
        let post = |node: &'a Client| async move {
            node.submit(SINGLES, singles).await?.map(drop).context("the node is busy")
        };
        self.ask_all(post).await.into_iter().reduce(Result::or).context("no node is connected")?
    }

    async fn publish(&self, slot: Slot, aggregates: &[SignedAggregateAndProof]) -> Result<()> {
        let fork = self.spec.fork_name(slot);
        self.ask(|node| node.pass_to_chain(AGGREGATES, Some(&fork), aggregates)).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::routing::get;
    use axum::{Json, Router};
    use serde_json::json;
    use tokio::net::TcpListener;

    use super::*;

    async fn way(distance: Option<u64>) -> Way {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", port.local_addr().unwrap());
        let status = Json(json!({ "data": { "sync_distance": distance.map(|it| it.to_string()) } }));
        let routes = Router::new().route("/eth/v1/node/syncing", get(status));
        tokio::spawn(axum::serve(port, routes).into_future());
        let way = Way::new(Client::new(&url, None, None, Duration::from_secs(600)).unwrap());
        way.read_distance().await;
        way
    }

    #[tokio::test]
    async fn a_node_that_is_far_behind_another_gives_way_to_it() {
        let spec = &Spec::ethereum(1);
        for (first, spare, has_spare, expected) in [
            (Some(8), Some(0), true, 1),
            (Some(7), Some(0), true, 0),
            (Some(30), Some(29), true, 0),
            (Some(0), Some(30), true, 0),
            (Some(30), Some(0), false, 0),
            (Some(30), None, true, 0),
            (None, Some(0), true, 0),
        ] {
            let (ways, connected) = (&[way(first).await, way(spare).await], &[true.into(), has_spare.into()]);
            let links = [0, 1].map(|rank| Gateways { ways, connected, rank, spec });
            let says = links.each_ref().map(Gateways::has_first_say);
            assert_eq!(says, [expected == 0, expected == 1], "{first:?} and {spare:?}");
            assert_eq!(links[0].in_order()[0].url, ways[expected].node.url);
        }
    }
}
