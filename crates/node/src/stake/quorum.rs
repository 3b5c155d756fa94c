//! Finds each slot's quorum, and waits for the next.
//!
//! Every vote that a node holds is verified, so a quorum is true even where the node is catching up or cut off.

use std::sync::atomic::Ordering;
use std::time::Duration;

use protocol::CommitteeIndex;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::time::{sleep, timeout};
use types::Slot;

use super::state::Tallies;
use super::tally::{Quorum, Tally};
use crate::handle::{Busy, Handle};

/// The least time between two looks of one reader, so that a burst of growth is one question to the network thread.
const REST: Duration = Duration::from_millis(4);
/// The most, since nothing tells when stakes or an earlier life's slots have been read.
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Handle {
    /// The slot's quorum, if this node holds one now. None does not say that there is none elsewhere.
    pub async fn quorum(&self, slot: Slot) -> Result<Option<Quorum>, Busy> {
        self.in_task(async move |node| node.count(slot).await).await?
    }

    /// Waits for a quorum in `from` or a later slot, and gives the earliest that the node keeps. To be told of each once,
    /// go on from the slot after it. Fails only once the node has stopped.
    pub async fn next_quorum(&self, from: Slot) -> Result<Quorum, Busy> {
        while !self.has_stopped() {
            if let Some(quorum) = self.in_task(async move |node| node.look_or_wait(from).await).await? {
                return Ok(quorum);
            }
        }
        Err(Busy)
    }

    /// If it finds none, it returns once another look is worth it.
    async fn look_or_wait(&self, from: Slot) -> Option<Quorum> {
        let (mut growth, now) = (self.growth(), self.current_slot().unwrap_or_default());
        let oldest = now.saturating_sub(self.0.history.lock().room() as u64);
        let is_restoring = self.0.is_restoring.load(Ordering::Relaxed);
        // Clocks differ, so the next slot can have votes before it begins here.
        for slot in Slot::range(from.max(oldest)..now + 2) {
            match self.count(slot).await {
                // It must not be passed over while it may still be on the disk.
                Ok(None) if slot < now && is_restoring => break,
                Ok(None) => {}
                Ok(quorum) => return quorum,
                Err(Busy) => break,
            }
        }
        sleep(REST).await;
        _ = timeout(LOOK_EVERY, async { while growth.recv().await.is_ok_and(|(slot, _)| slot < from) {} })
            .await;
        None
    }

    async fn count(&self, slot: Slot) -> Result<Option<Quorum>, Busy> {
        let mut tallies = self.0.weighing.tallies.lock().await;
        let Some(source) = self.source(slot) else { return Ok(None) };
        self.note_growth(&mut tallies);
        let mut tally = tallies
            .slots
            .remove(&slot)
            .filter(|it| it.basis == source.basis)
            .unwrap_or(Tally::new(source.basis));
        let all = 0..self.chain().spec().committees_per_slot as CommitteeIndex;
        let grown = Vec::from_iter(all.filter(|it| tally.quorum.is_none() && !tally.weighed.contains(it)));
        if !grown.is_empty() {
            let Some(held) = self.votes_of(&source, grown.clone()).await? else { return Ok(None) };
            tally.weighed.extend(grown);
            if !held.aggregates.is_empty() {
                let weigh = move |node: &Handle| {
                    tally.update(&source.electorate(node), held.all());
                    tally
                };
                tally = self.on_thread(weigh).await?;
            }
        }
        let kept = self.0.history.lock().room() as u64 + 1;
        tallies.slots.retain(|other, _| other.0.abs_diff(slot.0) <= kept);
        Ok(tallies.slots.entry(slot).or_insert(tally).quorum.clone())
    }

    fn note_growth(&self, Tallies { growth, slots }: &mut Tallies) {
        let growth = growth.get_or_insert_with(|| self.growth());
        loop {
            match growth.try_recv() {
                Ok((slot, committee)) => _ = slots.get_mut(&slot).map(|it| it.weighed.remove(&committee)),
                Err(TryRecvError::Lagged(_)) => slots.values_mut().for_each(|it| it.weighed.clear()),
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
    }
}
