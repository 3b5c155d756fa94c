//! All that the chain records about validators, but for their keys.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::{Epoch, NodeId, ValidatorIndex};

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

/// Each validator's operator and active epochs. It needs no keys, so a simulation can have one too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Validators {
    count: u32,
    /// Up to the last that has one. Shared, since a beacon chain adds validators with none in every epoch.
    operators: Arc<Vec<NodeId>>,
    /// Only for those that are not active from genesis and for ever.
    lifetimes: BTreeMap<ValidatorIndex, Range<Epoch>>,
}

const NO_OPERATOR: NodeId = NodeId(u32::MAX);
const ALWAYS: Range<Epoch> = 0..Epoch::MAX;

impl Validators {
    /// One validator for each item, with that operator, active from genesis.
    pub fn new(operators: impl IntoIterator<Item = Option<NodeId>>) -> Self {
        let mut validators = Self::default();
        validators
            .edit_operators(|all| all.extend(operators.into_iter().map(|node| node.unwrap_or(NO_OPERATOR))));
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
            self.edit_operators(|all| {
                all.resize(all.len().max(end), NO_OPERATOR);
                all[run.first.index()..end].fill(run.node);
            });
        }
    }

    /// An edit that lengthens the list adds validators.
    fn edit_operators(&mut self, edit: impl FnOnce(&mut Vec<NodeId>)) {
        let all = Arc::make_mut(&mut self.operators);
        edit(all);
        self.count = self.count.max(all.len() as u32);
        all.truncate(all.iter().rposition(|node| *node != NO_OPERATOR).map_or(0, |last| last + 1));
    }

    /// The operators as runs, for a network file.
    pub fn runs(&self) -> Vec<OperatorRun> {
        let mut first = 0;
        let runs = self.operators.chunk_by(|a, b| a == b).map(|same| {
            let run = OperatorRun { first: ValidatorIndex(first), count: same.len() as u32, node: same[0] };
            first += run.count;
            run
        });
        runs.filter(|run| run.node != NO_OPERATOR).collect()
    }

    /// How many have ever been registered.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The node that runs `validator`, if the chain records one.
    #[inline]
    pub fn operator(&self, validator: ValidatorIndex) -> Option<NodeId> {
        self.operators.get(validator.index()).copied().filter(|node| *node != NO_OPERATOR)
    }

    /// From its activation epoch up to its exit epoch (`Epoch::MAX` if none is set); empty if it is unknown.
    pub fn lifetime(&self, validator: ValidatorIndex) -> Range<Epoch> {
        let default = if validator.0 < self.count() { ALWAYS } else { 0..0 };
        self.lifetimes.get(&validator).cloned().unwrap_or(default)
    }

    /// The validators that vote in `epoch`, in order.
    pub fn active_in(&self, epoch: Epoch) -> Vec<ValidatorIndex> {
        let mut active = Vec::with_capacity(self.count as usize);
        let mut next = ValidatorIndex(0);
        for (inactive, _) in self.lifetimes.iter().filter(|(_, lifetime)| !lifetime.contains(&epoch)) {
            active.extend(ValidatorIndex::range(next..*inactive));
            next = inactive.next();
        }
        active.extend(ValidatorIndex::range(next..ValidatorIndex(self.count())));
        active
    }

    pub(crate) fn push(&mut self, operator: Option<NodeId>, activation: Epoch) -> ValidatorIndex {
        let validator = ValidatorIndex(self.count());
        self.count += 1;
        self.set_operator(validator, operator);
        self.lifetimes.insert(validator, activation..Epoch::MAX);
        validator
    }

    pub(crate) fn truncate(&mut self, count: u32) {
        if self.operators.len() > count as usize {
            self.edit_operators(|all| all.truncate(count as usize));
        }
        self.count = self.count.min(count);
        self.lifetimes.retain(|validator, _| validator.0 < count);
    }

    pub(crate) fn set_exit(&mut self, validator: ValidatorIndex, exit: Epoch) {
        self.lifetimes.entry(validator).or_insert(ALWAYS).end = exit;
    }

    pub(crate) fn set_operator(&mut self, validator: ValidatorIndex, operator: Option<NodeId>) {
        if self.operator(validator) != operator {
            self.assign(&[OperatorRun { first: validator, count: 1, node: operator.unwrap_or(NO_OPERATOR) }]);
        }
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
