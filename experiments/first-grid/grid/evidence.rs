//! Noticing equivocation: two values, two batchers or two memberships for one validator and duty.

use std::sync::Arc;

use super::context::Context;
use super::limits::{EVIDENCE_PER_SENDER, EVIDENCE_PER_SLOT};
use super::round::Round;
use super::state::Waiting;
use crate::{Evidence, Form, Message, Output, Point, Source};

impl<P: Point> Round<P> {
    /// Whether a message that cannot be counted is still worth a check, within the quota, as evidence.
    pub(super) fn may_be_evidence(&self, waiting: &Waiting) -> bool {
        let spent_on_sender = self.evidence_checks.iter().filter(|sender| **sender == waiting.from).count();
        let is_api = waiting.from == Source::Api;
        if spent_on_sender >= if is_api { EVIDENCE_PER_SLOT } else { EVIDENCE_PER_SENDER }
            || (!is_api && self.evidence_checks.len() >= EVIDENCE_PER_SLOT)
        {
            return false;
        }
        // A harvester's subsets all look like second memberships, and must cost nothing.
        let message = &waiting.message;
        let is_rebundled = |first: &Arc<Message>| {
            first.value == message.value
                && message.seats.is_subset(self.duty(message.committee).count.seen())
                && matches!((&first.form, &message.form), (Form::Batch(a), Form::Batch(b)) if a.batcher == b.batcher)
        };
        self.contradicted(message).is_some_and(|first| is_api || !is_rebundled(first))
    }

    /// Hands out the evidence, if this verified message contradicts a counted one.
    pub(super) fn report_equivocation(&self, message: &Arc<Message>, cx: &mut Context<P>) {
        if let Some(first) = self.contradicted(message) {
            cx.emit(Output::Evidence(Evidence { first: first.clone(), second: message.clone() }));
        }
    }

    fn contradicted(&self, message: &Message) -> Option<&Arc<Message>> {
        let duty = self.duty(message.committee);
        if message.form == Form::Merge || message.seats.is_disjoint(duty.count.seen()) {
            return None;
        }
        duty.originals.iter().filter(|first| !first.seats.is_disjoint(&message.seats)).find(|first| {
            first.value != message.value
                || matches!((&first.form, &message.form), (Form::Batch(a), Form::Batch(b))
                    if a.batcher != b.batcher || first.seats != message.seats)
        })
    }
}
