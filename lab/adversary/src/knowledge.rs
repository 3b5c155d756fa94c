//! What an attacker has learnt by watching its honest core.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::wire::{Frame, Item, Want, WantKind};
use protocol::{CommitteeIndex, Input, Message, Peer, SlotView, Time, Value};
use types::Slot;

/// The next slot, this one, and two that have ended, for replays.
const SLOTS_KEPT: usize = 4;
const HEARD_PER_DUTY: usize = 256;

#[derive(Default)]
pub(super) struct Knowledge {
    pub(super) slots: BTreeMap<Slot, KnownSlot>,
    pub(super) links: BTreeSet<Peer>,
    /// Goes up whenever `links` changes.
    pub(super) links_version: u64,
}

pub(super) struct KnownSlot {
    pub(super) view: Arc<SlotView>,
    pub(super) values: Vec<Arc<Value>>,
    /// For each committee, the first messages that the honest core verified and counted.
    heard: Vec<Vec<Arc<Message>>>,
    /// Who has made a standing request, and for which committee.
    pub(super) followers: BTreeSet<(CommitteeIndex, Peer)>,
    /// Who has sent a request of any kind in this slot.
    askers: BTreeSet<(CommitteeIndex, Peer)>,
}

impl KnownSlot {
    pub(super) fn heard(&self, committee: CommitteeIndex) -> &[Arc<Message>] {
        &self.heard[usize::from(committee)]
    }
}

impl Knowledge {
    pub(super) fn note_input<P>(&mut self, input: &Input<P>) {
        match input {
            Input::Slot(view) => {
                let heard = vec![Vec::new(); view.committees.len()];
                let (values, followers, askers) = Default::default();
                self.slots
                    .insert(view.slot, KnownSlot { view: view.clone(), values, heard, followers, askers });
                if self.slots.len() > SLOTS_KEPT {
                    self.slots.pop_first();
                }
            }
            Input::Value(value) => {
                if let Some(slot) = self.slots.get_mut(&value.data.slot) {
                    slot.values.push(value.clone());
                }
            }
            Input::LinkUp(peer) => self.note_link(*peer, true),
            Input::LinkDown(peer) => self.note_link(*peer, false),
            _ => {}
        }
    }

    pub(super) fn note_link(&mut self, peer: Peer, up: bool) {
        let changed = if up { self.links.insert(peer) } else { self.links.remove(&peer) };
        self.links_version += u64::from(changed);
    }

    pub(super) fn note_followers(&mut self, from: Peer, frame: &[u8]) {
        let Ok(Frame { slot, items }) = Frame::decode(frame) else { return };
        let Some(slot) = self.slots.get_mut(&slot) else { return };
        for item in items {
            if let Item::Want(Want { committee, kind, .. }) = item {
                slot.askers.insert((committee, from));
                slot.followers.extend((kind == WantKind::Follow).then_some((committee, from)));
            }
        }
    }

    /// The core has taken a request. One that came in no frame is a request to follow that stands from an earlier slot.
    pub(super) fn note_request(&mut self, from: Peer, slot: Slot, committee: CommitteeIndex) {
        if let Some(slot) = self.slots.get_mut(&slot).filter(|it| !it.askers.contains(&(committee, from))) {
            slot.followers.insert((committee, from));
        }
    }

    pub(super) fn note_accepted(&mut self, message: &Arc<Message>) {
        let slot = self.slots.get_mut(&message.slot());
        let heard = slot.and_then(|slot| slot.heard.get_mut(usize::from(message.committee)));
        if let Some(heard) = heard.filter(|heard| heard.len() < HEARD_PER_DUTY) {
            heard.push(message.clone());
        }
    }

    /// The slot that is running, once it has a value to vote for.
    pub(super) fn running(&self, now: Time) -> Option<&KnownSlot> {
        self.slots
            .values()
            .find(|slot| slot.view.start <= now && now < slot.view.end() && !slot.values.is_empty())
    }
}
