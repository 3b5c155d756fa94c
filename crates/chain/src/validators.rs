//! All that the chain records about validators, but for their keys.

use std::collections::BTreeMap;
use std::ops::Range;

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
    operators: Vec<NodeId>,
    /// Only for those that are not active from genesis and for ever.
    lifetimes: BTreeMap<ValidatorIndex, Range<Epoch>>,
}

const NO_OPERATOR: NodeId = NodeId(u32::MAX);
const ALWAYS: Range<Epoch> = 0..Epoch::MAX;

impl Validators {
    /// One validator for each item, with that operator, active from genesis.
    pub fn new(operators: impl IntoIterator<Item = Option<NodeId>>) -> Self {
        let operators = operators.into_iter().map(|node| node.unwrap_or(NO_OPERATOR)).collect();
        Self { operators, lifetimes: BTreeMap::new() }
    }

    /// `count` validators, active from genesis. Those in no run have no operator, and a run past `count` adds more.
    pub fn from_runs(count: u32, runs: &[OperatorRun]) -> Self {
        let mut validators =
            Self { operators: vec![NO_OPERATOR; count as usize], lifetimes: BTreeMap::new() };
        validators.assign(runs);
        validators
    }

    pub(crate) fn assign(&mut self, runs: &[OperatorRun]) {
        for run in runs {
            let end = run.first.index() + run.count as usize;
            self.operators.resize(self.operators.len().max(end), NO_OPERATOR);
            self.operators[run.first.index()..end].fill(run.node);
        }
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
        self.operators.len() as u32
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
        let mut active = Vec::with_capacity(self.operators.len());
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
        self.operators.push(operator.unwrap_or(NO_OPERATOR));
        self.lifetimes.insert(validator, activation..Epoch::MAX);
        validator
    }

    pub(crate) fn truncate(&mut self, count: u32) {
        self.operators.truncate(count as usize);
        self.lifetimes.retain(|validator, _| validator.0 < count);
    }

    pub(crate) fn set_exit(&mut self, validator: ValidatorIndex, exit: Epoch) {
        self.lifetimes.entry(validator).or_insert(ALWAYS).end = exit;
    }

    pub(crate) fn set_operator(&mut self, validator: ValidatorIndex, operator: Option<NodeId>) {
        self.operators[validator.index()] = operator.unwrap_or(NO_OPERATOR);
    }
}
