//! The values that the chain has told us of in one slot, and what waits for another.

use std::sync::Arc;
use std::time::Duration;

use types::Slot;

use super::queue::room_for;
use crate::column::egress::Io;
use crate::column::policy::NEVER;
use crate::wire::Item;
use crate::{
    FairQueue, Message, Origin, Output, Peer, Refusal, Source, Ticket, Time, Value, ValueName, Verdict,
};

/// How long a submission waits for the chain to tell us of its value.
const VALUE_PATIENCE: Duration = Duration::from_millis(750);

/// What waits for the chain to tell us of its value.
pub(crate) enum Parked<P> {
    Item(Peer, Item),
    Submission(Time, Ticket, Arc<Message>, Origin<P>),
}

pub(crate) struct Values<P> {
    known: Vec<Arc<Value>>,
    parked: FairQueue<Parked<P>>,
    /// When the first submission will have waited too long.
    due: Option<Time>,
}

impl<P> Values<P> {
    pub(crate) fn new() -> Self {
        Values { known: Vec::new(), parked: FairQueue::default(), due: None }
    }

    pub(crate) fn named(&self, name: &ValueName) -> Option<&Arc<Value>> {
        self.known.iter().find(|value| value.name() == *name)
    }

    pub(crate) fn knows(&self, value: &Arc<Value>) -> bool {
        self.known.contains(value)
    }

    /// Whether votes have come, and the chain has given us no value at all.
    pub(crate) fn are_lacking(&self) -> bool {
        self.known.is_empty() && !self.parked.is_empty()
    }

    pub(crate) fn due(&self) -> Time {
        self.due.unwrap_or(NEVER)
    }

    /// Returns all that has waited, if the value is news.
    pub(crate) fn learn(&mut self, value: Arc<Value>) -> Option<FairQueue<Parked<P>>> {
        self.named(&value.name()).is_none().then(|| {
            self.known.push(value);
            std::mem::take(&mut self.parked)
        })
    }

    pub(crate) fn park(&mut self, from: Source, entry: Parked<P>) -> Result<(), Refusal> {
        if let Parked::Submission(arrived, ..) = entry {
            self.due.get_or_insert(arrived + VALUE_PATIENCE);
        }
        let room = room_for(from, self.parked.len()) / if matches!(from, Source::Peer(_)) { 8 } else { 1 };
        self.parked.push(from, entry, room).map_err(|_| Refusal::UnknownValue)
    }

    /// Refuses the submissions that have waited too long for their value by this time. A client is waiting for each.
    pub(crate) fn give_up(&mut self, now: Time, slot: Slot, io: &mut Io<P>) {
        self.due = None;
        for from in [Source::Signer, Source::Api] {
            for entry in self.parked.remove(from) {
                let Parked::Submission(at, ticket, ..) = entry else { continue };
                if at + VALUE_PATIENCE <= now {
                    io.refuse(from, Some(slot), Refusal::UnknownValue);
                    io.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::UnknownValue)));
                } else {
                    self.due = Some(self.due().min(at + VALUE_PATIENCE));
                    drop(self.parked.push(from, entry, usize::MAX));
                }
            }
        }
    }
}
