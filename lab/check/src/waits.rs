//! Waits: the time from a signer's being [asked](crate::starts) to its vote's being counted at a node.
//!
//! There is one for each node and vote, a billion a slot at the target's size, so they are only counted by length.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// How many waits there were of each length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    /// By milliseconds, rounded up.
    counts: Vec<u64>,
    pub(crate) never: u64,
    /// Whether some were rounded up further.
    pub(crate) is_coarse: bool,
}

impl Waits {
    pub(crate) fn add(&mut self, ms: usize, count: u64) {
        self.counts.resize(self.counts.len().max(ms + 1), 0);
        self.counts[ms] += count;
    }

    /// Rounds each up to a multiple of so many milliseconds, which takes far less room.
    pub(crate) fn coarsen(&mut self, grain: usize) {
        for (ms, count) in std::mem::take(&mut self.counts).into_iter().enumerate().filter(|it| it.1 > 0) {
            self.is_coarse |= !ms.is_multiple_of(grain);
            self.add(ms.next_multiple_of(grain), count);
        }
    }

    pub(crate) fn samples(&self) -> u64 {
        self.counts.iter().sum::<u64>() + self.never
    }

    /// The shortest that this many in a hundred do not exceed. `None` if that is for ever, or there are none.
    pub(crate) fn percentile(&self, hundredths: u64) -> Option<f64> {
        let (needed, mut passed) = ((self.samples() * hundredths).div_ceil(100).max(1), 0);
        let ms = self.counts.iter().position(|count| {
            passed += count;
            passed >= needed
        });
        ms.map(|ms| ms as f64)
    }
}

impl AddAssign<&Self> for Waits {
    fn add_assign(&mut self, more: &Self) {
        more.counts.iter().enumerate().rev().for_each(|(ms, count)| self.add(ms, *count));
        self.never += more.never;
        self.is_coarse |= more.is_coarse;
    }
}
