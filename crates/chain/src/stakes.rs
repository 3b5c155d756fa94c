//! How much each validator's vote weighs.

use serde::{Deserialize, Serialize};
use types::ValidatorIndex;

use crate::paged::Paged;

/// Validators with consecutive indices that each have the same stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Triple", into = "Triple")]
pub struct StakeRun {
    /// The first index.
    pub first: ValidatorIndex,
    /// How many.
    pub count: u32,
    /// What each of them has.
    pub stake: u64,
}

type Triple = (ValidatorIndex, u32, u64);

impl From<Triple> for StakeRun {
    fn from((first, count, stake): Triple) -> Self {
        Self { first, count, stake }
    }
}

impl From<StakeRun> for Triple {
    fn from(run: StakeRun) -> Self {
        (run.first, run.count, run.stake)
    }
}

/// Each validator's stake, which is 1 until it is set. Clones share all that they have in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stakes(Paged<u64>);

impl Default for Stakes {
    fn default() -> Self {
        Self(Paged::new(1))
    }
}

impl Stakes {
    /// Validators in no run have a stake of 1.
    pub fn from_runs(runs: &[StakeRun]) -> Self {
        let mut stakes = Self::default();
        for run in runs {
            stakes.0.fill(run.first.index()..run.first.index() + run.count as usize, run.stake);
        }
        stakes
    }

    /// Those other than 1, in order, for a network file.
    pub fn runs(&self) -> Vec<StakeRun> {
        let runs = self.0.runs().into_iter();
        runs.map(|(first, count, stake)| StakeRun { first: ValidatorIndex::from_index(first), count, stake })
            .collect()
    }

    /// A validator's stake.
    #[inline]
    pub fn of(&self, validator: ValidatorIndex) -> u64 {
        *self.0.get(validator.index())
    }

    /// Gives a validator another stake.
    pub fn set(&mut self, validator: ValidatorIndex, stake: u64) {
        self.0.set(validator.index(), stake);
    }

    pub(crate) fn truncate(&mut self, count: u32) {
        self.0.reset_from(count as usize);
    }
}
