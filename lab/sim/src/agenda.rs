//! What is going to happen to each node, in an order that does not depend on threads.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use node::Inquiry;
use protocol::{Aggregate, Input, Message};
use types::Slot;

use super::{Address, Micros, StandIn};

#[derive(Debug)]
pub(super) enum Letter {
    /// A frame, all of whose datagrams have come.
    Datagrams(Bytes),
    /// The same, for a frame that is sent both directly and through a guest.
    Twin(Box<Twin>),
    /// A question or an answer of the comparison at a slot's end.
    Inquiry(Inquiry),
    /// A vote posted to the API.
    Vote(Arc<Message>),
}

/// One of a frame's two copies.
#[derive(Clone, Debug)]
pub(super) struct Twin {
    pub(super) from: Address,
    pub(super) to: Address,
    pub(super) frame: Bytes,
    /// Whether either has arrived, so that the other is a replay. Only the receiver touches it.
    pub(super) is_taken: Arc<AtomicBool>,
}

#[derive(Debug)]
pub(super) enum Happening {
    Letter(Letter),
    /// A frame has passed the downlink, and perhaps this guest before.
    Received(Address, Bytes, Option<Address>),
    /// So has a question or an answer.
    Inquiry(Address, Inquiry),
    /// A fault begins or ends.
    FaultEdge,
    /// The disks are copied, to come back at this time.
    Backup(Micros),
    /// The observer closes the accounts of the slot before this one.
    SlotBegins(Slot),
    /// The observer reads the best aggregates.
    Read(Slot),
    /// The same after the slot, for a core that has been too slow to say that it is over.
    ReadOverdue(Slot),
    /// A timer of the process, in its life of this number.
    Timer(u32, Timer),
}

#[derive(Debug)]
pub(super) enum Timer {
    Booted,
    /// The feed says that the slot has come.
    Slot(Slot),
    Prepare(Slot),
    /// The node's signer of this number has slept, or waited for the disk.
    Signer(usize),
    /// The signers are asked to contradict a life that ended in this slot.
    Tempt(Slot),
    /// The observer reads what the slot ended with.
    ReadAfterEnd(Slot, Vec<Aggregate<StandIn>>),
}

/// A happening with its time. Ties are broken by who caused it, and in which order.
#[derive(Debug)]
pub(super) struct Due {
    pub(super) at: Micros,
    pub(super) from: Address,
    pub(super) sequence: u64,
    pub(super) what: Happening,
}

impl Ord for Due {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.from, other.sequence).cmp(&(self.at, self.from, self.sequence))
    }
}

impl PartialOrd for Due {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Due {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Due {}

/// The earliest comes out first.
pub(super) type Agenda = BinaryHeap<Due>;

/// Where other nodes leave letters, from any thread.
#[derive(Debug)]
pub(super) struct Mailbox {
    letters: Mutex<Vec<Due>>,
    earliest: AtomicU64,
}

impl Mailbox {
    pub(super) fn new() -> Self {
        Mailbox { letters: Mutex::default(), earliest: Micros::MAX.into() }
    }

    pub(super) fn put(&self, letter: Due) {
        let mut letters = self.lock();
        self.earliest.fetch_min(letter.at, Relaxed);
        letters.push(letter);
    }

    pub(super) fn empty_into(&self, agenda: &mut Agenda) {
        let mut letters = self.lock();
        self.earliest.store(Micros::MAX, Relaxed);
        agenda.extend(letters.drain(..));
    }

    pub(super) fn earliest(&self) -> Micros {
        self.earliest.load(Relaxed)
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Due>> {
        self.letters.lock().expect("nothing that holds a mailbox can panic")
    }
}

/// Something for the network's thread to do.
#[derive(Debug)]
pub(super) enum Errand {
    Input(Input<StandIn>),
    Frame(Address, Bytes),
    Inquiry(Address, Inquiry),
}
