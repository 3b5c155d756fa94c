//! Which slots are running and which values the chain knows, and the messages that wait for either.
//!
//! Clocks differ and heads arrive unevenly, so a vote may come a moment before this node can place it.
//! Gossipsub delivers a message only once, so such a vote is parked rather than dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::{CommitteeIndex, Form, Message, Point, Refusal, SlotView, Source, Time, Value, ValueName};
use rustc_hash::FxHashMap;
use types::{AttestationData, Slot};

use super::codec::Gossiped;
use super::duty::Duty;
use super::outbox::{Arrival, Via, line_of};

/// How long a submission waits for its slot or value: the clock difference that Ethereum allows.
const SUBMISSION_WAIT: Duration = Duration::from_millis(500);

/// Messages that one sender may have parked. An honest peer passes on only values that the chain knows, so
/// invented ones fill no line but their sender's.
const PARKED_PER_SENDER: usize = 2048;

/// A slot that has not ended.
#[derive(Debug)]
pub(super) struct OpenSlot<P> {
    pub(super) view: Arc<SlotView>,
    pub(super) duties: Vec<Duty<P>>,
    values: Vec<Arc<Value>>,
    started: bool,
}

impl<P> OpenSlot<P> {
    pub(super) fn value_named(&self, name: &ValueName) -> Option<&Arc<Value>> {
        self.values.iter().find(|value| value.name() == *name)
    }
}

/// A message as it came in.
#[derive(Debug)]
pub(super) enum Body<P> {
    Gossiped(Box<Gossiped>),
    Submitted(Arc<Message>, Option<P>),
}

/// A message that is not yet placed in a running slot.
#[derive(Debug)]
pub(super) struct Incoming<P> {
    pub(super) from: Source,
    pub(super) via: Via,
    pub(super) body: Body<P>,
    pub(super) since: Time,
}

impl<P> Incoming<P> {
    pub(super) fn data(&self) -> &AttestationData {
        match &self.body {
            Body::Gossiped(gossiped) => gossiped.data(),
            Body::Submitted(message, _) => &message.value.data,
        }
    }

    /// Holds it against its slot's committees.
    pub(super) fn seat(self, view: &SlotView, value: &Arc<Value>) -> Result<Arrival<P>, Refusal> {
        let (message, trusted, aggregator) = match self.body {
            Body::Gossiped(gossiped) => {
                let (message, aggregator) = gossiped.seat(view, value.clone())?;
                (message.into(), None, aggregator.map(Arc::new))
            }
            // Several votes enter the network together only as a batch (promise 1).
            Body::Submitted(message, _) if message.form == Form::Merge => return Err(Refusal::OutOfTurn),
            Body::Submitted(message, trusted) => {
                message
                    .form
                    .screen(&message.seats, view.committee(message.committee).ok_or(Refusal::Malformed)?)?;
                (message, trusted, None)
            }
        };
        Ok(Arrival { from: self.from, via: self.via, message, trusted, aggregator })
    }

    /// A peer's message waits until its slot ends; a submitter is waiting for its reply.
    fn deadline(&self) -> Option<Time> {
        matches!(self.via, Via::Ticket(_)).then(|| self.since + SUBMISSION_WAIT)
    }
}

#[derive(Debug)]
pub(super) struct Calendar<P> {
    slots: BTreeMap<Slot, OpenSlot<P>>,
    /// Slots before this one are over, even if the clock is stepped back.
    first_open: Slot,
    parked: Vec<Incoming<P>>,
    parked_by: FxHashMap<Source, usize>,
    /// When the parked messages next deserve another look.
    review: Option<Time>,
}

impl<P: Point> Calendar<P> {
    pub(super) fn new() -> Self {
        let (slots, parked_by) = Default::default();
        Calendar { slots, first_open: Slot(0), parked: Vec::new(), parked_by, review: None }
    }

    pub(super) fn add_slot(&mut self, view: Arc<SlotView>) {
        if self.slots.is_empty() {
            self.first_open = self.first_open.max(view.slot);
        }
        if view.slot >= self.first_open {
            let duties = view.committees.iter().map(|committee| Duty::new(committee.size())).collect();
            self.slots.entry(view.slot).or_insert(OpenSlot {
                view,
                duties,
                values: Vec::new(),
                started: false,
            });
        }
    }

    pub(super) fn add_value(&mut self, value: Arc<Value>) {
        let Some(slot) = self.slots.get_mut(&value.data.slot) else { return };
        if !slot.values.contains(&value) {
            slot.values.push(value);
            self.review = Some(Time(0));
        }
    }

    /// Starts the slots whose time has come, and takes out one that has ended.
    pub(super) fn advance(&mut self, now: Time) -> Option<OpenSlot<P>> {
        for slot in self.slots.values_mut().filter(|slot| !slot.started && slot.view.start <= now) {
            slot.started = true;
            self.review = Some(Time(0));
        }
        let ended = self.slots.first_entry().filter(|slot| slot.get().view.end() <= now)?.remove();
        self.first_open = ended.view.slot + 1;
        self.review = Some(Time(0));
        Some(ended)
    }

    pub(super) fn next_wakeup(&self) -> Option<Time> {
        let edge = |slot: &OpenSlot<P>| if slot.started { slot.view.end() } else { slot.view.start };
        self.slots.values().map(edge).chain(self.review).min()
    }

    /// The running slot, and those that are prepared.
    pub(super) fn open(&self) -> impl Iterator<Item = &OpenSlot<P>> {
        self.slots.values()
    }

    pub(super) fn running(&self) -> Option<&OpenSlot<P>> {
        self.slots.values().next().filter(|slot| slot.started)
    }

    pub(super) fn slot(&self, slot: Slot) -> Option<&OpenSlot<P>> {
        self.slots.get(&slot)
    }

    pub(super) fn duties_mut(&mut self) -> impl Iterator<Item = &mut Duty<P>> {
        self.slots.values_mut().flat_map(|slot| &mut slot.duties)
    }

    pub(super) fn duty(
        &mut self,
        slot: Slot,
        committee: CommitteeIndex,
    ) -> Option<(&Arc<SlotView>, &mut Duty<P>)> {
        let slot = self.slots.get_mut(&slot)?;
        Some((&slot.view, slot.duties.get_mut(usize::from(committee))?))
    }

    /// The running slot and known value of a vote.
    pub(super) fn place(&self, data: &AttestationData) -> Result<(&Arc<SlotView>, &Arc<Value>), Refusal> {
        if data.slot < self.first_open {
            return Err(Refusal::SlotOver);
        }
        let slot = self.slots.get(&data.slot).filter(|slot| slot.started).ok_or(Refusal::TooEarly)?;
        let value = slot.values.iter().find(|value| value.data == *data).ok_or(Refusal::UnknownValue)?;
        Ok((&slot.view, value))
    }

    /// Parks a message that could not be placed, or hands it back if waiting is useless or its line is full.
    pub(super) fn park(&mut self, now: Time, incoming: Incoming<P>) -> Option<Incoming<P>> {
        let waiting = self.parked_by.entry(line_of(incoming.from)).or_default();
        let near = (self.first_open..=self.first_open + 1).contains(&incoming.data().slot);
        let full = *waiting >= PARKED_PER_SENDER && incoming.from != Source::Signer;
        if !near || full || incoming.deadline().is_some_and(|deadline| deadline <= now) {
            return Some(incoming);
        }
        *waiting += 1;
        self.review = self.review.into_iter().chain(incoming.deadline()).min();
        self.parked.push(incoming);
        None
    }

    /// All the parked messages, if anything has changed for any of them.
    pub(super) fn unpark(&mut self, now: Time) -> Vec<Incoming<P>> {
        if self.review.take_if(|review| *review <= now).is_none() {
            return Vec::new();
        }
        self.parked_by.clear();
        std::mem::take(&mut self.parked)
    }
}
