//! One node's records for one slot, sorted by kind while they wait to be judged.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::record::{
    Cost, Counter, Entry, Event, Message, Micros, NodeId, Process, Reading, Runs, Signature, Signing, Slot,
    Submission, ValueName, Verification,
};

#[derive(Default)]
pub(super) struct Pile {
    pub(super) trace: Vec<(Micros, Traced)>,
    pub(super) signings: Vec<(Micros, Box<Signing>)>,
    /// The signatures that its signer released for this slot's votes, whenever it did.
    pub(super) released: FxHashSet<Signature>,
    pub(super) submissions: Vec<(Micros, Box<Submission>)>,
    pub(super) readings: Vec<(Micros, Box<Reading>)>,
    pub(super) heard: Vec<Heard>,
    pub(super) received: Vec<Received>,
    pub(super) verified: Vec<(Micros, Box<[Verification]>)>,
    pub(super) counted: Vec<Counted>,
    pub(super) bans: Vec<(Micros, NodeId)>,
    pub(super) changes: Vec<(Micros, Process)>,
    pub(super) readied: Vec<Micros>,
    pub(super) damage: Vec<(Micros, String)>,
    /// Records of this time that concern a slot which is no longer open.
    pub(super) stale: Vec<(Micros, Entry)>,
    pub(super) cost: Cost,
    pub(super) counters: BTreeMap<String, u64>,
}

/// The records whose order matters.
pub(super) enum Traced {
    Duty { committee: u32, event: Event },
    Link { peer: NodeId, up: bool },
}

/// The slot that an entry is about, if it is about one.
pub(super) fn slot_of(entry: &Entry) -> Option<Slot> {
    match entry {
        Entry::Duty { slot, .. }
        | Entry::Heard { slot, .. }
        | Entry::Received { slot, .. }
        | Entry::Verified { slot, .. }
        | Entry::Counted { slot, .. } => Some(*slot),
        Entry::Submitted(submission) => Some(submission.slot),
        Entry::Read(reading) => Some(reading.slot),
        Entry::Cost(cost) => Some(cost.slot),
        _ => None,
    }
}

impl Pile {
    pub(super) fn add(&mut self, at: Micros, entry: Entry) {
        match entry {
            Entry::Duty { committee, event, .. } => self.trace.push((at, Traced::Duty { committee, event })),
            Entry::Link { peer, up } => self.trace.push((at, Traced::Link { peer, up })),
            Entry::Refused { reason, .. } => self.count(format!("refused/{reason}"), 1),
            Entry::Banned { peer, .. } => self.bans.push((at, peer)),
            Entry::Lost { count } => self.damage.push((at, format!("the recorder dropped {count} records"))),
            Entry::Process(change) => self.changes.push((at, change)),
            Entry::Signer(signing) => self.signings.push((at, signing)),
            Entry::Synced => {}
            Entry::Ready => self.readied.push(at),
            Entry::Submitted(submission) => self.submissions.push((at, submission)),
            Entry::Read(reading) => self.readings.push((at, reading)),
            Entry::ReadAgain => self.count("readings/second".into(), 1),
            Entry::Heard { listener, committee, message, answer, .. } => {
                self.heard.push(Heard { at, listener, committee, message: *message, answer });
            }
            Entry::Received { from, committee, value, members, .. } => {
                self.received.push(Received { at, from, committee, value, members });
            }
            Entry::Verified { claims, .. } => self.verified.push((at, claims)),
            Entry::Counted { counter, claimed, measured, .. } => {
                self.counted.push(Counted { at, counter, claimed, measured });
            }
            Entry::Cost(cost) => self.add_cost(&cost),
            Entry::Attacked { kind, what, count } => self.count(format!("attacks/{kind}/{what}"), count),
        }
    }

    fn count(&mut self, name: String, more: u64) {
        *self.counters.entry(name).or_default() += more;
    }

    fn add_cost(&mut self, more: &Cost) {
        let sum = |ours: Option<u64>, theirs: Option<u64>| {
            theirs.map(|more| more.saturating_add(ours.unwrap_or(0))).or(ours)
        };
        let cost = &mut self.cost;
        cost.bytes_sent = sum(cost.bytes_sent, more.bytes_sent);
        cost.frames_sent = sum(cost.frames_sent, more.frames_sent);
        cost.cpu_us = sum(cost.cpu_us, more.cpu_us);
        cost.shaper_cpu_us = sum(cost.shaper_cpu_us, more.shaper_cpu_us);
        cost.signatures_checked = sum(cost.signatures_checked, more.signatures_checked);
        cost.rss_bytes = cost.rss_bytes.max(more.rss_bytes);
        cost.own_memory_bytes = cost.own_memory_bytes.max(more.own_memory_bytes);
    }
}

/// A message that the node put on the wire.
pub(super) struct Heard {
    pub(super) at: Micros,
    pub(super) listener: NodeId,
    pub(super) committee: u32,
    pub(super) message: Message,
    pub(super) answer: bool,
}

/// Votes that came to the node on the wire.
pub(super) struct Received {
    pub(super) at: Micros,
    pub(super) from: NodeId,
    pub(super) committee: u32,
    pub(super) value: ValueName,
    pub(super) members: Runs,
}

/// One of the node's running totals, and the same as measured.
pub(super) struct Counted {
    pub(super) at: Micros,
    pub(super) counter: Counter,
    pub(super) claimed: u64,
    pub(super) measured: u64,
}
