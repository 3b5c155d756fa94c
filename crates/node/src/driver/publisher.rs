//! Turns what the core tells into history, notices, metrics and each slot's summary.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bls::Signature;
use protocol::{Aggregate, CommitteeIndex, Event, Evidence, Message, Origin, SlotView, Time, Value};
use tokio::sync::mpsc;
use types::{Seats, Slot, ValidatorIndex};

use crate::report::SlotSummary;
use crate::{Best, Equivocation, Handle, Split};

#[derive(Default)]
struct Running {
    last_growth: Option<Time>,
    /// What the embedded signer submitted.
    own: BTreeMap<CommitteeIndex, Seats>,
}

pub(super) struct Publisher {
    handle: Handle,
    summaries: mpsc::Sender<SlotSummary>,
    started: Time,
    running: BTreeMap<Slot, Running>,
    /// The signer's votes that came when their slot was not running, since the last summary.
    own_too_late: usize,
    /// Our validators that were found in two signers, since the last summary.
    shared_keys: BTreeSet<ValidatorIndex>,
}

impl Publisher {
    pub(super) fn new(handle: Handle, summaries: mpsc::Sender<SlotSummary>) -> Self {
        Self {
            started: handle.now(),
            handle,
            summaries,
            running: BTreeMap::new(),
            own_too_late: 0,
            shared_keys: BTreeSet::new(),
        }
    }

    /// `views` are all that are held now, this slot's among them.
    pub(super) fn slot_prepared(&mut self, slot: Slot, views: Vec<Arc<SlotView>>) {
        self.running.retain(|running, _| views.iter().any(|view| view.slot == *running));
        self.running.entry(slot).or_default();
        self.handle.0.views.send_replace(views);
    }

    pub(super) fn submitted(&mut self, message: &Message, origin: &Origin<Signature>) {
        self.handle.metrics().own_votes.inc_by(message.seats.len() as u64);
        if let Origin::Signer { .. } = origin {
            match self.running.get_mut(&message.slot()) {
                Some(running) => running.own.entry(message.committee).or_default().add(&message.seats),
                None => self.own_too_late += message.seats.len(),
            }
        }
    }

    pub(super) fn grew(&mut self, now: Time, slot: Slot, committee: CommitteeIndex) {
        if let Some(running) = self.running.get_mut(&slot) {
            running.last_growth = Some(now);
        }
        self.handle.0.grew(now, slot, committee);
    }

    pub(super) fn split(&self, committee: CommitteeIndex, value: Arc<Value>, seats: Seats) {
        let view = self.handle.view(value.data.slot);
        let Some(members) = view.as_ref().and_then(|view| view.committee(committee)) else { return };
        let validators = seats.iter().map(|seat| members.validator(seat)).collect();
        let _ = self.handle.0.splits.send(Split { committee, value, validators, seats });
    }

    pub(super) fn shared_keys(&mut self, validators: Vec<ValidatorIndex>) {
        self.shared_keys.extend(&validators);
        let _ = self.handle.0.shared_keys.send(validators);
    }

    pub(super) fn evidence(&self, evidence: &Evidence) {
        self.handle.metrics().equivocations.inc();
        let view = self.handle.view(evidence.first.slot());
        if let Some(equivocation) = view.and_then(|view| Equivocation::new(&view, evidence)) {
            self.handle.0.keep_evidence(equivocation);
        }
    }

    pub(super) fn event(&self, event: &Event) {
        let metrics = self.handle.metrics();
        match *event {
            Event::Accepted { .. } => metrics.accepted.inc(),
            Event::Forwarded { .. } => metrics.forwards.inc(),
            Event::Asked { .. } => metrics.asks.inc(),
            Event::Answered { .. } => metrics.answers.inc(),
            Event::Banned { .. } => metrics.bans.inc(),
            Event::Refused { reason, .. } => metrics.refused(reason).inc(),
            _ => 0,
        };
    }

    pub(super) fn slot_over(&mut self, view: &SlotView, aggregates: Vec<Aggregate<Signature>>) {
        let Running { last_growth, mut own } = self.running.remove(&view.slot).unwrap_or_default();
        let mut voted: BTreeMap<CommitteeIndex, Seats> = BTreeMap::new();
        for aggregate in &aggregates {
            voted.entry(aggregate.committee).or_default().add(&aggregate.seats);
            own.entry(aggregate.committee).or_default().remove(&aggregate.seats);
        }
        let aggregates = Best::all(view, aggregates);
        self.handle.0.history.lock().record(view.slot, aggregates);

        let own_votes_left_out =
            own.values().map(Seats::len).sum::<usize>() + std::mem::take(&mut self.own_too_late);
        self.handle.metrics().own_votes_left_out.inc_by(own_votes_left_out as u64);
        let nodes: usize = view.topology().rows().iter().map(Vec::len).sum();
        // If the log is stuck, its lines are what is lost.
        let _ = self.summaries.try_send(SlotSummary {
            slot: view.slot,
            votes: voted.values().map(Seats::len).sum(),
            voters: view.committees.iter().map(|committee| committee.size()).sum(),
            last_growth: last_growth.map(|at| at.since(view.start)),
            own_votes_left_out,
            shared_keys: std::mem::take(&mut self.shared_keys),
            possible_peers: nodes.saturating_sub(usize::from(self.handle.node_id().is_some())),
            whole: self.started <= view.start,
        });
    }
}
