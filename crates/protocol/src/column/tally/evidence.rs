//! Noticing equivocation: two values, two batchers or two memberships for one validator and duty.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::Seats;

use crate::column::policy::{EVIDENCE_PER_SENDER, EVIDENCE_PER_SLOT};
use crate::{CommitteeIndex, Evidence, Form, Message, Source, ValueName};

/// One duty's counted originals, and the seats of those that are batches or for each value.
#[derive(Debug, Default)]
struct Originals {
    all: Vec<Arc<Message>>,
    batched: Seats,
    by_value: FxHashMap<ValueName, Seats>,
}

/// One slot's counted originals, and the checks spent on what contradicts them.
#[derive(Debug, Default)]
pub(crate) struct Witness {
    originals: FxHashMap<CommitteeIndex, Originals>,
    checks: Vec<Source>,
}

impl Witness {
    pub(crate) fn note(&mut self, original: &Arc<Message>) {
        let originals = self.originals.entry(original.committee).or_default();
        originals.by_value.entry(original.value.name()).or_default().add(&original.seats);
        if original.form != Form::Single {
            originals.batched.add(&original.seats);
        }
        originals.all.push(original.clone());
    }

    /// Whether a message that cannot be counted is still worth a check, within the quota, as evidence.
    pub(crate) fn wants(&self, from: Source, message: &Message, seen: &Seats) -> bool {
        let spent_on_sender = self.checks.iter().filter(|sender| **sender == from).count();
        let is_api = from == Source::Api;
        if spent_on_sender >= if is_api { EVIDENCE_PER_SLOT } else { EVIDENCE_PER_SENDER }
            || (!is_api && self.checks.len() >= EVIDENCE_PER_SLOT)
        {
            return false;
        }
        // A harvester's subsets all look like second batches, and must cost nothing.
        let is_rebundled =
            |first: &Arc<Message>| first.value == message.value && message.seats.is_subset(seen);
        self.contradicted(message).is_some_and(|first| is_api || !is_rebundled(first))
    }

    pub(crate) fn spend(&mut self, on: Source) {
        self.checks.push(on);
    }

    /// The evidence, if this verified message contradicts a counted one.
    pub(crate) fn evidence(&self, message: &Arc<Message>) -> Option<Evidence> {
        Some(Evidence { first: self.contradicted(message)?.clone(), second: message.clone() })
    }

    fn contradicted(&self, message: &Message) -> Option<&Arc<Message>> {
        let Originals { all, batched, by_value } =
            self.originals.get(&message.committee).filter(|_| message.form != Form::Merge)?;
        let meets = |seats: &Seats| !seats.is_disjoint(&message.seats);
        let has_other_value =
            by_value.iter().any(|(name, seats)| *name != message.value.name() && meets(seats));
        if !has_other_value && (message.form == Form::Single || !meets(batched)) {
            return None;
        }
        all.iter().filter(|first| meets(&first.seats)).find(|first| {
            first.value != message.value
                || matches!((&first.form, &message.form), (Form::Batch(a), Form::Batch(b))
                    if a.batcher != b.batcher || first.seats != message.seats)
        })
    }
}
