//! The effective balances of those who have a duty in a slot, which are their stake.
//!
//! The Beacon API gives them only in 500 bytes for each validator, so a slot's are read when somebody first asks for them,
//! and a node that nobody asks reads none. They are those of the slot's own epoch. The last block before that epoch decides
//! them, as it does the next epoch's committees, so they are read again if a reorg replaces it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use anyhow::{Result, ensure};
use chain::{Feed, Stakes};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::warn;
use types::{Epoch, Hash256, Slot, ValidatorIndex};

use crate::client::contained;
use crate::{BeaconFeed, BeaconNode, Pool};

/// The part of a slot that it waits after a failure.
const RETRY_DIVISOR: u32 = 8;

/// Empty until [`Balances::follow`] fills it.
#[derive(Default)]
pub struct Balances {
    epochs: Mutex<BTreeMap<Epoch, OfEpoch>>,
    /// Only slots of the few epochs that the feed has.
    wanted: Mutex<BTreeSet<Slot>>,
    new_want: Notify,
}

#[derive(Clone, Default)]
struct OfEpoch {
    /// The blocks that decide its committees, and its balances.
    deciders: (Hash256, Hash256),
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

    fn held(&self, feed: &BeaconFeed, slot: Slot) -> Option<(Stakes, Hash256)> {
        let epoch = feed.spec().epoch_of(slot);
        let (of_committees, of_balances) = (feed.dependent_root(epoch)?, feed.dependent_root(epoch + 1));
        let epochs = self.epochs.lock();
        let OfEpoch { deciders, slots, stakes } = epochs.get(&epoch)?;
        let is_current = *deciders == (of_committees, of_balances.unwrap_or(deciders.1));
        (is_current && slots.contains(&slot)).then(|| (stakes.clone(), deciders.1))
    }

    /// Reads those that are wanted, the nearest slot's first.
    pub async fn follow(&self, pool: &Pool, feed: &BeaconFeed) -> Infallible {
        let mut warned = None;
        loop {
            let now = feed.spec().slot_at(feed.now()).unwrap_or_default();
            let Some(slot) = self.wanted.lock().iter().copied().min_by_key(|it| it.0.abs_diff(now.0)) else {
                self.new_want.notified().await;
                continue;
            };
            let outcome = contained(pool.ask_followed(|node| self.read(feed, node, slot))).await;
            self.wanted.lock().remove(&slot);
            let epoch = feed.spec().epoch_of(now);
            if let Err(error) = outcome
                && warned.replace(epoch) != Some(epoch)
            {
                let error = format!("{error:#}");
                warn!(%slot, error, "cannot read effective balances, so this slot has no quorum or certificate yet");
            }
            if self.held(feed, slot).is_none() {
                tokio::time::sleep(feed.spec().slot_duration() / RETRY_DIVISOR).await;
            }
        }
    }

    async fn read(&self, feed: &BeaconFeed, node: &BeaconNode, slot: Slot) -> Result<()> {
        let (spec, epoch) = (feed.spec(), feed.spec().epoch_of(slot));
        let Some((seed, committees)) = feed.epoch(epoch).and_then(|it| Some((it.seed, it.committees?)))
        else {
            return Ok(());
        };
        let deciders = (seed, node.dependent_root(epoch + 1).await?);
        // Few balances change, so an epoch shares most of its memory with the one before.
        let mut new =
            self.epochs.lock().range(..=epoch).next_back().map(|(_, it)| it.clone()).unwrap_or_default();
        new.slots.retain(|it| new.deciders == deciders && spec.epoch_of(*it) == epoch);
        new.deciders = deciders;
        if !new.slots.insert(slot) {
            return Ok(());
        }
        let members: Vec<ValidatorIndex> = committees.of_slot(slot).flatten().copied().collect();
        let balances = match node.effective_balances(&spec.first_slot(epoch).to_string(), &members).await {
            Ok(balances) => balances,
            // Not every beacon node keeps that state. The head's will do while its block is of the same epoch.
            Err(error) => {
                let is_in_epoch =
                    async || anyhow::Ok(spec.epoch_of(node.header("head").await?.slot) == epoch);
                ensure!(is_in_epoch().await?, error);
                let balances = node.effective_balances("head", &members).await?;
                ensure!(is_in_epoch().await?, error);
                balances
            }
        };
        ensure!(
            node.dependent_root(epoch + 1).await? == deciders.1,
            "its chain reorganised while it was read"
        );
        balances.into_iter().for_each(|(validator, balance)| new.stakes.set(validator, balance));
        let mut epochs = self.epochs.lock();
        epochs.insert(epoch, new);
        epochs.retain(|held, _| feed.epoch(*held).is_some());
        Ok(())
    }
}
