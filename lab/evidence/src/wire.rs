//! What crosses a node's wire, read from the frames themselves and not from the node's account of them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use check::record::{self, Bytes, Entry, Runs, ValueName, Verification};
use protocol::SlotView;
use protocol::wire::{Frame, Item};
use scenario::Plan;
use types::Slot;

use crate::trace::{form, runs};

/// Reading a frame again costs a node as much as reading it, so what it sends is tapped in one slot in this many.
const SENT_ONE_SLOT_IN: u64 = 4;
const SLOTS_KEPT: usize = 2;

/// A tap on one node's frames. It leaves out those that would tell the checker nothing new.
#[derive(Debug, Default)]
pub struct Wiretap(BTreeMap<Slot, Recorded>);

#[derive(Debug, Default)]
struct Recorded {
    forwards: HashSet<Verification>,
    received: HashMap<(u32, ValueName), Runs>,
}

impl Wiretap {
    /// Whether what `node` sends at this time since genesis is tapped.
    pub fn wants_sent(plan: &Plan, node: u32, time: Duration) -> bool {
        let is_honest =
            plan.nodes.get(node as usize).is_some_and(|it| it.hostile_from.is_none_or(|from| time < from));
        is_honest && (u64::from(node) + slot_at(plan, time).0).is_multiple_of(SENT_ONE_SLOT_IN)
    }

    /// Whether what comes from `peer` at this time is tapped. Only by one-third slot can it make a vote owed, and
    /// only under a fault: otherwise the sender stays connected, and the vote is owed for having reached the sender.
    pub fn wants_received(plan: &Plan, peer: u32, time: Duration) -> bool {
        let start = plan.slot_start(slot_at(plan, time));
        time <= start + plan.slot_length() / 3
            && plan.faults.iter().any(|fault| fault.from < start + plan.slot_length() && start < fault.to)
            && plan.nodes.get(peer as usize).is_some_and(|it| it.hostile_from.is_none_or(|from| time < from))
    }

    /// The answers and new forwards in a frame that the node sent. One that cannot be read is reported as lost.
    pub fn sent<V: AsRef<SlotView>>(
        &mut self,
        to: u32,
        frame: &[u8],
        view_of: impl Fn(Slot) -> Option<V>,
    ) -> Vec<Entry> {
        let Ok(Frame { slot, items }) = Frame::decode(frame) else { return vec![Entry::Lost { count: 1 }] };
        let forwards = &mut self.of(slot).forwards;
        let heard = |item: &Item| {
            let Item::Votes(subject, signature, its_form, delivery) = item else { return None };
            let (committee, answer) = (subject.committee.into(), delivery.is_answer());
            if !answer && !forwards.insert(Verification::of(committee, signature)) {
                return None;
            }
            let Some(view) = view_of(slot) else { return Some(Entry::Lost { count: 1 }) };
            let message = Box::new(record::Message {
                value: Bytes(subject.value),
                members: runs(&subject.seats),
                signature: Bytes(*signature),
                form: form(its_form, subject.committee, view.as_ref()),
            });
            Some(Entry::Heard { listener: to, slot: slot.0, committee, message, answer })
        };
        items.iter().filter_map(heard).collect()
    }

    /// The votes in a frame from an honest peer that had not come before.
    pub fn received(&mut self, from: u32, frame: &[u8]) -> Vec<Entry> {
        let Ok(Frame { slot, items }) = Frame::decode(frame) else { return Vec::new() };
        let received = &mut self.of(slot).received;
        let news = |item: &Item| {
            let Item::Votes(subject, ..) = item else { return None };
            let (committee, value) = (subject.committee.into(), Bytes(subject.value));
            let before = received.entry((committee, value)).or_default();
            let members = runs(&subject.seats).minus(before);
            before.add(&members);
            (!members.is_empty()).then_some(Entry::Received { from, slot: slot.0, committee, value, members })
        };
        items.iter().filter_map(news).collect()
    }

    fn of(&mut self, slot: Slot) -> &mut Recorded {
        if self.0.len() >= SLOTS_KEPT && !self.0.contains_key(&slot) {
            self.0.pop_first();
        }
        self.0.entry(slot).or_default()
    }
}

fn slot_at(plan: &Plan, time: Duration) -> Slot {
    Slot((time.as_micros() / plan.slot_length().as_micros()) as u64)
}
