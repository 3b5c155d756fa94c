//! Rule 2: how far the originals that this node carries have come. The source keeps these sets, and all parts read them.

use types::Seats;

#[derive(Debug, Default)]
pub(crate) struct Own {
    /// The seats of all that have left, and of those that no sum has shown.
    pub(crate) loose: Seats,
    pub(crate) unshown: Seats,
    /// Those for which the operator has no receipt. A merger shows its own votes to itself, and that is none.
    pub(crate) unconfirmed: Seats,
    /// The seats of our own late ones that wait for their wave. Nobody is told of them, since that would start repair.
    pub(crate) held_back: Seats,
}

impl Own {
    pub(crate) fn lacks_receipt(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    /// A peer says that it holds these seats. Returns those that this gives their first receipt.
    pub(crate) fn confirmed(&mut self, held: &Seats) -> Option<Seats> {
        let seats = (!self.unconfirmed.is_disjoint(held)).then(|| self.unconfirmed.intersection(held))?;
        self.unconfirmed.remove(&seats);
        Some(seats)
    }
}
