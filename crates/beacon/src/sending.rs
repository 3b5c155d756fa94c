//! Posts one list to several beacon nodes at once, and tries each again for a slot if it fails.
//!
//! A refusal of the list itself ends that. Only votes and aggregates are then offered again, for two slots, since a beacon
//! node refuses those for a block that it lacks: with each new block, and ever less often while no node has taken them.
//! What a node has not got by then is left to its backlog.

use std::collections::BTreeMap;
use std::time::Duration;

use chain::ranking::Standing;
use reqwest::StatusCode;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use types::Slot;

use crate::post::Post;
use crate::refusal::{Refused, is_busy};
use crate::{BeaconNode, lots};

/// The parts of a slot that it waits after the first failure, and at most. The wait doubles in between.
const FIRST_PAUSE_DIVISOR: u32 = 128;
const LONGEST_PAUSE_DIVISOR: u32 = 8;
/// The part of a slot after which votes that no node has taken are first offered again with no new block. That doubles too.
const REST_DIVISOR: u32 = 16;

pub(crate) struct Recipient {
    pub node: BeaconNode,
    /// The slot of its head.
    pub head: watch::Receiver<Slot>,
    /// Its standing now. One that is not synced is tried again only while no other has taken the list.
    pub standing: Box<dyn Fn() -> Standing + Send + Sync>,
}

impl Recipient {
    /// One try. Whatever answers at that address is not believed unless it is known to be a beacon node of our chain.
    pub(crate) async fn give(&self, post: &Post) -> Result<(), NotTaken> {
        let (node, before) = (&self.node, (self.standing)());
        let outcome = post.via.clone().during(lots::publish(node, post)).await;
        match (outcome, before.max((self.standing)()) > Standing::Unknown) {
            (Ok(()), true) => {
                post.is_taken.send_replace(true);
                Ok(())
            }
            (Err(error), true) => Err(NotTaken::of(node, post, &error)),
            (Ok(()), false) => {
                Err(NotTaken::unread(format!("{node} is not known to be on this chain and fork")))
            }
            (Err(error), false) => Err(NotTaken::unread(format!("{node}: {error:#}"))),
        }
    }
}

/// Is told, after the last try at a node, whether that has missed the list.
pub(crate) type OnEnd = Box<dyn FnOnce(bool) + Send>;

/// No beacon node has taken all of a list.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct NotTaken {
    message: String,
    /// If one has found fault with the list itself, its status.
    pub status: Option<StatusCode>,
    /// The items that it named, by their places, each with its reason. Empty if none was taken.
    pub items: BTreeMap<usize, String>,
}

impl NotTaken {
    /// Whether the item at this place in the list is among those that were not taken.
    pub fn includes(&self, item: usize) -> bool {
        self.items.is_empty() || self.items.contains_key(&item)
    }

    fn of(node: &BeaconNode, post: &Post, error: &anyhow::Error) -> Self {
        let refused = error.downcast_ref::<Refused>();
        let status = refused.map(|it| it.status).filter(|it| it.is_client_error() && !is_busy(*it));
        let is_listed = |item: &usize| post.length.is_none_or(|length| *item < length);
        let items = refused.map(|it| it.items.clone()).filter(|items| items.keys().all(is_listed));
        Self { message: format!("{node}: {error:#}"), status, items: items.unwrap_or_default() }
    }

    pub(crate) fn unread(message: String) -> Self {
        Self { message, status: None, items: BTreeMap::new() }
    }

    /// Whether the list itself was refused. A 401, 403 or 404 may be a proxy's, whose beacon node is away.
    pub(crate) fn is_verdict(&self) -> bool {
        self.status.is_some_and(|it| {
            ![StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::NOT_FOUND].contains(&it)
        })
    }
}

/// How far the tries at one node have come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    FailedOnce,
    FailedAgain,
    GivenUp,
}

#[derive(Default)]
struct Tally {
    /// How many nodes have taken it.
    takers: usize,
    failures: Vec<Option<(Stage, NotTaken)>>,
}

impl Tally {
    fn has_reached(&self, stage: Stage) -> bool {
        self.takers > 0 || self.failures.iter().all(|it| it.as_ref().is_some_and(|(at, _)| *at >= stage))
    }
}

/// A list on its way. It is sent by tasks, so that a slow node gets it too, and whether or not anyone waits.
#[derive(Clone)]
pub struct Sending {
    tally: watch::Receiver<Tally>,
    is_taken: watch::Receiver<bool>,
}

impl Sending {
    pub(crate) fn of_nothing() -> Self {
        let tally = Tally { takers: 1, failures: Vec::new() };
        Self { tally: watch::channel(tally).1, is_taken: watch::channel(true).1 }
    }

    pub(crate) fn failed(message: String) -> Self {
        let tally = Tally { takers: 0, failures: vec![Some((Stage::GivenUp, NotTaken::unread(message)))] };
        Self { tally: watch::channel(tally).1, is_taken: watch::channel(false).1 }
    }

    pub(crate) fn start(recipients: Vec<(Recipient, OnEnd)>, post: &Post, slot: Duration) -> Self {
        let (tally, sending) = watch::channel(Tally { takers: 0, failures: vec![None; recipients.len()] });
        for (at, (recipient, on_end)) in recipients.into_iter().enumerate() {
            let offering = offer(recipient, post.clone(), slot, tally.clone(), at);
            tokio::spawn(async move { on_end(offering.await) });
        }
        Self { tally: sending, is_taken: post.is_taken.subscribe() }
    }

    /// For a client, which may have another node to turn to: it ends when one has taken the list, or each has failed twice.
    pub async fn answer(self) -> Result<(), NotTaken> {
        self.wait_for(Stage::FailedAgain).await
    }

    /// Ends when one has taken the list, or each has refused it or failed for a slot.
    pub async fn outcome(self) -> Result<(), NotTaken> {
        self.wait_for(Stage::GivenUp).await
    }

    /// Whether no node has taken the list, and it is not left to the backlogs yet.
    pub(crate) fn is_being_offered(&self) -> bool {
        !*self.is_taken.borrow() && self.tally.has_changed().is_ok()
    }

    /// Whether one takes the list at any time, which may be an epoch later.
    pub async fn is_ever_taken(mut self) -> bool {
        self.is_taken.wait_for(|it| *it).await.is_ok()
    }

    /// Whether each node takes the list at its first try.
    pub(crate) async fn taken_by_all(mut self) -> bool {
        let by_all = |tally: &Tally| tally.takers == tally.failures.len();
        let end = self.tally.wait_for(|tally| by_all(tally) || tally.failures.iter().any(Option::is_some));
        end.await.is_ok_and(|tally| by_all(&tally))
    }

    async fn wait_for(mut self, stage: Stage) -> Result<(), NotTaken> {
        _ = self.tally.wait_for(|tally| tally.has_reached(stage)).await;
        let tally = self.tally.borrow();
        if tally.takers > 0 {
            return Ok(());
        }
        // The word of one that has read the list says most.
        let failures = tally.failures.iter().flatten().map(|(_, it)| it);
        let failure = failures.min_by_key(|it| (it.items.is_empty(), it.status.is_none()));
        Err(failure.cloned().unwrap_or_else(|| NotTaken::unread("the node is stopping".into())))
    }
}

/// Returns whether the node has missed the list. Votes that no node has taken count as missed, whatever it said of them.
async fn offer(
    mut to: Recipient,
    post: Post,
    slot: Duration,
    tally: watch::Sender<Tally>,
    at: usize,
) -> bool {
    let (began, mut pause, mut stage) = (Instant::now(), slot / FIRST_PAUSE_DIVISOR, Stage::FailedOnce);
    let mut rest = slot / REST_DIVISOR;
    loop {
        to.head.mark_unchanged();
        let outcome = to.give(&post).await;
        let Err(failure) = outcome else {
            tally.send_modify(|tally| tally.takers += 1);
            return (to.standing)() < Standing::Slow;
        };
        let is_wanted = tally.borrow().takers == 0 || (to.standing)() >= Standing::Slow;
        let is_verdict = failure.is_verdict();
        let is_refused = if post.has_votes() { is_verdict } else { failure.status.is_some() };
        if is_refused || !is_wanted || began.elapsed() >= slot {
            stage = Stage::GivenUp;
        } else if began.elapsed() >= slot / LONGEST_PAUSE_DIVISOR {
            // A client must not wait for a second timeout.
            stage = stage.max(Stage::FailedAgain);
        }
        tally.send_modify(|tally| tally.failures[at] = Some((stage, failure)));
        if stage < Stage::GivenUp {
            sleep(pause).await;
            (pause, stage) = ((2 * pause).min(slot / LONGEST_PAUSE_DIVISOR), Stage::FailedAgain);
            continue;
        }
        let next_chance = async {
            loop {
                match timeout(rest, to.head.changed()).await {
                    Ok(new_head) => return new_head.is_ok(),
                    Err(_) => rest *= 2,
                }
                if !*post.is_taken.borrow() {
                    return true;
                }
            }
        };
        if !post.has_votes() || timeout_at(began + 2 * slot, next_chance).await != Ok(true) {
            let is_unsure = !is_verdict || (to.standing)() < Standing::Slow;
            return is_unsure || post.has_votes() && tally.borrow().takers == 0;
        }
    }
}
