//! Gives a reader the quorums in order of slot. It passes over a slot only if the node has found that it holds none there.

use std::time::Duration;

use certificate::Threshold;
use tokio::time::{sleep, timeout};
use types::Slot;

use super::quorum::Finding;
use super::tally::Quorum;
use crate::handle::{Busy, Handle};

/// The least time between two looks of one reader, so that a burst of growth is one question to the network thread.
const REST: Duration = Duration::from_millis(4);
/// The most, since nothing tells when stakes or an earlier life's slots have been read.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// In each slot.
const LOOKS_WITH_NO_READER: u32 = 4;

/// The node cannot say whether some slots up to this one had a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Gap(pub(crate) Slot);

/// Why [`Handle::next_quorum`] gives none.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoQuorum {
    /// The node has stopped.
    #[error(transparent)]
    Stopped(#[from] Busy),
    /// It cannot say whether some slots had one.
    #[error(
        "this node cannot say which slots up to {last} had a quorum; ask another, or go on after that slot"
    )]
    Gap {
        /// The last of them.
        last: Slot,
    },
}

/// Why a look has given no quorum.
#[derive(Debug)]
pub(super) enum Halt {
    /// This is the first slot that may yet have one.
    Undecided(Slot),
    Gap(Gap),
}

impl Handle {
    /// Waits for a quorum in `from` or a later slot, and gives the earliest that the node keeps. To be told of each once, go on
    /// from the slot after it. It fails at a slot that can be weighed no more, or that was dropped while it was being waited for.
    pub async fn next_quorum(&self, from: Slot) -> Result<Quorum, NoQuorum> {
        self.quorum_in_turn(from, Threshold::TWO_THIRDS).await?.map_err(|Gap(last)| NoQuorum::Gap { last })
    }

    /// The same at any threshold.
    pub(crate) async fn quorum_in_turn(
        &self,
        from: Slot,
        threshold: Threshold,
    ) -> Result<Result<Quorum, Gap>, Busy> {
        let mut awaited = None;
        while !self.has_stopped() {
            let look = async move |node: Handle| {
                node.follow_from(node.current_slot().unwrap_or_default());
                node.look_or_wait(from, threshold).await
            };
            let found = self.in_task(look).await?;
            // After the look, which passes over the slots that are no longer kept.
            if let Some(gap) = awaited.and_then(|slot| self.gap_from(slot)) {
                return Ok(Err(gap));
            }
            match found {
                Ok(quorum) => return Ok(Ok(quorum)),
                Err(Halt::Gap(gap)) => return Ok(Err(gap)),
                Err(Halt::Undecided(slot)) => awaited = Some(slot),
            }
        }
        Err(Busy)
    }

    /// The slots from this one on that are no longer kept, if there are any.
    pub(crate) fn gap_from(&self, slot: Slot) -> Option<Gap> {
        self.oldest_kept().checked_sub(1).filter(|last| slot <= *last).map(Gap)
    }

    fn oldest_kept(&self) -> Slot {
        let now = self.current_slot().unwrap_or_default();
        now.saturating_sub(self.0.history.lock().room() as u64)
    }

    /// Goes on weighing slots, if the last life was doing so.
    pub(crate) fn resume_following(&self) {
        let last = self.0.weighing.found.lock().weighed.last().copied();
        if let Some(last) = last.filter(|last| *last >= self.oldest_kept()) {
            self.follow_from(last.min(self.current_slot().unwrap_or_default()));
        }
    }

    /// A beacon node soon forgets an epoch's stakes. So slots are weighed for as long as a reader that is away may ask for them.
    fn follow_from(&self, mut first: Slot) {
        let now = |node: &Handle| node.current_slot().unwrap_or_default();
        let until = now(self) + self.0.history.lock().room() as u64;
        if self.beacon_chain().is_none() || self.0.weighing.follows_until.lock().replace(until).is_some() {
            return;
        }
        let node = self.clone();
        self.spawn("quorums", async move {
            let is_over =
                || node.0.weighing.follows_until.lock().take_if(|until| *until < now(&node)).is_some();
            while !node.has_stopped() && !is_over() {
                sleep(node.chain().spec().slot_duration() / LOOKS_WITH_NO_READER).await;
                node.withdraw_orphans().await;
                let mut unsettled = now(&node).saturating_sub(2);
                for slot in Slot::range(first.max(node.oldest_kept())..now(&node) + 1) {
                    if matches!(
                        node.look_at(slot, Threshold::TWO_THIRDS).await,
                        Ok(Finding::Undecided) | Err(Busy)
                    ) {
                        unsettled = unsettled.min(slot);
                    }
                }
                first = first.max(unsettled);
            }
        });
    }

    /// If it finds neither a quorum nor a gap, it returns once another look is worth it.
    pub(super) async fn look_or_wait(&self, from: Slot, threshold: Threshold) -> Result<Quorum, Halt> {
        let (mut growth, now) = (self.growth(), self.current_slot().unwrap_or_default());
        // Clocks differ, so the next slot can have votes before it begins here.
        let mut slots = Slot::range(from.max(self.oldest_kept())..now + 2);
        let (mut undecided, mut gap) = (from.max(now), None);
        for slot in slots.by_ref() {
            match self.look_at(slot, threshold).await {
                Ok(Finding::Quorum(quorum)) => return gap.map_or(Ok(quorum), Err),
                Ok(Finding::Nothing) => {}
                Ok(Finding::Unweighed) => gap = Some(Halt::Gap(Gap(slot))),
                Ok(Finding::Undecided) | Err(Busy) => {
                    undecided = slot;
                    break;
                }
            }
        }
        gap.map_or(Ok(()), Err)?;
        // The later slots' stakes are read meanwhile, and may be gone by the end of the wait.
        for slot in slots.filter(|slot| self.source(*slot).is_some() && *slot < now) {
            _ = self.look_at(slot, threshold).await;
        }
        sleep(REST).await;
        _ = timeout(LOOK_EVERY, async { while growth.recv().await.is_ok_and(|(slot, _)| slot < from) {} })
            .await;
        Err(Halt::Undecided(undecided))
    }
}
