//! A slot's two deadlines: when votes are due, and when every node must hold them.
//!
//! The promises call them one-third and two-thirds slot, which is where they are unless a fork moves them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A whole slot, in basis points.
const WHOLE: u16 = 10_000;

/// The two deadlines in basis points of the slot, under the names that Ethereum's `config/spec` has for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deadlines {
    /// Votes that have reached a node by then are owed to all.
    pub attestation_due_bps: u16,
    /// By then every node holds them, and aggregates are handed to the chain.
    pub aggregate_due_bps: u16,
}

impl Deadlines {
    /// One third and two thirds. Basis points cannot say so exactly, and these two are taken to mean it.
    pub const THIRDS: Self = Self { attestation_due_bps: 3333, aggregate_due_bps: 6667 };

    /// How long after the start of a slot of this length the votes are due.
    pub fn votes(self, length: Duration) -> Duration {
        part(length, self.attestation_due_bps)
    }

    /// How long after the start of a slot of this length the aggregates are due.
    pub fn aggregates(self, length: Duration) -> Duration {
        part(length, self.aggregate_due_bps)
    }

    /// Whether no fork has moved them.
    pub fn are_thirds(&self) -> bool {
        *self == Self::THIRDS
    }

    /// Both must lie within the slot, with time between them.
    pub fn check(self) -> Result<(), String> {
        let Self { attestation_due_bps: votes, aggregate_due_bps: aggregates } = self;
        if 0 < votes && votes < aggregates && aggregates < WHOLE {
            return Ok(());
        }
        Err(format!(
            "attestation_due_bps is {votes} and aggregate_due_bps is {aggregates}; \
             both must be from 1 to 9999, and the second the larger"
        ))
    }
}

impl Default for Deadlines {
    fn default() -> Self {
        Self::THIRDS
    }
}

fn part(length: Duration, bps: u16) -> Duration {
    match bps {
        3333 => length / 3,
        6667 => length * 2 / 3,
        _ => length * u32::from(bps) / u32::from(WHOLE),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fork, Slot, Spec};

    #[test]
    fn deadlines_are_exact_thirds_until_a_fork_moves_them() {
        let deadlines = Deadlines { attestation_due_bps: 2500, aggregate_due_bps: 5000 };
        let gloas = Fork { name: "gloas".into(), epoch: 2, version: [7, 0, 0, 0].into(), deadlines };
        let spec = Spec { forks: vec![gloas].into(), ..Spec::ethereum(1) };
        let ms = |slot| {
            [spec.votes_due(slot), spec.aggregates_due(slot)]
                .map(|due| (due - spec.slot_start(slot)).as_millis())
        };
        assert_eq!([ms(Slot(63)), ms(Slot(64))], [[4000, 8000], [3000, 6000]]);
    }
}
