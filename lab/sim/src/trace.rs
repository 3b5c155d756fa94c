//! The steps of a duty, in words.

use check::record::{Event as Step, Form, Message, Runs, ValueName};
use protocol::{CommitteeIndex, Topology};
use types::NodeId;

use super::{Address, Micros};

/// Where and when the steps of one duty happen.
pub(super) struct Stage<'a> {
    pub(super) topology: &'a Topology,
    pub(super) committee: CommitteeIndex,
    pub(super) slot_start: Micros,
}

impl Stage<'_> {
    /// Milliseconds into the slot.
    pub(super) fn ms(&self, at: Micros) -> f64 {
        (at as f64 - self.slot_start as f64) / 1e3
    }

    pub(super) fn place(&self, node: Address) -> String {
        let place = self.topology.row_of(NodeId(node)).zip(self.topology.rank(NodeId(node), self.committee));
        place.map_or("guest".into(), |(row, rank)| format!("row {row} rank {rank}"))
    }

    pub(super) fn line(&self, at: Micros, node: Address, text: &str) -> String {
        format!("{:8.1} node {node:<5} {:<15} {text}\n", self.ms(at), self.place(node))
    }
}

/// With or without its sets of seats, which can fill pages.
pub(super) fn describe(step: &Step, lists_seats: bool) -> String {
    let list = |seats: &Runs| if lists_seats { format!("{seats:#?}") } else { format!("{:?}", seats.span()) };
    let show = |message: &Message| {
        let form = match message.form {
            Form::Single => "single",
            Form::Batch(_) => "batch",
            Form::Merge => "merge",
        };
        format!(
            "{form} of {} for {:02x} {}",
            message.members.len(),
            message.value.0[0],
            list(&message.members)
        )
    };
    let name = |value: &Option<ValueName>| value.map_or("any".to_owned(), |it| format!("{:02x}", it.0[0]));
    match step {
        Step::Arrived { from, message } => format!("arrived   from {from:?}: {}", show(message)),
        Step::Checking { from, message, purpose } => {
            format!("checking  from {from:?}: {} ({purpose:?})", show(message))
        }
        Step::Accepted { from, message, answer } => {
            format!("accepted  from {from:?}: {}{}", show(message), if *answer { " (answer)" } else { "" })
        }
        Step::Kept { from, message } => format!("kept      from {from:?}: {}", show(message)),
        Step::Forwarded { to, message } if to.len() > 8 => {
            format!("forwarded to {} peers: {}", to.len(), show(message))
        }
        Step::Forwarded { to, message } => format!("forwarded to {to:?}: {}", show(message)),
        Step::Answered { to, message } => format!("answered  to {to}: {}", show(message)),
        Step::Evidence(pair) => format!("evidence  {} and {}", show(&pair[0]), show(&pair[1])),
        Step::Asked { to, value, wanted } => {
            format!("asked     {to}: {} for {} {}", wanted.len(), name(value), list(wanted))
        }
        Step::AskedBy { from, value, wanted } => {
            format!("asked by  {from}: {} for {} {}", wanted.len(), name(value), list(wanted))
        }
    }
}
