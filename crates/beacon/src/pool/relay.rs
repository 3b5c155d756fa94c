//! Passes another program's request on to the beacon nodes, and says for each route when the next of them is asked.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use chain::ranking::Standing::Unusable;
use parking_lot::Mutex;
use reqwest::header::HeaderMap;
use reqwest::{Method, StatusCode};
use tokio::time::sleep;
use types::Slot;

use super::Pool;
use crate::client::{Reply, SLOW};
use crate::refusal::is_busy;

/// The part of a slot that a node has to itself for what is published. No harm comes of a second copy.
const PUBLISHING_DIVISOR: u32 = 8;
/// The same for a question, whose answer from a spare may be of another fork. A spare's block still comes before the votes.
const QUESTION_DIVISOR: u32 = 5;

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
}

/// The reply to an [`Errand`].
pub struct Relayed {
    /// The first that will do, or else the refusal of the first node in the list.
    pub reply: Reply,
    /// Whether it is the followed node's, and no failure. A spare may be on another fork.
    pub is_firsthand: bool,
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
    /// Some nodes send not even their headers before the first event.
    Events,
}

impl Kind {
    fn of(method: &Method, path: &str) -> Self {
        let (route, query) = path.split_once('?').unwrap_or((path, ""));
        match Vec::from_iter(route.split('/').skip(3))[..] {
            ["events"] => Self::Events,
            _ if query.contains("consensus_and_equivocation") => Self::GuardedBlock,
            ["beacon", "states" | "rewards", ..] => Self::Reading,
            ["beacon", ..] | ["validator", "contribution_and_proofs"] if method == Method::POST => {
                Self::Publication
            }
            ["validator", ..] => Self::Duty,
            _ => Self::Reading,
        }
    }

    fn patience(self, slot: Duration) -> Duration {
        match self {
            Self::Publication => slot / PUBLISHING_DIVISOR,
            Self::Duty | Self::Reading => slot / QUESTION_DIVISOR,
            Self::GuardedBlock => SLOW,
            Self::Events => Duration::MAX,
        }
    }

    fn will_do(self, status: StatusCode) -> bool {
        let is_shut_out = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&status);
        let is_answer = status.is_client_error() && !is_busy(status) && !is_shut_out;
        status.is_success() || is_answer && !matches!(self, Self::Publication | Self::Duty)
    }
}

impl Pool {
    /// Passes on a request, to the next node too if one fails or is slow.
    pub async fn relay(&self, Errand { method, path, headers, body }: Errand<'_>) -> Result<Relayed> {
        let (kind, refusals) = (Kind::of(method, path), &Mutex::new(BTreeMap::new()));
        let relayed = self.in_turn(Unusable, kind.patience(self.slot), |node| async move {
            let reply =
                node.relay(method.clone(), path, headers.clone(), body.clone(), kind == Kind::Events).await?;
            if !kind.will_do(reply.status) {
                refusals.lock().insert(self.rank_of(node), reply);
                bail!("it has failed");
            }
            Ok(Relayed { reply, is_firsthand: self.is_preferred(node) })
        });
        let refusal = |(_, reply)| Relayed { reply, is_firsthand: false };
        relayed.await.or_else(|error| refusals.lock().pop_first().map(refusal).ok_or(error))
    }

    /// Posts a block that one node has taken to those that gossip has not brought it to after `wait`, and again for two
    /// slots until they have it. One that lacks it would refuse the votes for it, and after a failover build without it.
    ///
    /// Not at once: Lodestar stumbles over a block that comes by both ways together.
    pub fn copy_block(&self, slot: Slot, wait: Duration, Errand { path, headers, body, .. }: Errand<'_>) {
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
}
