//! Rule 6: the short marks by which digests name sets of seats, and the sets that we have held.

use std::cell::OnceCell;
use std::collections::VecDeque;

use sha2::{Digest, Sha256};
use types::Seats;

use crate::mix::mix;
use crate::wire::Mark;

/// The bit of the salt that makes a digest a reply.
pub(crate) const REPLY: u16 = 1 << 15;
/// The bit that makes it cover late votes too.
pub(crate) const WITH_LATE: u16 = 1 << 14;
/// How many of its earlier holdings a node remembers: those of a few waves, for a few values.
const REMEMBERED: usize = 6;

/// A set of seats, with a hash that is worked out once.
#[derive(Debug, Default)]
struct Held {
    seats: Seats,
    hash: OnceCell<u64>,
}

impl Held {
    fn hash(&self) -> u64 {
        *self.hash.get_or_init(|| {
            let first = self.seats.first().map_or(0, |seat| seat.0);
            let bytes: Vec<u8> = first.to_le_bytes().into_iter().chain(self.seats.bitmap()).collect();
            u64::from_le_bytes(*Sha256::digest(bytes).first_chunk().expect("a hash has 32 bytes"))
        })
    }

    fn mark(&self, salt: u16) -> Mark {
        Mark { count: self.seats.len() as u16, hash: (mix(salt.into(), self.hash()) >> 48) as u16 }
    }
}

/// What this node has held of one committee, the latest first.
#[derive(Debug)]
pub(crate) struct History(VecDeque<Held>);

impl Default for History {
    fn default() -> Self {
        History([Held::default()].into())
    }
}

/// Whether a digest with this salt covers late votes.
pub(crate) fn covers_late(salt: u16) -> bool {
    salt & WITH_LATE != 0
}

impl History {
    /// Forgets the holdings with votes that we were sent, and could not count.
    pub(crate) fn keep_within(&mut self, seen: &Seats) {
        self.0.retain(|holding| holding.seats.is_subset(seen));
        if self.0.is_empty() {
            *self = History::default();
        }
    }

    pub(crate) fn now(&self) -> &Seats {
        &self.0[0].seats
    }

    pub(crate) fn mark(&self, salt: u16) -> Mark {
        self.0[0].mark(salt)
    }

    pub(crate) fn note(&mut self, seats: Seats) {
        if seats != *self.now() {
            self.0.truncate(REMEMBERED - 1);
            self.0.push_front(Held { seats, hash: OnceCell::new() });
        }
    }

    /// The holding that a mark stands for, if we have had it. Such a peer has nothing that we lack.
    pub(crate) fn find(&self, mark: Mark, salt: u16) -> Option<&Seats> {
        let is_it = |holding: &&Held| {
            holding.seats.len() == usize::from(mark.count) && holding.mark(salt & !REPLY) == mark
        };
        self.0.iter().find(is_it).map(|holding| &holding.seats)
    }
}

/// Whether a reply under this salt would have this mark for these seats.
pub fn is_mark_of(seats: &Seats, salt: u16, mark: Mark) -> bool {
    seats.len() == usize::from(mark.count)
        && Held { seats: seats.clone(), hash: Default::default() }.mark(salt & !REPLY) == mark
}

pub(crate) fn mark_of_all<'a>(held: impl Iterator<Item = &'a History>, salt: u16) -> Mark {
    let hash = held.fold(u64::from(salt), |state, history| mix(state, history.0[0].hash()));
    Mark { count: (hash >> 32) as u16, hash: (hash >> 48) as u16 }
}
