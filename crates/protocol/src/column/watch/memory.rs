//! Rule 9: which mergers have lately failed us, so that an attack works only once.
//!
//! Nothing here is proof, and an honest merger may be blamed. So one that is shunned only comes last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::FxHashMap;
use types::{NodeId, Seat, Seats, Slot};

use crate::column::policy::GUESTS;
use crate::{Committee, Peer, Topology};

/// For how many slots a merger is shunned, and for how many an attack that has worked once is expected again.
const SHUNNED: u64 = 256;
const ALARMED: u64 = 1;
/// A load that lasts so many slots is no start, fault or attack.
const LONG: u8 = 3;
/// An honest sum may lack a fifth of the votes, if those are hostile. So it takes a third, and more than very few.
const LEFT_OUT: usize = 3;
const FEW: usize = 4;
/// One in this many of our mergers fail us only in an attack.
const MANY: usize = 12;

/// In one duty, what our first supplier has sent, or what each merger has pushed.
#[derive(Debug, Default)]
pub(crate) struct Shown(BTreeMap<NodeId, Seats>);

impl Shown {
    pub(crate) fn by(supplier: Option<NodeId>) -> Self {
        Shown(supplier.map(|node| (node, Seats::new())).into_iter().collect())
    }

    pub(crate) fn note(&mut self, node: NodeId, seats: &Seats, is_push: bool) {
        if is_push || self.0.contains_key(&node) {
            self.0.entry(node).or_default().add(seats);
        }
    }

    /// All that any has sent, checked or not.
    pub(crate) fn seats(&self) -> Seats {
        self.0.values().fold(Seats::new(), |all, it| all.union(it))
    }

    /// Whether two mergers have pushed the same of these seats.
    pub(crate) fn agree(&self, one: NodeId, other: NodeId, subtree: Range<Seat>) -> bool {
        let pushed = |node| self.0.get(&node).map(|it| it.intersection(&subtree.clone().into()));
        pushed(one) == pushed(other)
    }

    /// Those that have sent nothing.
    pub(crate) fn mute(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().filter(|(_, shown)| shown.is_empty()).map(|(node, _)| *node)
    }

    pub(crate) fn senders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.keys().copied()
    }

    /// Those who have left out many of the `owed` votes that we hold. A merger judges each by its own row's, in the `column`.
    pub(crate) fn censors(
        &self,
        owed: &Seats,
        members: &Committee,
        column: Option<&Topology>,
    ) -> Vec<NodeId> {
        let is_censor = |(node, shown): &(&NodeId, &Seats)| {
            let row = column.and_then(|topology| topology.row_of(**node));
            let due = row.map_or_else(|| owed.clone(), |row| owed.intersection(&members.subtree(row).into()));
            let lacking = due.difference(shown).len();
            lacking >= FEW && lacking * LEFT_OUT >= due.len()
        };
        self.0.iter().filter(is_censor).map(|(node, _)| *node).collect()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Memory {
    shunned_until: FxHashMap<NodeId, Slot>,
    alarmed_until: Option<Slot>,
    guarded_until: Option<Slot>,
    /// Rule 6: how many more slots have lately had their counts ignored than heeded.
    swamped: u8,

    /// Rule 11: the last slot in which we reached what our peers could not, and a few nodes of both sides.
    pub(crate) went_between: Option<(Slot, Vec<NodeId>)>,
    /// The guests that we have last heard from, the latest last. One may reach what we cannot.
    guests: Vec<Peer>,
}

impl Memory {
    pub(crate) fn guests(&self) -> &[Peer] {
        &self.guests
    }

    /// Strangers give way to each other, before any named guest does.
    pub(crate) fn hear_guest(&mut self, guest: Peer) {
        self.guests.retain(|it| *it != guest);
        self.guests.push(guest);
        if self.guests.len() > GUESTS {
            self.guests.remove(self.guests.iter().position(|it| it.is_stranger()).unwrap_or(0));
        }
    }

    pub(crate) fn shun(&mut self, node: NodeId, slot: Slot) {
        self.shunned_until.insert(node, slot + SHUNNED);
    }

    pub(crate) fn shuns(&self, node: NodeId) -> bool {
        self.shunned_until.contains_key(&node)
    }

    pub(crate) fn shunned(&self) -> impl Iterator<Item = NodeId> {
        self.shunned_until.keys().copied()
    }

    pub(crate) fn shuns_peer(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Node(node) if self.shuns(node))
    }

    /// These, of so many mergers that we dealt with, have kept votes from us.
    pub(crate) fn blame(&mut self, censors: &BTreeSet<NodeId>, mergers: usize, slot: Slot) {
        censors.iter().for_each(|node| self.shun(*node, slot));
        // Those who are shunned have less to show, so fewer keep an alarm up than raise it.
        if censors.len() >= if self.is_alarmed(slot) { FEW } else { (mergers / MANY).max(FEW) } {
            self.alarmed_until = Some(slot + ALARMED);
        }
    }

    /// In so many of these duties, an answer has cut across what we held.
    pub(crate) fn count_crossings(&mut self, crossed: usize, duties: usize, slot: Slot) {
        if crossed >= (2 * duties / MANY).max(FEW) {
            self.alarmed_until = Some(slot + ALARMED);
        }
    }

    pub(crate) fn note_load(&mut self, is_swamped: bool) {
        self.swamped =
            if is_swamped { (self.swamped + 1).min(2 * LONG) } else { self.swamped.saturating_sub(1) };
    }

    pub(crate) fn is_long_swamped(&self) -> bool {
        self.swamped >= LONG
    }

    /// Rule 13: this slot has shown censors at work.
    pub(crate) fn keep_guard(&mut self, slot: Slot) {
        self.guarded_until = self.guarded_until.max(Some(slot + ALARMED));
    }

    pub(crate) fn is_on_guard(&self, slot: Slot) -> bool {
        self.guarded_until.is_some_and(|until| (slot..=slot + ALARMED).contains(&until))
    }

    pub(crate) fn is_alarmed(&self, slot: Slot) -> bool {
        self.alarmed_until.is_some_and(|until| slot <= until)
    }

    pub(crate) fn begin_slot(&mut self, slot: Slot) {
        self.shunned_until.retain(|_, until| slot <= *until);
    }
}
