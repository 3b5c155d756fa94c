//! Follows the aggregates for one event stream, at its client's pace.
//!
//! However long the client stays away, it is told each duty that has grown since, as long as the node keeps the slot.
//! If it comes back later than that, the stream ends, so that no gap passes unnoticed. A builder keeps the last
//! event, so a duty that it was told is witnessed is told again if the slot ends unwitnessed. What has grown in
//! a slot whose epoch the chain has taken back is told if the slot becomes current again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::response::sse::Event;
use futures::stream::{self, BoxStream, StreamExt};
use protocol::CommitteeIndex;
use tokio::sync::broadcast::Receiver;
use tokio::time::{sleep, timeout};
use types::Slot;

use super::state::Api;
use crate::history::{Held, Standing};
use crate::replaced::SlotState;
use crate::{Aggregates, Busy, Handle};

/// After each look at the aggregates a stream rests this long, so that a burst of growth is one event a duty.
pub(super) const REST: Duration = Duration::from_millis(10);
/// How soon a stream notices that a slot has ended.
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) struct Topic {
    pub(super) describe: fn(&Api, Slot, &[CommitteeIndex], &Aggregates) -> Vec<Event>,
    /// Builders keep the last event, so they get none that could replace a full aggregate by a part.
    pub(super) is_for_builders: bool,
}

/// Describes the current slot's duties as they stand, and from then on each that grows.
pub(super) fn growth(api: Api, topic: Topic) -> BoxStream<'static, Event> {
    let follower = Follower::new(api.node.clone(), topic.is_for_builders);
    let turns = stream::unfold((api, follower), move |(api, mut follower)| async move {
        let News { slot, committees, aggregates } = follower.next().await?;
        Some((stream::iter((topic.describe)(&api, slot, &committees, &aggregates)), (api, follower)))
    });
    turns.flatten().boxed()
}

/// One slot at a time, so that a long lag takes no more memory than a short one.
struct News {
    slot: Slot,
    committees: Vec<CommitteeIndex>,
    aggregates: Aggregates,
}

struct Follower {
    node: Handle,
    is_for_builders: bool,
    receiver: Receiver<(Slot, CommitteeIndex)>,
    /// So many slots had ended when nothing was waiting in the receiver. A lag loses no growth of those.
    ended: u64,
    /// Duties that have grown since they were last described.
    grown: BTreeMap<Slot, BTreeSet<CommitteeIndex>>,
    /// Those of dropped and replaced slots.
    set_aside: BTreeMap<Slot, BTreeSet<CommitteeIndex>>,
    /// Duties that a builder was told are witnessed before their slot had ended.
    claimed: BTreeMap<Slot, BTreeSet<CommitteeIndex>>,
    /// Those whose slot has ended otherwise. They are told again even if it is not served.
    taken_back: BTreeMap<Slot, Vec<CommitteeIndex>>,
}

impl Follower {
    fn new(node: Handle, is_for_builders: bool) -> Self {
        let (ended, slot) = (node.0.history.lock().recorded(), node.current_slot().unwrap_or_default());
        let (grown, set_aside, claimed, taken_back) = Default::default();
        let mut follower = Self {
            receiver: node.growth(),
            node,
            is_for_builders,
            ended,
            grown,
            set_aside,
            claimed,
            taken_back,
        };
        // Clocks differ, so the next slot can have votes before it begins here.
        [slot, slot + 1].into_iter().for_each(|slot| follower.note_every_duty(slot));
        follower
    }

    /// None if there has been growth in a slot that is no longer kept.
    async fn next(&mut self) -> Option<News> {
        loop {
            sleep(REST).await;
            self.wait_for_growth().await?;
            for slot in Vec::from_iter(self.grown.keys().copied()) {
                let committees = Vec::from_iter(self.grown[&slot].iter().copied());
                let replacements = self.node.replacements();
                if let SlotState::Dropped | SlotState::Replaced = self.node.slot_state(slot) {
                    self.set_aside.entry(slot).or_default().extend(committees);
                    self.grown.remove(&slot);
                    continue;
                }
                let held = match self.node.held_of(slot, committees.clone()).await {
                    Err(Busy) => break,
                    Ok(_) if self.node.replacements() != replacements => continue,
                    Ok(Some(Held { standing: Standing::CatchingUp, .. })) if self.is_for_builders => continue,
                    Ok(Some(Held { standing: Standing::Comparing, .. })) => continue,
                    Ok(None) if self.node.0.history.lock().has_dropped(slot) => return None,
                    Ok(held) => held,
                };
                self.grown.remove(&slot);
                if let Some(aggregates) = held.and_then(|held| self.mark(slot, held)) {
                    return Some(News { slot, committees, aggregates });
                }
            }
        }
    }

    /// None if there is nothing to tell.
    fn mark(&mut self, slot: Slot, held: Held) -> Option<Aggregates> {
        let is_running = held.standing == Standing::Running;
        let as_it_is = |held: Held| Aggregates {
            witnessed: self.node.is_witnessed(slot, &held),
            best: held.aggregates,
            overlapping: held.overlapping,
        };
        let taken_back = self.taken_back.remove(&slot).unwrap_or_default();
        let marked = match self.is_for_builders {
            true => self.node.served(slot, held.clone()).unwrap_or_else(|| as_it_is(held.only(&taken_back))),
            false => as_it_is(held),
        };
        if self.is_for_builders && is_running && marked.witnessed {
            self.claimed.entry(slot).or_default().extend(marked.iter().map(|best| best.committee));
        }
        Some(marked).filter(|it| !it.is_empty())
    }

    fn take_back_claims(&mut self) {
        self.claimed.retain(|slot, committees| {
            let ended = self.node.0.history.lock().get(*slot);
            let is_running = ended
                .as_ref()
                .map_or(self.node.view(*slot).is_some(), |it| it.standing == Standing::Comparing);
            if !is_running && !ended.is_some_and(|held| self.node.is_witnessed(*slot, &held)) {
                self.taken_back.entry(*slot).or_default().extend(&*committees);
                self.grown.entry(*slot).or_default().append(committees);
            }
            is_running
        });
    }

    /// None if a slot is no longer kept whose epoch has never come again.
    fn take_up_current(&mut self) -> Option<()> {
        for (slot, mut committees) in std::mem::take(&mut self.set_aside) {
            let is_kept = !self.node.0.history.lock().has_dropped(slot);
            match self.node.slot_state(slot) {
                SlotState::Current | SlotState::Unknown => {
                    self.grown.entry(slot).or_default().append(&mut committees)
                }
                SlotState::Dropped | SlotState::Replaced if is_kept => {
                    _ = self.set_aside.insert(slot, committees)
                }
                SlotState::Dropped => return None,
                SlotState::Replaced => {}
            }
        }
        Some(())
    }

    async fn wait_for_growth(&mut self) -> Option<()> {
        loop {
            self.take_back_claims();
            self.take_up_current()?;
            let ended = self.node.0.history.lock().recorded();
            if self.receiver.is_empty() {
                self.ended = ended;
                if !self.grown.is_empty() {
                    return Some(());
                }
            }
            let patience =
                if self.claimed.is_empty() && self.set_aside.is_empty() { Duration::MAX } else { LOOK_EVERY };
            let Ok(growth) = timeout(patience, self.receiver.recv()).await else { continue };
            match growth {
                Ok((slot, committee)) => _ = self.grown.entry(slot).or_default().insert(committee),
                Err(_) => {
                    // In this order, a slot that ends meanwhile is in one of the two.
                    let running = self.node.0.views.borrow().clone();
                    let ended = self.node.0.history.lock().slots_since(self.ended)?;
                    let slots = running.iter().map(|view| view.slot).chain(ended);
                    slots.for_each(|slot| self.note_every_duty(slot));
                }
            }
        }
    }

    fn note_every_duty(&mut self, slot: Slot) {
        let committees = self.node.chain().spec().committees_per_slot as CommitteeIndex;
        self.grown.insert(slot, (0..committees).collect());
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Time, Value};
    use types::Bitlist;

    use super::*;
    use crate::{Best, KEPT_SLOTS};

    /// Each slot's 64 duties grow, and it ends, while the follower is not read.
    fn pass(node: &Handle, slots: std::ops::Range<u64>, standing: Standing) {
        for slot in slots.map(Slot) {
            let (value, bits) = (Value::new(Default::default()), Bitlist::from_positions(1, [0]));
            let best = |committee| {
                node.0.grew(Time(0), slot, committee);
                Best { committee, value: value.clone(), bits: bits.clone(), signature: [0; 96] }
            };
            let aggregates = (0..64).map(best).collect();
            node.0.history.lock().record(slot, Held::new(aggregates, standing));
        }
    }

    #[tokio::test]
    async fn a_stream_that_opens_just_before_a_slot_is_told_what_that_has_already() {
        let (_folder, node) = Handle::idle();
        let next = node.current_slot().unwrap_or_default() + 1;
        pass(&node, next.0..next.0 + 1, Standing::Final);
        let mut follower = Follower::new(node.clone(), true);
        let news = timeout(Duration::from_secs(30), follower.next()).await.unwrap().unwrap();
        assert_eq!((news.slot, news.aggregates.len()), (next, 64));
    }

    #[tokio::test]
    async fn a_duty_that_was_called_witnessed_is_told_again_if_its_slot_does_not_end_so() {
        let (_folder, node) = Handle::idle();
        pass(&node, 0..1, Standing::Witnessed);
        pass(&node, 1..2, Standing::Final);
        pass(&node, 2..3, Standing::Missed);
        let mut follower = Follower::new(node.clone(), true);
        follower.claimed.extend([0, 1, 2].map(|slot| (Slot(slot), [7].into())));
        for slot in [1, 2].map(Slot) {
            let news = timeout(Duration::from_secs(30), follower.next()).await.unwrap().unwrap();
            assert_eq!((news.slot, news.aggregates.len(), news.aggregates.witnessed), (slot, 1, false));
        }
        assert!(follower.claimed.is_empty());
    }

    #[tokio::test]
    async fn a_client_that_stays_away_is_told_every_kept_slot_or_else_its_stream_ends() {
        let (_folder, node) = Handle::idle();
        let mut follower = Follower::new(node.clone(), true);
        pass(&node, 0..20, Standing::Final);
        pass(&node, 20..21, Standing::Missed);
        pass(&node, 21..50, Standing::Witnessed);
        for slot in (0..50).filter(|slot| *slot != 20) {
            let news = timeout(Duration::from_secs(30), follower.next()).await.unwrap().unwrap();
            assert_eq!((news.slot, news.aggregates.len()), (Slot(slot), 64));
            assert_eq!(news.aggregates.witnessed, slot > 20);
        }
        pass(&node, 50..51 + KEPT_SLOTS as u64, Standing::Final);
        assert!(follower.next().await.is_none());
    }
}
