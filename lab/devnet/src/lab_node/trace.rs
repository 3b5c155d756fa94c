//! Takes a core's trace off the network thread, at the cost of a lock and a reference count for each step.

use std::sync::Arc;

use bls::Signature;
use check::record::Micros;
use node::Core;
use parking_lot::Mutex;
use protocol::{Aggregate, Claim, CommitteeIndex, Event, Input, Output, Peer, SlotView, Strategy, Time};
use types::Slot;

use super::linking::Linking;
use crate::clock;

/// Far more than a node under attack does between two visits of the recorder.
const MOST_WAITING: usize = 1 << 18;

/// Something for the recorder.
pub(super) enum Note {
    /// A step, and the node's clock as the core was told it.
    Event(Event, Time),
    /// The committees that later events are about.
    View(Arc<SlotView>),
    Link(Peer, bool),
}

/// Notes in order, and how many did not fit.
#[derive(Default)]
pub(super) struct Waiting {
    pub(super) notes: Vec<(Micros, Note)>,
    pub(super) lost: u64,
}

/// Where notes wait. Adding one wakes nobody.
#[derive(Clone, Default)]
pub(super) struct Tray(Arc<Mutex<Waiting>>);

impl Tray {
    pub(super) fn add(&self, note: Note) {
        let mut waiting = self.0.lock();
        if waiting.notes.len() < MOST_WAITING {
            waiting.notes.push((clock::now(), note));
        } else {
            waiting.lost += 1;
        }
    }

    pub(super) fn take(&self) -> Waiting {
        std::mem::take(&mut self.0.lock())
    }
}

/// A core that leaves notes. From slot 0 on, it behaves exactly as the one inside it.
pub(super) struct Traced {
    core: Core,
    tray: Tray,
    linking: Linking,
}

impl Traced {
    pub(super) fn new(core: Core, tray: Tray, linking: Linking) -> Self {
        Self { core, tray, linking }
    }
}

impl Strategy<Signature> for Traced {
    fn handle(&mut self, now: Time, input: Input<Signature>) {
        match &input {
            Input::Slot(view) => {
                self.linking.learn(view.topology());
                self.tray.add(Note::View(view.clone()));
            }
            Input::LinkUp(peer) => self.tray.add(Note::Link(*peer, true)),
            Input::LinkDown(peer) => self.tray.add(Note::Link(*peer, false)),
            _ => {}
        }
        self.core.handle(now, input);
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<Signature>>> {
        self.core.next_check(now)
    }

    fn poll(&mut self, now: Time) -> Option<Output<Signature>> {
        loop {
            let output = self.core.poll(now)?;
            match &output {
                Output::Event(event) => self.tray.add(Note::Event(event.clone(), now)),
                Output::Close(peer, _) => self.tray.add(Note::Link(*peer, false)),
                Output::Dial(node) if !self.linking.may_dial(*node) => continue,
                _ => {}
            }

            return Some(output);
        }
    }

    fn next_wakeup(&self) -> Option<Time> {
        self.core.next_wakeup()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        self.core.best(slot, committee)
    }

    fn is_ready(&self) -> bool {
        self.core.is_ready()
    }
}
