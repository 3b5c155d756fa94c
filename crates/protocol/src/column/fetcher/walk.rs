//! Rule 7: how far one duty's walk through the column has come.

use types::NodeId;

use crate::Time;

#[derive(Debug, Default)]
pub(crate) struct Walk {
    pub(crate) visited: Vec<NodeId>,
    pub(crate) steps: usize,
    /// How often a doubt has only had the supplier asked again.
    pub(crate) asked_again: usize,
    /// When the last step was taken, and how many before it brought nothing.
    stepped_at: Time,
    fruitless: usize,
    /// Whether a step found no merger that is known to be live, and waits for the acks of its probes.
    pub(crate) is_stalled: bool,
}

impl Walk {
    /// How many steps have brought nothing. A doubt that another's padding has raised can never be settled.
    pub(crate) fn fruitless(&self, grew_at: Time) -> usize {
        self.fruitless + usize::from(grew_at < self.stepped_at)
    }

    pub(crate) fn begin_step(&mut self, grew_at: Time, now: Time) {
        (self.fruitless, self.stepped_at) = (self.fruitless(grew_at), now);
    }
}
