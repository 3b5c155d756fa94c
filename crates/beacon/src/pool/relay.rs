//! Passes another program's request on to the beacon nodes, and says for each route when the next of them is asked.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use chain::ranking::Standing::Unusable;
use futures::future::maybe_done;
use parking_lot::Mutex;
use reqwest::header::HeaderMap;
use reqwest::{Method, StatusCode};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use types::Slot;

use super::Pool;
use super::asking::Precedence;
use crate::BeaconFeed;
use crate::client::{Reply, SLOW};
use crate::refusal::is_busy;
use crate::via::Via;

/// The share of the time until votes are due that a node has to itself for what is published. A second copy does no harm.
const PUBLISHING_PATIENCE: f64 = 0.375;
/// The same for a question, whose answer from a spare may be of another fork. A spare's block still comes before the votes.
const QUESTION_PATIENCE: f64 = 0.6;
/// The same for a block that only a node with another schedule of forks could make instead.
const LAST_CHANCE: f64 = 0.8;

/// Another program's request.
#[derive(Clone, Copy)]
pub struct Errand<'a> {
    /// Its method.
    pub method: &'a Method,
    /// With its query.
    pub path: &'a str,
    /// Those that are to be passed on.
    pub headers: &'a HeaderMap,
    /// The whole of it.
    pub body: &'a Bytes,
    /// How long after the running slot's start its votes are due.
    pub votes_due: Duration,
}

/// The reply to an [`Errand`].
pub struct Relayed {
    /// The first that will do, or else the refusal of the first node in the list.
    pub reply: Reply,
    /// Whether it is the followed node's, and no failure. A spare may be on another fork.
    pub is_firsthand: bool,
    /// The place of that node in the list.
    rank: Option<usize>,
}

/// What a proposer publishes.
#[derive(Clone, Copy, PartialEq)]
pub enum Proposed {
    /// Its block.
    Block,
    /// From Gloas on, that block's payload.
    Payload,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// Something signed, for the chain's gossip. One node may refuse it only because it lacks a block.
    Publication,
    /// What a validator needs for a duty. Some nodes give a 400 when they fail to make it.
    Duty,
    /// Any other question. That a node has no such block or validator is its answer.
    Reading,
    /// A block that is to be held back if its proposer has signed another, which a spare may not have seen.
    GuardedBlock,
    /// A whole state, which is slow to come from any node, and too costly to ask of two.
    State,
    /// Some nodes send not even their headers before the first event.
    Events,
}

impl Kind {
    fn of(method: &Method, path: &str) -> Self {
        let (_, query) = path.split_once('?').unwrap_or_default();
        match segments(path)[..] {
            ["events"] => Self::Events,
            ["debug", ..] => Self::State,
            _ if query.contains("consensus_and_equivocation") => Self::GuardedBlock,
            ["beacon", "states" | "rewards", ..] => Self::Reading,
            ["beacon", ..] | ["validator", "contribution_and_proofs"] if method == Method::POST => {
                Self::Publication
            }
            // Only the node that built the block has it.
            ["validator", "execution_payload_envelopes", ..] => Self::Publication,
            ["validator", ..] => Self::Duty,
            _ => Self::Reading,
        }
    }

    fn patience(self, votes_due: Duration) -> Duration {
        match self {
            Self::Publication => votes_due.mul_f64(PUBLISHING_PATIENCE),
            Self::Duty | Self::Reading => votes_due.mul_f64(QUESTION_PATIENCE),
            Self::GuardedBlock | Self::State => SLOW,
            Self::Events => Duration::MAX,
        }
    }

    fn will_do(self, path: &str, status: StatusCode) -> bool {
        let is_shut_out = match status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN | StatusCode::METHOD_NOT_ALLOWED => true,
            StatusCode::NOT_FOUND => always_exists(path),
            _ => false,
        };
        let is_answer = status.is_client_error() && !is_busy(status) && !is_shut_out;
        status.is_success() || is_answer && !matches!(self, Self::Publication | Self::Duty)
    }
}

/// Whether a 404 can mean only that the node, or its proxy, does not serve this.
fn always_exists(path: &str) -> bool {
    match segments(path)[..] {
        ["beacon", "states", "head" | "justified" | "finalized" | "genesis", _] => true,
        [group, ..] => ["config", "debug", "events", "node"].contains(&group),
        [] => false,
    }
}

/// Those after the version, and before the query.
fn segments(path: &str) -> Vec<&str> {
    path.split('?').next().unwrap_or_default().split('/').skip(3).collect()
}

impl Pool {
    /// Passes on a request, to the next node too if one fails or is slow.
    pub async fn relay(&self, feed: &BeaconFeed, errand: Errand<'_>) -> Result<Relayed> {
        let Errand { method, path, headers, body, votes_due } = errand;
        let (kind, refusals) = (Kind::of(method, path), &Mutex::new(BTreeMap::new()));
        let precedence = &Precedence::new(self, feed);
        let relayed = self.in_turn(Unusable, kind.patience(votes_due), |node| async move {
            let reply =
                node.relay(method.clone(), path, headers.clone(), body.clone(), kind == Kind::Events).await;
            let reply = reply.and_then(|reply| {
                if !kind.will_do(path, reply.status) {
                    refusals.lock().insert(self.rank_of(node), reply);
                    bail!("it has failed");
                }
                Ok(reply)
            });
            let is_success = reply.as_ref().is_ok_and(|it| it.status.is_success());
            let reply = match kind {
                Kind::Duty | Kind::Reading => precedence.admit(node, reply, is_success).await,
                _ => reply,
            }?;
            Ok(Relayed { reply, is_firsthand: self.is_preferred(node), rank: self.rank_of(node) })
        });
        // A spare's block must not beat that of a followed node which is only slow. A second copy does no harm.
        let share = if kind == Kind::Duty { LAST_CHANCE } else { PUBLISHING_PATIENCE };
        let failed = Notify::new();
        let mut elsewhere = pin!(maybe_done(async {
            _ = timeout(votes_due.mul_f64(share), failed.notified()).await;
            self.propose_on_other_fork(feed, errand, kind).await
        }));
        let taken = async {
            elsewhere.as_mut().await;
            elsewhere.as_mut().output_mut()?.take()
        };
        let relayed = tokio::select! {
            biased;
            relayed = relayed => relayed,
            Some(taken) = taken => return Ok(taken),
        };
        if !relayed.as_ref().is_ok_and(|it| it.reply.status.is_success()) {
            failed.notify_one();
            elsewhere.as_mut().await;
        }
        let refusal = |(rank, reply)| Relayed { reply, is_firsthand: false, rank };
        let relayed = elsewhere.take_output().flatten().map_or(relayed, Ok);
        relayed.or_else(|error| refusals.lock().pop_first().map(refusal).ok_or(error))
    }

    /// Resolves once a client should open this stream anew: another node is asked first, or the spare that serves it has got
    /// worse or has had it for an epoch. That one may be on another branch by then.
    pub fn outdated(&self, stream: &Relayed) -> impl Future<Output = ()> + use<> {
        let (failed_over, mut standings) = (self.failed_over(), self.standings.subscribe());
        let spare = stream.rank.filter(|_| !stream.is_firsthand).map(|rank| (rank, self.standing(rank)));
        let epoch = self.slot.saturating_mul(self.spec.slots_per_epoch.try_into().unwrap_or(u32::MAX));
        async move {
            tokio::select! {
                () = failed_over => {}
                () = sleep(epoch), if spare.is_some() => {}
                _ = standings.wait_for(|all| spare.is_some_and(|(rank, was)| all[rank] < was)) => {}
            }
        }
    }

    /// Only a block can show that another node's schedule of forks is the chain's, so its proposer must get through.
    async fn propose_on_other_fork(
        &self,
        feed: &BeaconFeed,
        errand: Errand<'_>,
        kind: Kind,
    ) -> Option<Relayed> {
        let Errand { method, path, headers, body, votes_due } = errand;
        let is_proposal = kind != Kind::Reading
            && matches!(
                segments(path)[..],
                [_, "blocks" | "blinded_blocks" | "execution_payload_envelopes", ..]
            );
        for rank in self.onward().filter(|rank| is_proposal && feed.is_unrefuted(*rank)) {
            let asking = self.nodes[rank].relay(method.clone(), path, headers.clone(), body.clone(), false);
            if let Ok(Ok(reply)) = timeout(votes_due, asking).await
                && reply.status.is_success()
            {
                return Some(Relayed { reply, is_firsthand: false, rank: Some(rank) });
            }
        }
        None
    }

    /// Posts what one node has `taken` to those that gossip has not brought it to after `wait`, and again for two slots
    /// until they have it. One that lacks it would refuse the votes for it, and after a failover build without it.
    ///
    /// Not at once: Lodestar stumbles over a block that comes by both ways together.
    pub fn copy(&self, part: Proposed, slot: Slot, wait: Duration, errand: Errand<'_>, taken: &Relayed) {
        let (until, Errand { path, headers, body, .. }) = (Instant::now() + 2 * self.slot, errand);
        // A node's head shows whether it has kept a block that it took.
        let may_lack = |rank: &usize| part == Proposed::Block || Some(*rank) != taken.rank;
        for rank in self.onward().filter(|_| self.nodes.len() > 1).filter(may_lack) {
            let (node, path) = (self.nodes[rank].clone(), path.to_owned());
            let (headers, body) = (headers.clone(), body.clone());
            tokio::spawn(Via::current().during(async move {
                sleep(wait).await;
                loop {
                    let posting = node.post_copy(&path, headers.clone(), body.clone());
                    let has_it = match part {
                        Proposed::Block => {
                            node.syncing().await.is_ok_and(|it| it.head_slot >= slot) || posting.await
                        }
                        Proposed::Payload => node.has_payload(slot).await || posting.await,
                    };
                    if has_it || Instant::now() >= until {
                        return;
                    }
                    sleep(2 * wait).await;
                }
            }));
        }
    }
}
