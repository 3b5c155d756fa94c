//! All but the running slot's votes that is still to be written. It stays here until a write succeeds, or it is too old to be kept.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use types::{Fork, SingleAttestation, Slot};

use super::records::KeptQuorum;
use crate::history::Ended;

pub(super) struct Backlog {
    pub(super) slots: Queue<Ended>,
    /// Of slots that ended with no final result.
    pub(super) partial: Queue<Ended>,
    pub(super) quorums: Queue<KeptQuorum>,
    pub(super) names: Queue<RoaringBitmap>,
    pub(super) forks: Queue<Vec<Fork>>,
    pub(super) left_over: Queue<Vec<SingleAttestation>>,
    pub(super) last_votes: Queue<Vec<u8>>,
}

impl Backlog {
    /// With room for so many slots, and the names of so many epochs.
    pub(super) fn new(slots: usize, epochs: usize) -> Self {
        Self {
            slots: Queue::new(slots),
            partial: Queue::new(slots),
            quorums: Queue::new(slots),
            names: Queue::new(epochs),
            forks: Queue::new(slots + 2),
            left_over: Queue::new(slots),
            last_votes: Queue::new(1),
        }
    }
}

/// Oldest first. Its lock is never held while the disk works.
pub(super) struct Queue<T> {
    room: usize,
    items: Mutex<VecDeque<(Slot, T)>>,
}

impl<T> Queue<T> {
    fn new(room: usize) -> Self {
        Self { room, items: Mutex::default() }
    }

    pub(super) fn push(&self, slot: Slot, item: T) {
        self.edit(|items| items.push_back((slot, item)));
    }

    /// The same, but a slot takes one place however many parts come. `join` is given the newer first.
    pub(super) fn add(&self, slot: Slot, item: T, join: impl FnOnce(T, &T) -> T) {
        self.edit(|items| match items.iter_mut().rfind(|(of, _)| *of == slot) {
            Some((_, waiting)) => *waiting = join(item, waiting),
            None => items.push_back((slot, item)),
        });
    }

    /// Stops at the first that fails, and keeps it for the next try unless its file can take no more.
    pub(super) fn write(&self, mut write: impl FnMut(Slot, &T) -> io::Result<()>) -> io::Result<()> {
        while let Some((slot, item)) = self.edit(VecDeque::pop_front) {
            write(slot, &item).inspect_err(|error| {
                if error.kind() != ErrorKind::FileTooLarge {
                    self.edit(|items| items.push_front((slot, item)));
                }
            })?;
        }
        Ok(())
    }

    fn edit<R>(&self, edit: impl FnOnce(&mut VecDeque<(Slot, T)>) -> R) -> R {
        let mut items = self.items.lock();
        let outcome = edit(&mut items);
        if items.len() > self.room {
            items.pop_front();
        }
        outcome
    }
}
