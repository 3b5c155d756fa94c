//! Rule 18: passing on whose votes could not be checked, so that no node takes a validator on another fork for idle.
//!
//! Such votes cannot be forwarded, and so stop at their mergers. Word of them takes the way that they would have: to the
//! column, and from each merger to those who have asked it. It waits for the deadline, when most have been counted after all.
//!
//! A vote of a slot's last moments outruns any word of it. So word of *latecomers*, whose last vote was late and whose
//! next has not come, goes the same way ahead of it.

use std::collections::BTreeMap;

use types::{Seats, Slot};

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::richest::Richest;
use super::server::Server;
use super::times::NEVER;
use crate::wire::{Item, Subject};
use crate::{CommitteeIndex, Output, Peer, Time, ValueName};

/// The value of an offer that is only such word. No value has this root.
pub(super) const NO_VALUE: ValueName = [0; 32];
/// The same for word of latecomers.
pub(super) const LATECOMERS: ValueName = [0xff; 32];
/// It is told at so many even steps from the deadline to the slot's end: one for each hop, and one for a lost frame.
const TELLINGS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Unchecked {
    /// The value of the offers that tell of these.
    word: ValueName,
    /// For each committee, all such seats, and those that their source has sent us.
    seats: BTreeMap<CommitteeIndex, (Seats, Seats)>,
    /// Those that came with a value's name, and so may be among what a peer has counted.
    named: BTreeMap<CommitteeIndex, Seats>,
    /// Those of which the driver has proof.
    proven: BTreeMap<CommitteeIndex, Seats>,
    /// Whether a roster node runs that we cannot hear, so that anyone may have voted there.
    has_estranged: bool,
    told_at: Time,
}

impl Unchecked {
    pub(super) fn new(word: ValueName) -> Self {
        Self { word, ..Self::default() }
    }

    /// Anyone can make such votes up, so a stranger's word is not taken.
    pub(super) fn note<P>(
        &mut self,
        from: Peer,
        subject: &Subject,
        is_from_source: bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        if scene.place.row_of(from).is_none() && !from.is_named_guest() {
            return;
        }
        let &Subject { committee, value, ref seats } = subject;
        self.add(committee, seats, is_from_source);
        if value != self.word {
            self.named.entry(committee).or_default().add(seats);
        }
        io.emit(self.output(scene.slot(), committee, seats.clone(), value != self.word));
    }

    /// The driver has checked these itself, so we stand in for their source.
    pub(super) fn note_proven<P>(
        &mut self,
        committee: CommitteeIndex,
        seats: &Seats,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        self.add(committee, seats, true);
        io.emit(self.output(scene.slot(), committee, seats.clone(), false));
        self.proven.entry(committee).or_default().add(seats);
        // Two more hops must fit in the slot.
        if io.now >= scene.times.deadline {
            mergers_of_row(committee, scene).for_each(|to| self.offer(to, committee, seats, scene, io));
        }
    }

    fn output<P>(&self, slot: Slot, committee: CommitteeIndex, seats: Seats, is_named: bool) -> Output<P> {
        match self.word {
            LATECOMERS => Output::Awaited(slot, committee, seats),
            _ => Output::Unchecked(slot, committee, seats, is_named),
        }
    }

    fn add(&mut self, committee: CommitteeIndex, seats: &Seats, is_from_source: bool) {
        let (all, from_sources) = self.seats.entry(committee).or_default();
        all.add(seats);
        if is_from_source {
            from_sources.add(seats);
        }
    }

    /// Such a node calls the whole roster, so only guests need to be told of it.
    pub(super) fn note_estranged(&mut self) {
        self.has_estranged = true;
    }

    /// How many seats of a committee are `seen`, or known to be unchecked.
    pub(super) fn count_with(&self, committee: CommitteeIndex, seen: &Seats) -> usize {
        self.seats.get(&committee).map_or(seen.len(), |(all, _)| all.union(seen).len())
    }

    /// The same of a peer's count. Unchecked seats that it has not counted would hide as many votes that we lack, so
    /// they are added only if its hash shows that it has counted just them: all, or those that came with a value's name.
    pub(super) fn count_as_shown(&self, committee: CommitteeIndex, seen: &Seats, richest: &Richest) -> usize {
        let unchecked =
            self.seats.get(&committee).map(|(all, _)| all).into_iter().chain(self.named.get(&committee));
        let shown = unchecked.map(|it| it.union(seen)).find(|it| richest.has_shown(committee.into(), it));
        shown.map_or(seen.len(), |it| it.len())
    }

    /// `seen` gives each committee's counted seats. Returns when it is next due.
    pub(super) fn tend<'a, P>(
        &mut self,
        seen: impl Iterator<Item = &'a Seats> + Clone,
        server: &Server,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        let is_open = |(committee, seen): (CommitteeIndex, &Seats)| {
            self.seats.get(&committee).is_some_and(|(all, _)| !all.is_subset(seen))
        };
        let must_go_on = self.has_estranged || (self.word == LATECOMERS && self.told_at > Time(0));
        if !must_go_on && (self.seats.is_empty() || !(0..).zip(seen.clone()).any(is_open)) {
            return NEVER;
        }
        let (deadline, now) = (scene.times.deadline, io.now);
        let step = scene.view.end().since(deadline) / (TELLINGS + 1);
        let next_after =
            |time| (1..=TELLINGS).map(|nth| deadline + step * nth).find(|at| time < *at).unwrap_or(NEVER);
        if next_after(self.told_at.min(now)) <= now {
            if std::mem::replace(&mut self.told_at, now) == Time(0) && self.word == LATECOMERS {
                (0..).zip(seen.clone()).for_each(|(committee, seen)| self.forget(committee, seen));
            }
            (0..).zip(seen).for_each(|(committee, seen)| self.tell(committee, seen, server, scene, io));
        }
        next_after(now)
    }

    fn forget(&mut self, committee: CommitteeIndex, seen: &Seats) {
        let told =
            self.seats.get_mut(&committee).into_iter().flat_map(|(all, from_sources)| [all, from_sources]);
        told.chain(self.proven.get_mut(&committee)).for_each(|seats| seats.remove(seen));
    }

    fn offer<P>(&self, to: Peer, committee: CommitteeIndex, seats: &Seats, scene: &Scene, io: &mut Io<P>) {
        if !seats.is_empty() && !io.peers.is_banned(to) {
            let offer = Item::Offer(Subject { committee, value: self.word, seats: seats.clone() });
            io.outbox.put(to, scene.slot(), &offer, Turn::Repair);
        }
    }

    fn tell<P>(
        &self,
        committee: CommitteeIndex,
        seen: &Seats,
        server: &Server,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (all, from_sources) = self.seats.get(&committee).cloned().unwrap_or_default();
        // A latecomer's vote that has come since the first word may be too late for those who wait for that word.
        let seen = if self.word == LATECOMERS { &seen.difference(&all) } else { seen };
        let mut offer = |to, seats: &Seats| self.offer(to, committee, &seats.difference(seen), scene, io);
        if let Some(proven) = self.proven.get(&committee) {
            mergers_of_row(committee, scene).for_each(|to| offer(to, proven));
        }
        if scene.place.i_merge(committee) {
            scene.place.column(committee).for_each(|node| offer(Peer::Node(node), &from_sources));
        }
        for to in server.askers(committee) {
            match self.has_estranged && scene.place.row_of(to).is_none() {
                true => offer(to, &scene.committee(committee).all()),
                false => offer(to, &all),
            }
        }
    }
}

/// Those that a roster node which is no merger tells.
fn mergers_of_row(committee: CommitteeIndex, scene: &Scene) -> impl Iterator<Item = Peer> {
    let place = &scene.place;
    let is_ours_to_tell = place.me.is_some() && !place.i_merge(committee);
    place.topology.mergers(place.row, committee).filter(move |_| is_ours_to_tell).map(Peer::Node)
}
