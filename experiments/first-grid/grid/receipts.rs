//! Telling the driver which votes a roster peer has shown us. Nothing in the protocol depends on it.

use types::Seats;

use super::context::Context;
use super::round::Round;
use crate::{CommitteeIndex, Output, Peer, Point, Receipt, ReceiptKind};

impl<P: Point> Round<P> {
    /// The peer has sent or offered these votes, or its digest says that it holds them.
    pub(super) fn note_shown(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        seats: &Seats,
        cx: &mut Context<P>,
    ) {
        let (Peer::Node(by), true) = (peer, cx.gives_receipts) else { return };
        let shown = &mut self.duty_mut(committee).shown;
        if !seats.is_subset(shown) {
            shown.add(seats);
            let (slot, seats, kind) = (self.slot(), seats.clone(), ReceiptKind::Shown);
            cx.emit(Output::Receipt(Receipt { by, slot, committee, seats, kind }));
        }
    }
}
