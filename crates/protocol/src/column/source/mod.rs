//! Rule 2, the first hop: takes originals to their gatherers, until a peer has confirmed them.
//!
//! It owns every original that this node answers for, and keeps the tally's [`Own`] sets true. It sends only counted
//! originals, each through the duty's [`Forwards`], and asks for nothing. Where this node is itself a gatherer, it hands
//! the original back to the shell. `carrying` is one duty, and its `carrier` picks the gatherers.

mod carrier;
mod carrying;
mod fellows;
mod lone;
mod repeats;
mod search;
mod splits;

use rand::Rng;
use types::{Seat, Slot};

pub(crate) use self::carrying::{Carrying, Pace, urgency_of_own};
use self::fellows::Fellows;
pub(crate) use self::repeats::Repeats;
use self::search::Searches;
#[cfg(test)]
pub(crate) use self::{carrier::Carrier, splits::Splits};
use crate::column::egress::{Forwards, Io, Turn};
use crate::column::policy::Scene;
use crate::column::tally::Duty;
use crate::wire::Item;
use crate::{CommitteeIndex, Membership, Message, Output, Peer, Point, Receipt, ReceiptKind, Refusal, Time};

/// The gatherers of so many duties are tried again. With the peers that are sampled then, they show a large fault.
const RECHECKED: usize = 2;

/// One slot's first hop.
#[derive(Debug, Default)]
pub(crate) struct Carriers {
    pub(crate) duties: Vec<Carrying>,
    searches: Searches,
    fellows: Fellows,
    /// Our own memberships, which wait to share frames with the requests to follow.
    announced: Vec<Membership>,
}

impl Carriers {
    pub(crate) fn new(duties: usize) -> Self {
        Carriers { duties: (0..duties).map(|_| Carrying::default()).collect(), ..Carriers::default() }
    }

    /// The slot begins again.
    pub(crate) fn rewind(&mut self) {
        self.fellows = Fellows::default();
    }

    /// A peer has sent these votes.
    pub(crate) fn heard(&mut self, peer: Peer, message: &Message) {
        self.fellows.heard(peer, message);
    }

    /// A peer has the original that begins at this seat.
    pub(crate) fn acknowledged<P>(
        &mut self,
        peer: Peer,
        (committee, seat): (CommitteeIndex, Seat),
        repeats: &mut Repeats,
        slot: Slot,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        let carrier = &mut self.duties.get_mut(usize::from(committee)).ok_or(Refusal::Malformed)?.carrier;
        self.fellows.acknowledged(peer, committee, seat);
        let (Peer::Node(by), Some(value)) = (peer, carrier.value_at(seat)) else { return Ok(()) };
        let seats = carrier.acknowledged(by, seat);
        self.searches.acknowledged(by, value, seats.is_some());
        if let Some(seats) = seats {
            repeats.acknowledged(by);
            io.emit(Output::Receipt(Receipt { by, slot, committee, seats, kind: ReceiptKind::Acknowledged }));
        }
        Ok(())
    }

    /// Until a sum shows a vote, only we and its gatherers have it. A few originals show whether those have been lost.
    pub(crate) fn recheck<P>(&mut self, duties: &[Duty<P>], io: &mut Io<P>) {
        let (mut left, first) = (RECHECKED, io.rng.random_range(0..duties.len().max(1)));
        for at in (first..duties.len()).chain(0..first) {
            let it = &mut self.duties[at];
            if left > 0 && it.carrier.recheck(&duties[at].own, io.now) {
                (left, it.due) = (left - 1, it.carrier.next_due());
            }
        }
    }

    pub(crate) fn add_membership(&mut self, membership: Membership) {
        self.announced.push(membership);
    }

    /// Our own memberships go ahead to their mergers, which check them while the network is idle.
    pub(crate) fn announce<P>(&mut self, scene: &Scene, io: &mut Io<P>) {
        let place = &scene.place;
        for membership in self.announced.drain(..) {
            let committee = membership.committee;
            let home = scene.committee(committee).common_home(&membership.seats).unwrap_or(place.row);
            let item = Item::Membership(membership);
            for node in place.mergers(home, committee).filter(|node| !place.is_me(*node)) {
                io.outbox.put(Peer::Node(node), scene.slot(), &item, Turn::Bulk);
            }
        }
    }

    /// Rule 12. Returns when it is next due.
    pub(crate) fn search<P: Point>(
        &mut self,
        duties: &[Duty<P>],
        forwards: &mut [Forwards],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        self.searches.tend(&mut self.duties, duties, forwards, scene, io)
    }

    /// Rule 11. Returns when it is next due.
    pub(crate) fn give_to_fellows<P>(
        &mut self,
        forwards: &mut [Forwards],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        self.fellows.tend(&self.duties, forwards, scene, io)
    }
}
