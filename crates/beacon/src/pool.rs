//! An operator's beacon nodes in order of preference, and which of them are usable now.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use reqwest::{Method, Response};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout_at};
use tracing::info;
use types::{Attestation, Hash256, SignedAggregateAndProof, SingleAttestation, Slot, Spec};

use self::Standing::{Slow, Unknown, Unusable, Usable};
use crate::backlog::Backlog;
use crate::client::{AGGREGATES, Post, SETTINGS, SINGLES, SUBSCRIPTIONS, Syncing};
use crate::sending::{NotTaken, Recipient};
use crate::{BeaconNode, Sending};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// It is not known to be on our chain and fork.
    Unknown,
    /// It is, but is not synced. While there is none better, a client's other business still goes to it.
    Unusable,
    /// It is synced, but keeps us waiting or refuses values. While no other is usable it is still asked, as a client would.
    Slow,
    Usable,
}

/// A beacon node is *usable* while it answers, is synced, and is on our chain and fork.
pub struct Pool {
    nodes: Vec<BeaconNode>,
    standings: watch::Sender<Vec<Standing>>,
    /// The slot of each one's head, and how far it says that is behind.
    heads: Vec<watch::Sender<Slot>>,
    distances: Mutex<Vec<u64>>,
    backlogs: Vec<Arc<Mutex<Backlog>>>,
    problems: Mutex<Vec<String>>,
    slot: Duration,
}

impl Pool {
    /// None is usable until [`follow`](crate::follow) has heard from it.
    pub fn new(nodes: Vec<BeaconNode>, spec: &Spec) -> Self {
        let epoch = Duration::from_millis(spec.slot_ms * spec.slots_per_epoch);
        let backlogs = nodes.iter().map(|_| Arc::new(Mutex::new(Backlog::new(epoch)))).collect();
        let problems = Mutex::new(vec!["it has not answered yet".into(); nodes.len()]);
        Self {
            standings: watch::Sender::new(vec![Unknown; nodes.len()]),
            heads: nodes.iter().map(|_| watch::Sender::default()).collect(),
            distances: Mutex::new(vec![0; nodes.len()]),
            nodes,
            backlogs,
            problems,
            slot: spec.slot_duration(),
        }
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

    /// How many slots the head of the node that clients reach is behind, by its own last word.
    pub fn sync_distance(&self) -> u64 {
        first_asked(&self.standings.borrow(), Unusable).map_or(0, |rank| self.distances.lock()[rank])
    }

    pub(crate) fn note_progress(&self, rank: usize, syncing: &Syncing) {
        self.distances.lock()[rank] = syncing.sync_distance;
        self.heads[rank].send_if_modified(|head| std::mem::replace(head, syncing.head_slot) != *head);
    }

    pub(crate) fn followed(&self) -> Option<usize> {
        first_asked(&self.standings.borrow(), Usable)
    }

    /// The one that is asked first: the followed one, or else one that is slow.
    pub(crate) fn preferred(&self) -> Option<usize> {
        first_asked(&self.standings.borrow(), Slow)
    }

    pub(crate) fn is_preferred(&self, node: &BeaconNode) -> bool {
        self.preferred().is_some_and(|rank| std::ptr::eq(node, &self.nodes[rank]))
    }

    pub(crate) fn has_usable_beside(&self, rank: usize) -> bool {
        self.standings.borrow().iter().enumerate().any(|(other, it)| *it == Usable && other != rank)
    }

    pub(crate) fn standing(&self, rank: usize) -> Standing {
        self.standings.borrow()[rank]
    }

    pub(crate) fn set_standing(&self, rank: usize, standing: Standing) {
        let before = self.followed();
        self.standings.send_if_modified(|all| std::mem::replace(&mut all[rank], standing) != standing);
        if standing == Usable {
            self.replay(rank);
        }
        if let Some(followed) = self.followed().filter(|now| Some(*now) != before) {
            info!(beacon_node = %self.nodes[followed], "following");
        }
    }

    /// Gives a node what it has missed, one post at a time, for as long as it is usable.
    fn replay(&self, rank: usize) {
        let (backlog, standings) = (self.backlogs[rank].clone(), self.standings.subscribe());
        let Some(mut next) = backlog.lock().replay_next() else { return };
        let node = self.nodes[rank].clone();
        tokio::spawn(async move {
            let mut failed = Vec::new();
            loop {
                // Other posts it may well have from its peers by now, but an older setting may have undone this one.
                let is_setting = SETTINGS.contains(&next.1.path);
                let is_unread =
                    node.publish(next.1).await.is_err_and(|it| NotTaken::of(&node, &it).status.is_none());
                failed.extend((is_setting && is_unread).then_some(next.0));
                let is_usable = standings.borrow()[rank] == Usable;
                let mut backlog = backlog.lock();
                backlog.settle(next.0, !is_usable || failed.contains(&next.0));
                let Some(later) = is_usable.then(|| backlog.replay_next_but(&failed)).flatten() else {
                    return;
                };
                next = later;
            }
        });
    }

    /// Resolves once any beacon node is usable, or only slow.
    pub async fn any_usable(&self) {
        _ = self.standings.subscribe().wait_for(|all| first_asked(all, Slow).is_some()).await;
    }

    /// Resolves once another beacon node is asked first than now, or none.
    pub fn failed_over(&self) -> impl Future<Output = ()> + use<> {
        let (mut standings, preferred) = (self.standings.subscribe(), self.preferred());
        async move { _ = standings.wait_for(|all| first_asked(all, Slow) != preferred).await }
    }

    /// Asks the usable nodes in order, until one answers. One that hangs is left as soon as there is a better one.
    pub async fn ask<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        self.ask_down_to(Slow, false, question).await
    }

    /// The same for a question that may rightly take long, and so has no short timeout. One request can be lost while its
    /// node is well. So after a quarter slot a second runs beside it, for twice as long each time, and by turns goes first to
    /// the followed node and to the others.
    pub(crate) async fn insist<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let again = async {
            let (mut patience, mut followed_last) = (self.slot / 4, false);
            sleep(patience).await;
            loop {
                patience *= 2;
                let until = tokio::time::Instant::now() + patience;
                if let Ok(Ok(answer)) =
                    timeout_at(until, self.ask_down_to(Slow, followed_last, &question)).await
                {
                    return answer;
                }
                sleep_until(until).await;
                followed_last = !followed_last;
            }
        };
        tokio::select! {
            biased;
            answer = self.ask(&question) => answer,
            answer = again => Ok(answer),
        }
    }

    /// Asks those of the best standing, unless that is below `lowest`.
    async fn ask_down_to<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        lowest: Standing,
        followed_last: bool,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let (mut untried, mut failure) = (Vec::from_iter(0..self.nodes.len()), None);
        untried.sort_by_cached_key(|rank| followed_last && self.preferred() == Some(*rank));
        let mut standings = self.standings.subscribe();
        loop {
            let next = untried.iter().position(|rank| is_asked(&standings.borrow(), *rank, lowest));
            let Some(rank) = next.map(|at| untried.remove(at)) else { break };
            let answer = tokio::select! {
                biased;
                () = async { _ = standings.wait_for(|all| !is_asked(all, rank, Unusable)).await } => continue,
                answer = question(&self.nodes[rank]) => answer,
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => _ = failure.get_or_insert(error.context(self.nodes[rank].to_string())),
            }
        }
        Err(failure.unwrap_or_else(|| anyhow!(NONE_USABLE)))
    }

    /// Passes on another program's request, to the next node too if one fails or answers with a server's error. The
    /// reply is the caller's to read, whatever its status.
    pub async fn relay(
        &self,
        method: &Method,
        path: &str,
        headers: &HeaderMap,
        body: &Bytes,
    ) -> Result<Response> {
        // One that is not synced would say of any validator that it has not seen it.
        let lowest = if path.contains("/liveness") { Slow } else { Unusable };
        let first_error = &Mutex::new(None);
        let reply = self.ask_down_to(lowest, false, |node| async move {
            let reply = node.relay(method.clone(), path, headers.clone(), body.clone()).await?;
            if reply.status().is_server_error() {
                first_error.lock().get_or_insert(reply);
                bail!("it has failed");
            }
            Ok(reply)
        });
        reply.await.or_else(|error| first_error.lock().take().ok_or(error))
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
            sleep(patience).await;
            let (spare, _) = self.states().into_iter().filter(|(_, usable)| *usable).nth(1)?;
            spare.aggregate(slot, committee, root).await.ok()
        };
        tokio::select! {
            in_turn = self.ask(|node| node.aggregate(slot, committee, root)) => in_turn.ok(),
            Some(aggregate) = of_spare => Some(aggregate),
        }
    }

    /// Gives singles to the chain's own gossip.
    ///
    /// They go to the unusable nodes too: one that is a block behind can still pass them on, and later is too late.
    pub fn hand_over(&self, spec: &Spec, singles: &[SingleAttestation]) -> Sending {
        let Some(first) = singles.first() else { return Sending::of_nothing() };
        match json(SINGLES, Some(&spec.fork_name(first.data.slot)), singles) {
            Ok(post) => self.send_to((0..self.nodes.len()).map(|rank| self.recipient(rank)), &post),
            Err(error) => Sending::failed(format!("{error:#}")),
        }
    }

    /// Gives a slot's aggregates to the chain, as [`Self::broadcast`] does.
    pub async fn publish(
        &self,
        spec: &Spec,
        slot: Slot,
        aggregates: &[SignedAggregateAndProof],
    ) -> Result<()> {
        Ok(self.post(json(AGGREGATES, Some(&spec.fork_name(slot)), aggregates)?).answer().await?)
    }

    /// The same for subscriptions to committees.
    pub async fn subscribe(&self, subscriptions: &[impl Serialize]) -> Result<()> {
        Ok(self.post(json(SUBSCRIPTIONS, None, subscriptions)?).answer().await?)
    }

    /// Posts to one of [`FOR_ALL`](crate::FOR_ALL) at all usable nodes at once. The others get it when they are back, as
    /// it is of use for an epoch and more.
    pub fn broadcast(&self, path: &'static str, headers: HeaderMap, body: Bytes) -> Sending {
        self.post(Post { path, headers, body })
    }

    /// Posts a block that one node has taken to those that gossip has not brought it to after `wait`, and again for two
    /// slots until they have it. One that lacks it would refuse the votes for it, and after a failover build without it.
    ///
    /// Not at once: Lodestar stumbles over a block that comes by both ways together.
    pub fn copy_block(&self, slot: Slot, wait: Duration, path: &str, headers: &HeaderMap, body: &Bytes) {
        let until = Instant::now() + 2 * self.slot;
        for node in self.nodes.iter().filter(|_| self.nodes.len() > 1) {
            let (node, path, headers, body) = (node.clone(), path.to_owned(), headers.clone(), body.clone());
            tokio::spawn(async move {
                sleep(wait).await;
                while !node.copy_block(slot, &path, headers.clone(), body.clone()).await
                    && Instant::now() < until
                {
                    sleep(2 * wait).await;
                }
            });
        }
    }

    fn post(&self, post: Post) -> Sending {
        let all = self.standings.borrow().clone();
        let recipient = |rank: usize| {
            let is_sent = all[rank] >= Slow || is_asked(&all, rank, Unusable);
            let (backlog, is_usable) = (self.backlogs[rank].clone(), all[rank] == Usable);
            let number = backlog.lock().push(post.clone(), is_sent);
            let on_end =
                Box::new(move |has_arrived: bool| backlog.lock().settle(number, !(has_arrived && is_usable)));
            is_sent.then(|| Recipient { on_end, ..self.recipient(rank) })
        };
        self.send_to((0..all.len()).filter_map(recipient), &post)
    }

    fn recipient(&self, rank: usize) -> Recipient {
        let standings = self.standings.subscribe();
        Recipient {
            node: self.nodes[rank].clone(),
            head: self.heads[rank].subscribe(),
            is_synced: Box::new(move || standings.borrow()[rank] >= Slow),
            on_end: Box::new(drop),
        }
    }

    fn send_to(&self, recipients: impl Iterator<Item = Recipient>, post: &Post) -> Sending {
        let recipients = Vec::from_iter(recipients);
        if recipients.is_empty() {
            Sending::failed(NONE_USABLE.into())
        } else {
            Sending::start(recipients, post, self.slot)
        }
    }
}

const NONE_USABLE: &str = "no beacon node is usable; the node's log says why";

fn json(path: &'static str, fork: Option<&str>, list: &[impl Serialize]) -> Result<Post> {
    let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
    if let Some(fork) = fork {
        headers.insert(HeaderName::from_static("eth-consensus-version"), fork.try_into()?);
    }
    Ok(Post { path, headers, body: serde_json::to_vec(list)?.into() })
}

fn first_asked(all: &[Standing], lowest: Standing) -> Option<usize> {
    (0..all.len()).find(|rank| is_asked(all, *rank, lowest))
}

fn is_asked(all: &[Standing], rank: usize, lowest: Standing) -> bool {
    all[rank] >= lowest && all.iter().all(|other| *other <= all[rank])
}
