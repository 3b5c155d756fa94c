//! Noticing equivocation: two values, two batchers or two memberships for one validator and duty.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::Seats;

use super::quotas::{EVIDENCE_PER_SENDER, EVIDENCE_PER_SLOT};
use crate::{CommitteeIndex, Evidence, Form, Message, Source};

/// One slot's counted originals, and the checks spent on what contradicts them.
#[derive(Debug, Default)]
pub(super) struct Witness {
    originals: FxHashMap<CommitteeIndex, (Seats, Vec<Arc<Message>>)>,
    checks: Vec<Source>,
}

impl Witness {
    pub(super) fn note(&mut self, original: &Arc<Message>) {
        let (seats, originals) = self.originals.entry(original.committee).or_default();
        seats.add(&original.seats);
        originals.push(original.clone());
    }

    /// Whether a message that cannot be counted is still worth a check, within the quota, as evidence.
    pub(super) fn wants(&self, from: Source, message: &Message, seen: &Seats) -> bool {
        let spent_on_sender = self.checks.iter().filter(|sender| **sender == from).count();
        let is_api = from == Source::Api;
        if spent_on_sender >= if is_api { EVIDENCE_PER_SLOT } else { EVIDENCE_PER_SENDER }
            || (!is_api && self.checks.len() >= EVIDENCE_PER_SLOT)
        {
            return false;
        }
        // A harvester's subsets all look like second memberships, and must cost nothing.
        let is_rebundled = |first: &Arc<Message>| {
            first.value == message.value
                && message.seats.is_subset(seen)
                && matches!((&first.form, &message.form), (Form::Batch(a), Form::Batch(b)) if a.batcher == b.batcher)
        };
        self.contradicted(message).is_some_and(|first| is_api || !is_rebundled(first))
    }

    pub(super) fn spend(&mut self, on: Source) {
        self.checks.push(on);
    }

    /// The evidence, if this verified message contradicts a counted one.
    pub(super) fn evidence(&self, message: &Arc<Message>) -> Option<Evidence> {
        Some(Evidence { first: self.contradicted(message)?.clone(), second: message.clone() })
    }

    fn contradicted(&self, message: &Message) -> Option<&Arc<Message>> {
        let (seats, originals) = self.originals.get(&message.committee)?;
        if message.form == Form::Merge || message.seats.is_disjoint(seats) {
            return None;
        }
        originals.iter().filter(|first| !first.seats.is_disjoint(&message.seats)).find(|first| {
            first.value != message.value
                || matches!((&first.form, &message.form), (Form::Batch(a), Form::Batch(b))
                    if a.batcher != b.batcher || first.seats != message.seats)
        })
    }
}
