//! Where a slot's committees and stakes come from, and where the work on them runs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chain::{Committees, EpochInfo, Stakes};
use protocol::CommitteeIndex;
use tokio::time::sleep;
use types::Slot;

use super::electorate::{Basis, Electorate};
use crate::handle::{Busy, Handle};
use crate::history::{Held, Standing};
use crate::replaced::{Dated, SlotState, as_root};

/// How long a reader waits for a beacon node's effective balances, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// What the chain says of a slot.
#[derive(Clone)]
pub(crate) struct Source {
    slot: Slot,
    info: EpochInfo,
    stakes: Stakes,
    pub(crate) basis: Basis,
}

impl Source {
    /// This may shuffle, so keep it off the async threads.
    pub(crate) fn electorate(&self, node: &Handle) -> Electorate {
        Electorate {
            slot: self.slot,
            committees: committees_of(node, self.slot, &self.info),
            registry: self.info.registry.clone(),
            stakes: self.stakes.clone(),
        }
    }
}

/// This may shuffle too.
pub(super) fn committees_of(node: &Handle, slot: Slot, info: &EpochInfo) -> Arc<Committees> {
    let chain = node.chain();
    let [epoch, now] = [slot, node.current_slot().unwrap_or_default()].map(|it| chain.spec().epoch_of(it));
    // Questions about the past must not push the shuffles that the node needs out of their cache.
    if epoch + 1 < now && info.committees.is_none() {
        Arc::new(Committees::draw(chain.spec(), epoch, &info.seed, info.registry.validators()))
    } else {
        chain.committees_of(epoch, info)
    }
}

impl Handle {
    /// None unless the node is sure of the slot's committees and stakes, and its aggregates are of those committees.
    pub(crate) fn source(&self, slot: Slot) -> Option<Source> {
        let fits =
            |it: &Source| self.slot_state(slot) == SlotState::Current && self.was_run_by(slot, &it.info);
        self.chains_source(slot).filter(fits)
    }

    /// The same whatever the node has run the slot with. It is of no use for weighing votes.
    pub(crate) fn chains_source(&self, slot: Slot) -> Option<Source> {
        let Dated { info, replacements } = self.dated_epoch(slot)?;
        let (stakes, decider) = match self.beacon_chain() {
            None => (info.registry.validators().stakes().clone(), as_root(replacements)),
            Some(chain) => chain.balances.of(&chain.feed, slot).filter(|_| self.is_decided(slot, &info))?,
        };
        Some(Source { slot, basis: (info.seed, decider), info, stakes })
    }

    /// Whether no reorg of a beacon chain can have given the slot other committees than these, or than it was run with.
    pub(super) fn was_run_by(&self, slot: Slot, info: &EpochInfo) -> bool {
        self.beacon_chain().is_none_or(|it| !it.may_be_reshuffled(slot)) && self.is_decided(slot, info)
    }

    /// Whether no reorg of a beacon chain can have given the slot other committees than these.
    fn is_decided(&self, slot: Slot, info: &EpochInfo) -> bool {
        let epoch = self.chain().spec().epoch_of(slot);
        self.beacon_chain().is_none_or(|it| {
            !it.feed.awaits_committees(slot) && it.feed.dependent_root(epoch) == Some(info.seed)
        })
    }

    /// Whether the chain may still tell the committees and stakes of a slot that has begun.
    pub(super) fn may_learn_stakes(&self, slot: Slot) -> bool {
        let Some(chain) = self.beacon_chain() else {
            return self.external_feed().is_some();
        };
        let epoch_of = |slot| self.chain().spec().epoch_of(slot);
        let is_read = |now| (chain.feed.oldest_epoch()..=epoch_of(now)).contains(&epoch_of(slot));
        self.current_slot().is_some_and(is_read) && !chain.is_reshuffled(slot)
    }

    /// Gives a beacon node a moment to tell a slot's stakes, if it can.
    pub(crate) async fn wait_for_stakes(&self, slot: Slot) -> Result<(), Busy> {
        let lacks_them = move |node: &Handle| {
            node.beacon_chain().is_some() && node.may_learn_stakes(slot) && node.source(slot).is_none()
        };
        if !lacks_them(self) {
            return Ok(());
        }
        let until = Instant::now() + PATIENCE;
        self.in_task(async move |node| {
            while lacks_them(&node) && Instant::now() < until {
                sleep(LOOK_EVERY).await;
            }
        })
        .await
    }

    /// The slot's votes in these committees, whatever their standing.
    pub(super) async fn votes_of(
        &self,
        source: &Source,
        committees: Vec<CommitteeIndex>,
    ) -> Result<Option<Held>, Busy> {
        let slot = source.slot;
        let held = self.held_of(slot, committees.clone()).await?;
        let held = held.or_else(|| Some(self.restored(slot)?.only(&committees)));
        let is_missed =
            held.as_ref().is_none_or(|it| it.standing == Standing::Missed && it.aggregates.is_empty());
        // An earlier life may have announced a quorum, and ended before the slot did.
        let cut_short = || {
            let (earlier, now) = (self.0.history.lock().earlier(slot)?, self.current_slot()?);
            let fits =
                self.beacon_chain().is_none_or(|chain| chain.lists_no_others(slot, earlier.committees, now));
            fits.then(|| Held::new(earlier.aggregates, Standing::Missed).only(&committees))
        };
        let held = is_missed.then(cut_short).flatten().or(held);
        // A reorg may have come while the core was asked.
        Ok(held.filter(|_| self.is_current(source)))
    }

    pub(super) fn is_current(&self, source: &Source) -> bool {
        self.source(source.slot).is_some_and(|now| now.basis == source.basis)
    }

    /// Runs `work` on the node's runtime. It goes on if the caller stops polling.
    pub(crate) async fn in_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        work: impl FnOnce(Handle) -> F,
    ) -> Result<F::Output, Busy> {
        self.0.weighing.runtime.as_ref().ok_or(Busy)?.spawn(work(self.clone())).await.map_err(|_| Busy)
    }

    /// The same, on a blocking thread.
    pub(super) async fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Handle) -> T + Send + 'static,
    ) -> Result<T, Busy> {
        let (node, runtime) = (self.clone(), self.0.weighing.runtime.as_ref().ok_or(Busy)?);
        runtime.spawn_blocking(move || work(&node)).await.map_err(|_| Busy)
    }
}
