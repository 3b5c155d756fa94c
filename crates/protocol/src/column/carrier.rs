//! Carries originals to whoever gathers them, until a peer's sum shows them.
//!
//! An original goes to its home's mergers, and always to the first gatherer in the public order that is not silent.
//! If no sum has shown it when one should have, it is sent again, and then to two more gatherers in each round.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use types::{NodeId, Seat, Seats};

use super::io::{Io, Scene};
use super::ledger::Ledger;
use super::outbox::Turn;
use super::times::SLACK;
use crate::wire::Delivery;
use crate::{Message, Peer, Row, Time};

/// How often an original is sent to a gatherer that does not acknowledge it.
const TRIES: u8 = 3;
/// More originals than this are not worth sending on the chance that they are needed.
const FEW: usize = 4;

#[derive(Debug)]
struct Gatherer {
    node: NodeId,
    tries: u8,
    /// When to send it again, until it is acknowledged.
    due: Option<Time>,
}

#[derive(Debug)]
struct Parcel {
    message: Arc<Message>,
    home: Row,
    leaves_at: Time,
    /// Another's original has a source that answers for it too, and anyone can give us many.
    is_own: bool,
    gatherers: Vec<Gatherer>,
    /// When a sum should have shown it, and how often that time has passed.
    overdue: Option<(Time, u8)>,
}

/// One duty's originals that this node answers for.
#[derive(Debug, Default)]
pub(super) struct Carrier {
    parcels: Vec<Parcel>,
    /// Everyone that any of them went to.
    gatherers: FxHashSet<NodeId>,
    /// All that have left.
    left: Vec<Arc<Message>>,
    /// The seats of all that have left, and of those that no sum has shown.
    loose: Seats,
    unshown: Seats,
    /// Those for which the operator has no receipt. A merger shows its own votes to itself, and that is none.
    unconfirmed: Seats,
    /// The seats of late ones that wait for their wave. Nobody is told of them, since that would start repair.
    held_back: Seats,
}

impl Carrier {
    pub(super) fn carry(&mut self, message: Arc<Message>, home: Row, leaves_at: Time, is_own: bool) {
        self.held_back.add(&message.seats);
        self.parcels.push(Parcel { message, home, leaves_at, is_own, gatherers: Vec::new(), overdue: None });
    }

    pub(super) fn has_sent_to(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Node(node) if self.gatherers.contains(&node))
    }

    pub(super) fn loose(&self) -> &Seats {
        &self.loose
    }

    pub(super) fn unshown(&self) -> &Seats {
        &self.unshown
    }

    pub(super) fn held_back(&self) -> &Seats {
        &self.held_back
    }

    /// A gatherer has the original that begins at this seat. Returns its seats.
    pub(super) fn acknowledged(&mut self, by: NodeId, first: Seat) -> Option<Seats> {
        let parcel = self.parcels.iter_mut().rfind(|parcel| parcel.message.seats.first() == Some(first))?;
        parcel.gatherers.iter_mut().find(|it| it.node == by)?.due = None;
        Some(parcel.message.seats.clone())
    }

    /// Sends all that have left to one more merger, which saves it asking for them if they were censored.
    pub(super) fn send_all<P>(&mut self, to: NodeId, ledger: &mut Ledger, io: &mut Io<P>) {
        for original in self.left.iter().filter(|_| self.left.len() <= FEW) {
            ledger.push(original, &[to], (Delivery::Urgent, Turn::Repair), io);
        }
    }

    /// A peer has sent a sum of these seats.
    pub(super) fn shown(&mut self, seats: &Seats) {
        if !self.unshown.is_disjoint(seats) {
            self.unshown.remove(seats);
            self.parcels.retain(|parcel| {
                parcel.overdue.is_none() || !parcel.message.seats.is_disjoint(&self.unshown)
            });
        }
    }

    pub(super) fn lacks_receipt(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    /// A peer says that it holds these seats. Returns those that this gives their first receipt.
    pub(super) fn confirmed(&mut self, held: &Seats) -> Option<Seats> {
        let seats = (!self.unconfirmed.is_disjoint(held)).then(|| self.unconfirmed.intersection(held))?;
        self.unconfirmed.remove(&seats);
        Some(seats)
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        let due = |parcel: &Parcel| {
            let own = parcel.overdue.map_or(parcel.leaves_at, |(at, _)| at);
            parcel.gatherers.iter().filter_map(|it| it.due).fold(own, Time::min)
        };
        self.parcels.iter().map(due).min()
    }

    /// Sends what is due. Returns the originals for which this node itself has turned out to be the gatherer.
    pub(super) fn tend<P>(
        &mut self,
        ledger: &mut Ledger,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<Arc<Message>> {
        let mut ours = Vec::new();
        for parcel in self.parcels.iter_mut().filter(|parcel| parcel.leaves_at <= io.now).collect::<Vec<_>>()
        {
            if parcel.overdue.is_none() {
                self.held_back.remove(&parcel.message.seats);
                self.left.push(parcel.message.clone());
                self.loose.add(&parcel.message.seats);
                self.unshown.add(&parcel.message.seats);
                self.unconfirmed.add(&parcel.message.seats);
            }
            for (rank, node) in parcel.take_due(scene, io).into_iter().enumerate() {
                if scene.place.is_me(node) {
                    ours.push(parcel.message.clone());
                    continue;
                }
                self.gatherers.insert(node);
                // On a full uplink, every original leaves once before any leaves twice.
                let turn = if rank == 0 { Turn::Wave } else { Turn::Repair };
                if ledger.push(&parcel.message, &[node], (Delivery::Urgent, turn), io) {
                    io.probe(node, scene.slot(), turn);
                }
            }
        }
        ours
    }
}

impl Parcel {
    /// Who is to get it now.
    fn take_due<P>(&mut self, scene: &Scene, io: &Io<P>) -> Vec<NodeId> {
        let (place, times, committee) = (&*scene.place, &scene.times, self.message.committee);
        let order = || place.gatherers(self.home, committee);
        let sent = io.now + io.outbox.backlog();
        let mut targets: Vec<NodeId> = place.topology.mergers(self.home, committee).collect();
        targets.extend(io.peers.choose(order(), 1, place.me));
        match self.overdue {
            None => {
                let arrives = sent + io.peers.distance(place.region(self.home)) / 2;
                // After the first wave it may have to wait for a cell, and then for a total.
                let wait = if arrives < times.third { Default::default() } else { 2 * times.wave(io.now) };
                let path = times.first_round.since(times.third);
                // A late one has time for only one more try, and none for a second copy to the same gatherers.
                let last_try = scene.view.at(0.86).max(sent + times.far / 2 + 3 * SLACK);
                self.overdue = Some(if io.now < times.deadline {
                    (arrives.max(times.third) + wait + path, 0)
                } else {
                    (last_try, 1)
                });
            }
            Some((at, 0)) if at <= io.now => {
                // Its gatherers may have died or restarted since they acknowledged it.
                self.gatherers.iter_mut().for_each(|it| (it.tries, it.due) = (TRIES - 1, Some(io.now)));
                self.overdue = Some((sent + times.round(io.now), 1));
            }
            Some((at, rounds)) if at <= io.now => {
                let untried = order().filter(|node| self.gatherers.iter().all(|it| it.node != *node));
                if self.is_own || rounds == 1 {
                    targets.extend(io.peers.choose_safely(untried, 2, place.me));
                }
                self.overdue = Some((sent + 2 * times.round(times.third), rounds.saturating_add(1)));
            }
            Some(_) => {}
        }
        for node in targets {
            if self.gatherers.iter().all(|it| it.node != node) {
                self.gatherers.push(Gatherer { node, tries: 0, due: Some(io.now) });
            }
        }
        let due = self.gatherers.iter_mut().filter(|it| it.due.is_some_and(|due| due <= io.now));
        let send = |it: &mut Gatherer| {
            it.tries += 1;
            let tries = if io.peers.is_silent(it.node) { TRIES - 1 } else { TRIES };
            let again = it.tries < tries && !place.is_me(it.node);
            it.due = again.then(|| sent + scene.patience(Peer::Node(it.node), &io.peers));
            it.node
        };
        due.map(send).collect()
    }
}
