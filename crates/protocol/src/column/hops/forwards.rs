//! Promise 2: each forward holds a validator that none of the duty's earlier forwards held.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use types::{NodeId, Seats};

use crate::column::io::{Io, votes};
use crate::column::outbox::Turn;
use crate::wire::Delivery;
use crate::{Event, Form, Message, Peer, SignatureBytes};

/// What tells messages apart: the signature, the seats, and whether it is a merge. Colluders whose keys cancel can give
/// different seats one signature.
type Name = (SignatureBytes, Seats, bool);

fn name_of(message: &Message) -> Name {
    (message.signature, message.seats.clone(), message.form == Form::Merge)
}

/// Every push of votes for one duty passes through here.
#[derive(Debug, Default)]
pub(crate) struct Forwards {
    seats: Seats,
    forwards: FxHashSet<Name>,
    /// Messages that only cut a held sum finer, which are never pushed on.
    cuts: FxHashSet<Name>,
}

impl Forwards {
    pub(crate) fn bar(&mut self, cut: &Message) {
        self.cuts.insert(name_of(cut));
    }

    pub(crate) fn has(&self, message: &Message) -> bool {
        self.forwards.contains(&name_of(message))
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
        let name = name_of(message);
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
