//! Takes a core's trace and its tapped frames off the network thread, at the cost of a lock and a reference count for each step.

use std::sync::Arc;
use std::time::Duration;

use baselines::gossip::LOCAL;
use bls::Signature;
use bytes::Bytes;
use check::record::{Entry, Micros};
use evidence::Wiretap;
use node::Core;
use parking_lot::Mutex;
use protocol::{
    Aggregate, Claim, CommitteeIndex, Event, Evidence, Input, Output, Peer, PeerHealth, SlotView, Strategy,
    Time,
};
use scenario::Plan;
use tokio::sync::oneshot;
use types::Slot;

use super::linking;
use super::meter::Meter;
use crate::clock;
use crate::setup::Setup;

/// Far more than a node under attack does between two visits of the recorder.
const MOST_WAITING: usize = 1 << 18;

/// Something for the recorder.
pub(super) enum Note {
    /// A step, and the node's clock as the core was told it.
    Event(Event, Time),
    /// The committees that later events are about.
    View(Arc<SlotView>),
    Link(Peer, bool),
    Sent(Peer, Bytes),
    Received(u32, Bytes),
    Evidence(Evidence),
    Entry(Box<Entry>),
}

/// Notes in order, and how many did not fit.
#[derive(Default)]
pub(super) struct Waiting {
    pub(super) notes: Vec<(Micros, Note)>,
    pub(super) lost: u64,
    /// To be dropped once these notes are in the file.
    pub(super) readers: Vec<oneshot::Sender<()>>,
}

/// Where notes wait. Adding one wakes nobody.
#[derive(Clone, Default)]
pub(super) struct NoteQueue(Arc<Mutex<Waiting>>);

impl NoteQueue {
    pub(super) fn add(&self, note: Note) {
        let mut waiting = self.0.lock();
        if waiting.notes.len() < MOST_WAITING {
            waiting.notes.push((clock::now(), note));
        } else {
            waiting.lost += 1;
        }
    }

    /// Ends once all notes so far are in the file.
    pub(super) fn written(&self) -> impl Future<Output = ()> + use<> {
        let (reader, written) = oneshot::channel();
        self.0.lock().readers.push(reader);
        async { drop(written.await) }
    }

    pub(super) fn take(&self) -> Waiting {
        std::mem::take(&mut self.0.lock())
    }
}

/// A core that leaves notes. From slot 0 on, it behaves exactly as the one inside it.
pub(super) struct Traced {
    core: Core,
    setup: Arc<Setup>,
    me: u32,
    notes: NoteQueue,
    meter: Meter,
    was_ready: bool,
}

impl Traced {
    pub(super) fn new(core: Core, setup: Arc<Setup>, me: u32, notes: NoteQueue, meter: Meter) -> Self {
        Self { core, setup, me, notes, meter, was_ready: false }
    }

    fn note_if_ready(&mut self) {
        if !self.was_ready && self.core.is_ready() {
            self.was_ready = true;
            self.notes.add(Note::Entry(Box::new(Entry::Ready)));
        }
    }

    fn is_tapped(&self, wants: fn(&Plan, u32, Duration) -> bool, node: u32) -> bool {
        self.setup.clock.elapsed().is_some_and(|time| wants(&self.setup.plan, node, time))
    }
}

impl Strategy<Signature> for Traced {
    fn handle(&mut self, now: Time, input: Input<Signature>) {
        match &input {
            Input::Slot(view) => {
                self.notes.add(Note::View(view.clone()));
            }
            Input::Frame(Peer::Node(peer), frame) if self.is_tapped(Wiretap::wants_received, peer.0) => {
                self.notes.add(Note::Received(peer.0, frame.clone()));
            }
            Input::LinkUp(peer) => self.notes.add(Note::Link(*peer, true)),
            Input::LinkDown(peer) => self.notes.add(Note::Link(*peer, false)),
            _ => {}
        }
        self.core.handle(now, input);
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<Signature>>> {
        self.core.next_check(now)
    }

    fn poll(&mut self, now: Time) -> Option<Output<Signature>> {
        loop {
            let Some(output) = self.core.poll(now) else {
                self.note_if_ready();
                return None;
            };
            match &output {
                Output::Event(event) => {
                    self.meter.traced(event);
                    self.notes.add(Note::Event(event.clone(), now));
                }
                Output::Send(peer, frame)
                    if *peer != LOCAL && self.is_tapped(Wiretap::wants_sent, self.me) =>
                {
                    self.notes.add(Note::Sent(*peer, frame.clone()));
                }
                Output::Evidence(evidence) => self.notes.add(Note::Evidence(evidence.clone())),
                Output::Close(peer, _) => self.notes.add(Note::Link(*peer, false)),
                Output::Dial(node) if !linking::may_dial(&self.setup, self.me, node.0) => continue,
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

    fn peers(&self, now: Time) -> Vec<PeerHealth> {
        self.core.peers(now)
    }

    fn strain(&self) -> protocol::Strain {
        self.core.strain()
    }
}
