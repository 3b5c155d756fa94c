//! All that the chain records about validators, but for their keys.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use types::{Epoch, NodeId, ValidatorIndex};

use crate::paged::Paged;
use crate::stakes::{StakeRun, Stakes};

/// Validators with consecutive indices that one node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Triple", into = "Triple")]
pub struct OperatorRun {
    /// The first index.
    pub first: ValidatorIndex,
    /// How many.
    pub count: u32,
    /// Their operator.
    pub node: NodeId,
}

type Triple = (ValidatorIndex, u32, NodeId);

impl From<Triple> for OperatorRun {
    fn from((first, count, node): Triple) -> Self {
        Self { first, count, node }
    }
}

impl From<OperatorRun> for Triple {
    fn from(run: OperatorRun) -> Self {
        (run.first, run.count, run.node)
    }
}

/// Each validator's operator, stake and active epochs. It needs no keys, so a simulation can have one too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Runs", into = "Runs")]
pub struct Validators {
    count: u32,
    operators: Paged<NodeId>,
    lifetimes: Paged<Range<Epoch>>,
    stakes: Stakes,
}

/// [`Validators`] as they are saved.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Runs {
    count: u32,
    operators: Vec<OperatorRun>,
    /// The first index, how many, and their activation and exit.
    lifetimes: Vec<(usize, u32, Epoch, Epoch)>,
    stakes: Vec<StakeRun>,
}

impl From<Validators> for Runs {
    fn from(all: Validators) -> Self {
        let lifetimes =
            all.lifetimes.runs().into_iter().map(|(first, count, it)| (first, count, it.start, it.end));
        Self {
            count: all.count,
            operators: all.runs(),
            lifetimes: lifetimes.collect(),
            stakes: all.stakes.runs(),
        }
    }
}

impl From<Runs> for Validators {
    fn from(runs: Runs) -> Self {
        let mut all =
            Self::from_runs(runs.count, &runs.operators).with_stakes(Stakes::from_runs(&runs.stakes));
        for (first, count, activation, exit) in runs.lifetimes {
            all.lifetimes.fill(first..first + count as usize, activation..exit);
        }
        all
    }
}

const NO_OPERATOR: NodeId = NodeId(u32::MAX);
const ALWAYS: Range<Epoch> = 0..Epoch::MAX;

impl Default for Validators {
    fn default() -> Self {
        Self {
            count: 0,
            operators: Paged::new(NO_OPERATOR),
            lifetimes: Paged::new(ALWAYS),
            stakes: Stakes::default(),
        }
    }
}

impl Validators {
    /// One validator for each item, with that operator, active from genesis.
    pub fn new(operators: impl IntoIterator<Item = Option<NodeId>>) -> Self {
        let mut validators = Self::default();
        for operator in operators {
            validators.push(operator, 0);
        }
        validators
    }

    /// `count` validators, active from genesis. Those in no run have no operator, and a run past `count` adds more.
    pub fn from_runs(count: u32, runs: &[OperatorRun]) -> Self {
        let mut validators = Self { count, ..Self::default() };
        validators.assign(runs);
        validators
    }

    pub(crate) fn assign(&mut self, runs: &[OperatorRun]) {
        for run in runs {
            let end = run.first.index() + run.count as usize;
            self.operators.fill(run.first.index()..end, run.node);
            self.count = self.count.max(end as u32);
        }
    }

    /// The operators as runs, for a network file.
    pub fn runs(&self) -> Vec<OperatorRun> {
        let runs = self.operators.runs().into_iter();
        runs.map(|(first, count, node)| OperatorRun { first: ValidatorIndex::from_index(first), count, node })
            .collect()
    }

    /// The same validators, with these stakes.
    #[must_use]
    pub fn with_stakes(self, stakes: Stakes) -> Self {
        Self { stakes, ..self }
    }

    /// What their votes weigh.
    pub fn stakes(&self) -> &Stakes {
        &self.stakes
    }

    /// How many have ever been registered.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The node that runs `validator`, if the chain records one.
    #[inline]
    pub fn operator(&self, validator: ValidatorIndex) -> Option<NodeId> {
        Some(*self.operators.get(validator.index())).filter(|node| *node != NO_OPERATOR)
    }

    /// From its activation epoch up to its exit epoch (`Epoch::MAX` if none is set); empty if it is unknown.
    pub fn lifetime(&self, validator: ValidatorIndex) -> Range<Epoch> {
        if validator.0 < self.count() { self.lifetimes.get(validator.index()).clone() } else { 0..0 }
    }

    /// Whether the two have the same validators in every epoch, whatever their operators and stakes.
    pub fn are_active_as(&self, other: &Self) -> bool {
        self.count == other.count && self.lifetimes == other.lifetimes
    }

    /// Whether the two record the same operator for each validator.
    pub fn are_run_as(&self, other: &Self) -> bool {
        self.operators == other.operators
    }

    /// The validators that vote in `epoch`, in order.
    pub fn active_in(&self, epoch: Epoch) -> Vec<ValidatorIndex> {
        let mut active = Vec::with_capacity(self.count as usize);
        let mut next = ValidatorIndex(0);
        for (at, _) in self.lifetimes.unusual().filter(|(_, lifetime)| !lifetime.contains(&epoch)) {
            let inactive = ValidatorIndex::from_index(at);
            active.extend(ValidatorIndex::range(next..inactive));
            next = inactive.next();
        }
        active.extend(ValidatorIndex::range(next..ValidatorIndex(self.count())));
        active
    }

    pub(crate) fn push(&mut self, operator: Option<NodeId>, activation: Epoch) -> ValidatorIndex {
        let validator = ValidatorIndex(self.count());
        self.count += 1;
        self.set_operator(validator, operator);
        self.lifetimes.set(validator.index(), activation..Epoch::MAX);
        validator
    }

    pub(crate) fn truncate(&mut self, count: u32) {
        self.count = self.count.min(count);
        self.operators.reset_from(count as usize);
        self.lifetimes.reset_from(count as usize);
        self.stakes.truncate(count);
    }

    pub(crate) fn set_stake(&mut self, validator: ValidatorIndex, stake: u64) {
        self.stakes.set(validator, stake);
    }

    pub(crate) fn set_exit(&mut self, validator: ValidatorIndex, exit: Epoch) {
        self.lifetimes.set(validator.index(), self.lifetime(validator).start..exit);
    }

    pub(crate) fn set_operator(&mut self, validator: ValidatorIndex, operator: Option<NodeId>) {
        self.operators.set(validator.index(), operator.unwrap_or(NO_OPERATOR));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_validators_are_equal_however_they_came_about() {
        let (a, b) = (Some(NodeId(0)), Some(NodeId(1)));
        let mut edited = Validators::from_runs(4, &[(ValidatorIndex(0), 1, NodeId(0)).into()]);
        edited.set_operator(ValidatorIndex(3), b);
        assert_eq!(edited, Validators::new([a, None, None, b]));
        let mut shortened = edited.clone();
        shortened.truncate(3);
        assert_eq!(shortened, Validators::new([a, None, None]));
        edited.set_operator(ValidatorIndex(3), None);
        assert_eq!((edited.count(), &edited), (4, &Validators::new([a, None, None, None])));
    }
}
