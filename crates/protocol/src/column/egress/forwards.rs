//! Promise 2: each forward holds a validator that none of the duty's earlier forwards held.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use types::{NodeId, Seats};

use super::io::{Io, votes};
use super::outbox::Turn;
use crate::wire::Delivery;
use crate::{Event, Forward, Message, Peer};

/// Every push of votes for one duty passes through here.
#[derive(Debug, Default)]
pub(crate) struct Forwards {
    seats: Seats,
    forwards: FxHashSet<Forward>,
    /// Messages that only cut a held sum finer, which are never pushed on.
    cuts: FxHashSet<Forward>,
    /// The forwards of earlier lives, and their seats.
    inherited: (FxHashSet<Forward>, Seats),
}

impl Forwards {
    pub(crate) fn bar(&mut self, cut: &Message) {
        self.cuts.insert(cut.into());
    }

    pub(crate) fn inherit(&mut self, forward: Forward) {
        self.inherited.1.add(&forward.seats);
        self.inherited.0.insert(forward);
    }

    /// Whether it would be a new forward that adds no vote, counting those of earlier lives. These may never have arrived,
    /// so only a sender that can offer the votes instead heeds this.
    pub(crate) fn repeats_an_earlier_life(&self, message: &Message) -> bool {
        let (forwards, seats) = &self.inherited;
        !forwards.is_empty()
            && message.seats.difference(seats).is_subset(&self.seats)
            && !forwards.contains(&message.into())
            && !self.has(message)
    }

    pub(crate) fn has(&self, message: &Message) -> bool {
        self.forwards.contains(&message.into())
    }

    /// Pushes a message, if it is an earlier forward or may be a new one. Returns whether it did.
    pub(crate) fn push<P>(
        &mut self,
        message: &Arc<Message>,
        to: &[NodeId],
        (delivery, turn): (Delivery, Turn),
        io: &mut Io<P>,
    ) -> bool {
        self.push_to(message, to.iter().copied().map(Peer::Node).collect(), (delivery, turn), io)
    }

    pub(crate) fn push_to<P>(
        &mut self,
        message: &Arc<Message>,
        to: Vec<Peer>,
        (delivery, turn): (Delivery, Turn),
        io: &mut Io<P>,
    ) -> bool {
        let name = Forward::from(&**message);
        let may_be_new = || !message.seats.is_subset(&self.seats) && !self.cuts.contains(&name);
        if to.is_empty() || !(self.forwards.contains(&name) || may_be_new()) {
            return false;
        }
        self.seats.add(&message.seats);
        self.forwards.insert(name);
        let item = votes(message, delivery);
        to.iter().for_each(|peer| io.outbox.put(*peer, message.slot(), &item, turn));
        io.trace(Event::Forwarded { to, message: message.clone() });
        true
    }
}
