//! Rule 18: passing on whose votes could not be checked, so that no node takes a validator on another fork for idle.
//!
//! Such votes cannot be forwarded, and so stop at their mergers. Word of them takes the way that they would have: to the
//! column, and from each merger to those who have asked it. It waits for the deadline, when most have been counted after all.
//!
//! A vote of a slot's last moments outruns any word of it. So word of *latecomers*, whose last vote was late and whose
//! next has not come, goes the same way ahead of it. Originals that cut across what is counted are told of as latecomers
//! are, since they too leave no doubt of later slots.
//!
//! A merger may die with the word, or restart and forget who has asked it. So each tells its whole row, and any node that
//! has the word adds it to its replies to digests.

use std::collections::{BTreeMap, BTreeSet};

use types::{Seats, Slot};

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::quotas::GUESTS;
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
    /// Those whose digests have been answered with the word since then.
    replied: BTreeSet<Peer>,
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

    /// These are in originals that we have set aside and not counted, and no sum may ever hold them.
    pub(super) fn note_crossed<P>(
        &mut self,
        committee: CommitteeIndex,
        seats: Seats,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        if !seats.is_empty() && self.seats.get(&committee).is_none_or(|it| !seats.is_subset(&it.1)) {
            self.add(committee, &seats, true);
            io.emit(self.output(scene.slot(), committee, seats, false));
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

    /// Those that a peer may have counted: all, or those that came with a value's name.
    pub(super) fn sets(&self, committee: CommitteeIndex) -> impl Iterator<Item = &Seats> {
        self.seats.get(&committee).map(|(all, _)| all).into_iter().chain(self.named.get(&committee))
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
            self.replied.clear();
            (0..).zip(seen).for_each(|(committee, seen)| self.tell(committee, seen, server, scene, io));
        }
        next_after(now)
    }

    /// A peer's digest has been answered. It gets the word too, once for each telling.
    pub(super) fn reply<'a, P>(
        &mut self,
        to: Peer,
        seen: impl Iterator<Item = &'a Seats>,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let has_room = || self.replied.iter().filter(|it| it.is_stranger()).count() < GUESTS;
        if self.told_at > Time(0) && (!to.is_stranger() || has_room()) && self.replied.insert(to) {
            (0..).zip(seen).for_each(|(committee, seen)| self.tell_all(to, committee, seen, scene, io));
        }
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
        let place = &scene.place;
        if let Some(proven) = self.proven.get(&committee) {
            let untold = self.open(proven, seen);
            mergers_of_row(committee, scene).for_each(|to| self.offer(to, committee, &untold, scene, io));
        }
        let mut followers = Vec::from_iter(server.askers(committee));
        if place.i_merge(committee) {
            if let Some((_, from_sources)) = self.seats.get(&committee) {
                let untold = self.open(from_sources, seen);
                place
                    .column(committee)
                    .for_each(|to| self.offer(Peer::Node(to), committee, &untold, scene, io));
            }
            let row = place.topology.members(place.row).iter().filter(|it| !place.is_me(**it));
            let others = Vec::from_iter(row.map(|it| Peer::Node(*it)).filter(|it| !followers.contains(it)));
            followers.extend(others);
        }
        followers.into_iter().for_each(|to| self.tell_all(to, committee, seen, scene, io));
    }

    fn tell_all<P>(&self, to: Peer, committee: CommitteeIndex, seen: &Seats, scene: &Scene, io: &mut Io<P>) {
        if self.has_estranged && scene.place.row_of(to).is_none() {
            self.offer(to, committee, &scene.committee(committee).all().difference(seen), scene, io);
        } else if let Some((all, _)) = self.seats.get(&committee) {
            self.offer(to, committee, &self.open(all, seen), scene, io);
        }
    }

    /// A latecomer's vote that has come since the first word may be too late for those who wait for that word.
    fn open(&self, seats: &Seats, seen: &Seats) -> Seats {
        if self.word == LATECOMERS { seats.clone() } else { seats.difference(seen) }
    }
}

/// Those that a roster node which is no merger tells.
fn mergers_of_row(committee: CommitteeIndex, scene: &Scene) -> impl Iterator<Item = Peer> {
    let place = &scene.place;
    let is_ours_to_tell = place.me.is_some() && !place.i_merge(committee);
    place.topology.mergers(place.row, committee).filter(move |_| is_ours_to_tell).map(Peer::Node)
}
