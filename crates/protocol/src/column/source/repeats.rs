//! Rule 2: how fast a guest repeats its originals.
//!
//! A gatherer drops what is beyond a guest's share, and the guest is not told what that is. So each repeat takes a
//! credit, and most credits come from acknowledgements: a gatherer is sent about twice what it takes.

use std::time::Duration;

use rustc_hash::FxHashMap;
use types::NodeId;

use crate::Time;

/// As many as a gatherer lets wait for a stranger.
const MOST: u32 = 128;
const PER_GOT: u32 = 2;
/// One credit comes this often by itself. That is about a third of the strangers' pool.
const FREE_EVERY: Duration = Duration::from_millis(4);

#[derive(Debug)]
struct Credits {
    left: u32,
    filled_at: Time,
    have_run_low: bool,
}

/// One slot's credits, for each gatherer that has been sent a repeat.
#[derive(Debug, Default)]
pub(crate) struct Repeats(FxHashMap<NodeId, Credits>);

impl Repeats {
    pub(crate) fn acknowledged(&mut self, by: NodeId) {
        if let Some(credits) = self.0.get_mut(&by) {
            credits.left = MOST.min(credits.left + PER_GOT);
        }
    }

    /// Takes a credit, if one is left. Half are kept for the originals that `no_other_has`.
    pub(crate) fn take(&mut self, to: NodeId, no_other_has: bool, now: Time) -> bool {
        let credits = self.0.entry(to).or_insert(Credits { left: MOST, filled_at: now, have_run_low: false });
        let free = now.since(credits.filled_at).div_duration_f64(FREE_EVERY) as u32;
        credits.filled_at = now.min(credits.filled_at + FREE_EVERY * free);
        credits.left = MOST.min(credits.left.saturating_add(free));
        credits.have_run_low |= credits.left <= MOST / 2;
        let is_left = credits.left > if no_other_has { 0 } else { MOST / 2 };
        credits.left -= u32::from(is_left);
        is_left
    }

    /// Whether so much has had to be repeated that it may only have lacked room.
    pub(crate) fn is_crowded(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| it.have_run_low)
    }
}
