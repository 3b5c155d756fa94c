//! The line that is printed for each slot while the run goes on. It is no verdict.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use types::Slot;

/// What a node says of a slot that has just ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct SlotStats {
    pub(super) slot: Slot,
    /// From the slot's start until it held the votes of two-thirds of the slot's validators.
    pub(super) quorum_ms: Option<u64>,
    pub(super) bytes_sent: u64,
    pub(super) cpu_ms: u64,
    /// Memory that it shares with no other process.
    pub(super) own_mb: u64,
}

impl SlotStats {
    pub(super) fn read(path: &Path, slot: Slot) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(path).ok()?).ok().filter(|it: &Self| it.slot == slot)
    }
}

/// One slot at this host's honest nodes.
pub(super) struct Line {
    pub(super) slot: Slot,
    pub(super) warm_up: bool,
    pub(super) last_slot: Slot,
    pub(super) nodes: usize,
    /// How many validators had a duty.
    pub(super) validators: f64,
    /// The votes that each node served at two-thirds slot.
    pub(super) served: Vec<usize>,
    pub(super) stats: Vec<SlotStats>,
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "slot {:>2}", self.slot)?;
        if self.slot <= self.last_slot {
            write!(f, "/{}", self.last_slot)?;
        }
        write!(f, ": {}/{} nodes", self.served.len(), self.nodes)?;
        if let Some(least) = self.served.iter().min() {
            let percent = |votes: f64| 100.0 * votes / self.validators;
            let mean = self.served.iter().sum::<usize>() as f64 / self.served.len() as f64;
            write!(f, ", coverage {:5.1}% (least {:5.1}%)", percent(mean), percent(*least as f64))?;
        }
        if !self.stats.is_empty() {
            let mut quorums: Vec<_> = self.stats.iter().map(|it| it.quorum_ms.unwrap_or(u64::MAX)).collect();
            quorums.sort_unstable();
            match quorums[quorums.len() / 2] {
                u64::MAX => write!(f, ", no quorum")?,
                median => write!(f, ", quorum at {median:4} ms")?,
            }
            let mean = |of: fn(&SlotStats) -> u64| {
                self.stats.iter().map(of).sum::<u64>() as f64 / self.stats.len() as f64
            };
            let (kb, cpu) = (mean(|it| it.bytes_sent) / 1e3, mean(|it| it.cpu_ms));
            write!(f, "; each {kb:.0} kB sent, {cpu:.0} ms CPU, {:.0} MB", mean(|it| it.own_mb))?;
        }
        if self.warm_up { write!(f, " (warm-up)") } else { Ok(()) }
    }
}
