//! The effective balances of those who have a duty in a slot, which are their stake.
//!
//! The Beacon API gives them only in 500 bytes for each validator, so a slot's are read when somebody first asks for them,
//! and a node that nobody asks reads none. They are those of the slot's own epoch. The last block before that epoch decides
//! them, as it does the next epoch's committees, so they are read again if a reorg replaces it.
//!
//! Asked for the state of a slot after its head, a beacon node may give the head's. So balances are taken only from a state
//! that is shown to have reached the epoch, and beside such a node they are unknown until the epoch has a block.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chain::{Feed, Stakes};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::warn;
use types::{Epoch, Hash256, Slot, Spec, ValidatorIndex};

use crate::client::contained;
use crate::{BeaconFeed, BeaconNode, Pool};

/// The part of a slot that it waits after a failure.
const RETRY_DIVISOR: u32 = 8;

/// The blocks that decide an epoch's committees, and its balances.
type Deciders = (Hash256, Hash256);

/// Empty until [`Balances::follow`] fills it.
#[derive(Default)]
pub struct Balances {
    epochs: Mutex<BTreeMap<Epoch, OfEpoch>>,
    /// Only slots of the few epochs that the feed has.
    wanted: Mutex<BTreeSet<Slot>>,
    new_want: Notify,
    /// How long the last read took.
    last_read: Mutex<Duration>,
    warned_in: Mutex<Option<Epoch>>,
}

#[derive(Clone, Default)]
struct OfEpoch {
    deciders: Deciders,
    /// `stakes` is right for those who have a duty in these.
    slots: BTreeSet<Slot>,
    stakes: Stakes,
}

impl Balances {
    /// Whether the slot's epoch has begun, and the feed still has it.
    pub fn can_read(feed: &BeaconFeed, slot: Slot) -> bool {
        let (spec, epoch) = (feed.spec(), feed.spec().epoch_of(slot));
        spec.slot_at(feed.now()) >= Some(spec.first_slot(epoch)) && feed.epoch(epoch).is_some()
    }

    /// The stakes of those who have a duty in `slot`, and the block that decides them. If they are not known, they are wanted.
    pub fn of(&self, feed: &BeaconFeed, slot: Slot) -> Option<(Stakes, Hash256)> {
        let held = self.held(feed, slot);
        if held.is_none() && Self::can_read(feed, slot) {
            let mut wanted = self.wanted.lock();
            wanted.retain(|it| Self::can_read(feed, *it));
            wanted.insert(slot);
            self.new_want.notify_one();
        }
        held
    }

    /// The same, but it wants none.
    pub fn held(&self, feed: &BeaconFeed, slot: Slot) -> Option<(Stakes, Hash256)> {
        let epoch = feed.spec().epoch_of(slot);
        let (of_committees, of_balances) = (feed.dependent_root(epoch)?, feed.dependent_root(epoch + 1));
        let epochs = self.epochs.lock();
        let OfEpoch { deciders, slots, stakes } = epochs.get(&epoch)?;
        let is_current = *deciders == (of_committees, of_balances.unwrap_or(deciders.1));
        (is_current && slots.contains(&slot)).then(|| (stakes.clone(), deciders.1))
    }

    /// Reads those that are wanted. Each epoch has a reader of its own, so that none holds up another.
    pub async fn follow(&self, pool: &Pool, feed: &BeaconFeed) -> Infallible {
        let (mut readers, mut being_read) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            let wanted = Vec::from_iter(self.wanted.lock().iter().map(|it| feed.spec().epoch_of(*it)));
            let unread = wanted.into_iter().filter(|epoch| being_read.insert(*epoch));
            readers.extend(unread.map(|epoch| self.read_wanted(pool, feed, epoch)));
            tokio::select! {
                Some(epoch) = readers.next() => being_read.retain(|it| *it != epoch),
                () = self.new_want.notified() => {}
            }
        }
    }

    /// The nearest slot's first. Returns the epoch once none of its slots is wanted.
    async fn read_wanted(&self, pool: &Pool, feed: &BeaconFeed, epoch: Epoch) -> Epoch {
        loop {
            let now = feed.spec().slot_at(feed.now()).unwrap_or_default();
            let is_ours = |slot: &Slot| feed.spec().epoch_of(*slot) == epoch;
            let nearest =
                self.wanted.lock().iter().copied().filter(is_ours).min_by_key(|it| it.0.abs_diff(now.0));
            let Some(slot) = nearest else { return epoch };
            if self.held(feed, slot).is_none() {
                let (began, running) = (Instant::now(), feed.spec().epoch_of(now));
                let wait = feed.spec().slot_duration().max(2 * *self.last_read.lock());
                let outcome =
                    contained(pool.ask_again_after(wait, |node| self.read(pool, feed, node, slot))).await;
                if !outcome.as_ref().is_err_and(anyhow::Error::is::<NotReached>) {
                    *self.last_read.lock() = began.elapsed();
                    if let Err(error) = outcome
                        && self.warned_in.lock().replace(running) != Some(running)
                    {
                        let error = format!("{error:#}");
                        warn!(%slot, error, "cannot read effective balances, so this slot has no quorum or certificate yet");
                    }
                }
            }
            self.wanted.lock().remove(&slot);
            if self.held(feed, slot).is_none() {
                tokio::time::sleep(feed.spec().slot_duration() / RETRY_DIVISOR).await;
            }
        }
    }

    async fn read(&self, pool: &Pool, feed: &BeaconFeed, node: &BeaconNode, slot: Slot) -> Result<()> {
        let (spec, epoch) = (feed.spec(), feed.spec().epoch_of(slot));
        let Some((seed, committees)) = feed.epoch(epoch).and_then(|it| Some((it.seed, it.committees?)))
        else {
            return Ok(());
        };
        check_reached(spec, node, epoch).await?;
        let decider = pool.dependent_root(node, epoch + 1).await?;
        ensure!(
            pool.is_preferred(node) || feed.dependent_root(epoch + 1) == Some(decider),
            "another block may decide its balances than those of the followed node"
        );
        let members: Vec<ValidatorIndex> = committees.of_slot(slot).flatten().copied().collect();
        let balances = in_epoch(spec, node, epoch, &members).await?;
        ensure!(
            pool.dependent_root(node, epoch + 1).await? == decider,
            "its chain reorganised while it was read"
        );

        let mut epochs = self.epochs.lock();
        // Few balances change, so an epoch shares most of its memory with the one before.
        let mut new = epochs.range(..=epoch).next_back().map(|(_, it)| it.clone()).unwrap_or_default();
        new.slots.retain(|it| new.deciders == (seed, decider) && spec.epoch_of(*it) == epoch);
        new.deciders = (seed, decider);
        new.slots.insert(slot);
        balances.into_iter().for_each(|(validator, balance)| new.stakes.set(validator, balance));
        epochs.insert(epoch, new);
        epochs.retain(|held, _| feed.epoch(*held).is_some());
        Ok(())
    }
}

/// No fault: the epoch's first block is still to come.
#[derive(Debug, thiserror::Error)]
#[error("it has no state of that epoch yet")]
struct NotReached;

/// Fails unless the state that it gives for the epoch's first slot is of that epoch.
async fn check_reached(spec: &Spec, node: &BeaconNode, epoch: Epoch) -> Result<()> {
    let (first, head) = (spec.first_slot(epoch), node.header("head").await?.slot);
    ensure!(head >= first || node.has_reached(spec, &first.to_string(), epoch).await, NotReached);
    Ok(())
}

/// Their balances, from a state that had reached `epoch`, and still has once they are read.
async fn in_epoch(
    spec: &Spec,
    node: &BeaconNode,
    epoch: Epoch,
    members: &[ValidatorIndex],
) -> Result<Vec<(ValidatorIndex, u64)>> {
    let first = &spec.first_slot(epoch).to_string();
    let epoch_of_head = || async { anyhow::Ok(spec.epoch_of(node.header("head").await?.slot)) };
    match node.effective_balances(first, members).await {
        Ok(balances) => check_reached(spec, node, epoch).await.map(|()| balances),
        // Not every beacon node keeps that state. The head's will do while its block is of the same epoch.
        Err(error) => {
            ensure!(epoch_of_head().await? == epoch, error);
            let balances = node.effective_balances("head", members).await?;
            ensure!(epoch_of_head().await? == epoch, error);
            Ok(balances)
        }
    }
}
