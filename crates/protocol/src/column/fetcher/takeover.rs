//! Rule 10, for one duty: the evidence that its column has failed, and the cells that a new merger owes the others.
//!
//! It is nobody's turn to push a merge in a new column, so its mergers ask each other for their cells.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::wire::Mark;
use crate::{Message, Peer, Time};

/// So many more peers must lack a committee's votes than have them. Their suppliers are others than ours.
const MAJORITY: u32 = 3;

/// A committee has lacked votes in the last rounds.
#[derive(Clone, Copy, Debug, Default)]
struct Suspicion {
    /// How many votes would end it.
    enough: usize,
    rounds: u32,
    /// How many replies to our digests have lacked them too, and how many have not.
    alike: u32,
    unlike: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Takeover {
    suspicion: Option<Suspicion>,
    /// Until when the new column's waves are under way, so that repair waits.
    busy_until: Time,
    /// As a new merger, the merges that we would have pushed, and how many of them each asker has had.
    cells: Vec<Arc<Message>>,
    askers: BTreeMap<Peer, usize>,
}

impl Takeover {
    /// A round has found fewer votes than this, or else nothing amiss.
    pub(crate) fn suspect(&mut self, enough: Option<usize>) {
        let old = self.suspicion.unwrap_or_default();
        self.suspicion = enough.map(|enough| Suspicion { enough, rounds: old.rounds + 1, ..old });
    }

    pub(crate) fn is_suspicious(&self) -> bool {
        self.suspicion.is_some()
    }

    /// A peer has replied with this mark, or with none because it holds what we do.
    pub(crate) fn compare(&mut self, mark: Option<&Mark>) {
        let Some(it) = &mut self.suspicion else { return };
        match mark {
            Some(mark) if usize::from(mark.count) >= it.enough => it.unlike += 1,
            _ => it.alike += 1,
        }
    }

    /// Whether most peers lack them too. Replies can be lost or false, so each round in which yet more mergers gave
    /// nothing counts as one more.
    pub(crate) fn is_shared(&self) -> bool {
        self.suspicion.is_some_and(|it| it.alike + it.rounds > it.unlike + MAJORITY)
    }

    /// Whether votes have been lacking, and still are.
    pub(crate) fn is_lacking(&self, held: impl FnOnce() -> usize) -> bool {
        self.suspicion.is_some_and(|it| held() < it.enough)
    }

    /// The next column has taken over, and needs until this time.
    pub(crate) fn begin(&mut self, until: Time) {
        (self.suspicion, self.busy_until) = (None, until);
    }

    pub(crate) fn is_under_way(&self, now: Time) -> bool {
        now < self.busy_until
    }

    pub(crate) fn add_cell(&mut self, cell: Arc<Message>) {
        self.cells.push(cell);
    }

    /// A roster node wants our cells. It may have found the fault before we have.
    pub(crate) fn add_asker(&mut self, peer: Peer) {
        self.askers.insert(peer, 0);
    }

    /// Has each asker that is in the column sent the cells that it has not had.
    pub(crate) fn answer(
        &mut self,
        is_in_column: impl Fn(Peer) -> bool,
        mut send: impl FnMut(Peer, &Arc<Message>),
    ) {
        for (peer, had) in self.askers.iter_mut().filter(|(peer, _)| is_in_column(**peer)) {
            self.cells[std::mem::replace(had, self.cells.len())..].iter().for_each(|cell| send(*peer, cell));
        }
    }
}
