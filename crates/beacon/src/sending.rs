//! Posts one list to several beacon nodes at once, and tries each again for a slot if it fails.
//!
//! A refusal of the list itself is final. Only aggregates are then offered again, with each new block of two slots, since
//! a beacon node refuses those for a block that it lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use reqwest::StatusCode;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use types::Slot;

use crate::BeaconNode;
use crate::client::{AGGREGATES, Post, Refused, is_busy};

/// The parts of a slot that it waits after the first failure, and at most. The wait doubles in between.
const FIRST_PAUSE_DIVISOR: u32 = 128;
const LONGEST_PAUSE_DIVISOR: u32 = 8;

pub(crate) struct Recipient {
    pub node: BeaconNode,
    /// The slot of its head.
    pub head: watch::Receiver<Slot>,
    /// One that is not is tried again only while no other has taken the list.
    pub is_synced: Box<dyn Fn() -> bool + Send + Sync>,
    /// Is told, after the last try, whether the node has read the list. Aggregates that none has taken count as unread.
    pub on_end: Box<dyn FnOnce(bool) + Send>,
}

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

    pub(crate) fn of(node: &BeaconNode, error: &anyhow::Error) -> Self {
        let refused = error.downcast_ref::<Refused>();
        let status = refused.map(|it| it.status).filter(|it| it.is_client_error() && !is_busy(*it));
        let items = refused.map(|it| it.items.clone()).unwrap_or_default();
        Self { message: format!("{node}: {error:#}"), status, items }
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
    is_taken: bool,
    failures: Vec<Option<(Stage, NotTaken)>>,
}

/// A list on its way. It is sent by tasks, so that a slow node gets it too, and whether or not anyone waits.
#[derive(Clone)]
pub struct Sending(watch::Receiver<Tally>);

impl Sending {
    pub(crate) fn of_nothing() -> Self {
        Self(watch::channel(Tally { is_taken: true, failures: Vec::new() }).1)
    }

    pub(crate) fn failed(message: String) -> Self {
        let failure = (Stage::GivenUp, NotTaken { message, status: None, items: BTreeMap::new() });
        Self(watch::channel(Tally { is_taken: false, failures: vec![Some(failure)] }).1)
    }

    pub(crate) fn start(recipients: Vec<Recipient>, post: &Post, slot: Duration) -> Self {
        let (tally, sending) =
            watch::channel(Tally { is_taken: false, failures: vec![None; recipients.len()] });
        for (at, recipient) in recipients.into_iter().enumerate() {
            tokio::spawn(offer(recipient, post.clone(), slot, tally.clone(), at));
        }
        Self(sending)
    }

    /// For a client, which may have another node to turn to: it ends when one has taken the list, or each has failed twice.
    pub async fn answer(self) -> Result<(), NotTaken> {
        self.wait_for(Stage::FailedAgain).await
    }

    /// Ends when one has taken the list, or none will.
    pub async fn outcome(self) -> Result<(), NotTaken> {
        self.wait_for(Stage::GivenUp).await
    }

    async fn wait_for(mut self, stage: Stage) -> Result<(), NotTaken> {
        let has_failed = |it: &Option<(Stage, NotTaken)>| it.as_ref().is_some_and(|(at, _)| *at >= stage);
        _ = self.0.wait_for(|tally| tally.is_taken || tally.failures.iter().all(has_failed)).await;
        let tally = self.0.borrow();
        if tally.is_taken {
            return Ok(());
        }
        // The word of one that has read the list says most.
        let failure = tally.failures.iter().flatten().map(|(_, it)| it).min_by_key(|it| it.status.is_none());
        let stopped =
            || NotTaken { message: "the node is stopping".into(), status: None, items: BTreeMap::new() };
        Err(failure.cloned().unwrap_or_else(stopped))
    }
}

async fn offer(mut to: Recipient, post: Post, slot: Duration, tally: watch::Sender<Tally>, at: usize) {
    let (began, mut pause, mut stage) = (Instant::now(), slot / FIRST_PAUSE_DIVISOR, Stage::FailedOnce);
    loop {
        to.head.mark_unchanged();
        let Err(error) = to.node.publish(post.clone()).await else {
            (to.on_end)(true);
            return tally.send_modify(|tally| tally.is_taken = true);
        };
        let failure = NotTaken::of(&to.node, &error);
        let is_wanted = !tally.borrow().is_taken || (to.is_synced)();
        let was_read = failure.status.is_some();
        if was_read || !is_wanted || began.elapsed() >= slot {
            stage = Stage::GivenUp;
        } else if began.elapsed() >= slot / LONGEST_PAUSE_DIVISOR {
            // A client must not wait for a second timeout.
            stage = stage.max(Stage::FailedAgain);
        }
        tally.send_modify(|tally| tally.failures[at] = Some((stage, failure)));
        if stage < Stage::GivenUp {
            sleep(pause).await;
            (pause, stage) = ((2 * pause).min(slot / LONGEST_PAUSE_DIVISOR), Stage::FailedAgain);
        } else if post.path != AGGREGATES
            || !matches!(timeout_at(began + 2 * slot, to.head.changed()).await, Ok(Ok(())))
        {
            let is_settled = was_read && (post.path != AGGREGATES || tally.borrow().is_taken);
            return (to.on_end)(is_settled);
        }
    }
}
