//! Cuts a failing scenario down to what makes it fail.

use super::Trial;
use crate::Options;
use scenario::{Homes, Scenario, Sizes};

const SIMPLIFICATIONS: &[fn(&mut Scenario)] = &[
    |it| it.attacks.clear(),
    |it| it.faults.clear(),
    |it| drop(it.attacks.pop()),
    |it| drop(it.faults.pop()),
    |it| drop(it.attacks.drain(..it.attacks.len().min(1))),
    |it| drop(it.faults.drain(..it.faults.len().min(1))),
    |it| it.slots = (it.slots - 1).max(1),
    |it| it.votes.late = None,
    |it| it.votes.heads = None,
    |it| it.votes.doubled = 0.0,
    |it| it.votes.split_keys = 0.0,
    |it| it.votes.unsealed = 0.0,
    |it| (it.votes.absent, it.votes.offline) = (0.0, 0.0),
    |it| it.network.loss = 0.0,
    |it| (it.network.jitter_ms, it.network.node_mbit_s) = (0.0, None),
    |it| it.chain.homes = Homes::Operator,
    |it| it.operators.sizes = Sizes::Uniform,
    |it| it.operators.cores = 1.0,
    |it| it.chain.committees = 1,
];

/// The simplest variant found that still fails in the same way.
pub fn shrink(mut failed: Trial, options: &Options) -> Trial {
    let way = |trial: &Trial| (trial.passed(), trial.result.is_err(), trial.broken().first().copied());
    for simplify in SIMPLIFICATIONS {
        loop {
            let mut simpler = failed.scenario.clone();
            simplify(&mut simpler);
            let trial = (simpler != failed.scenario).then(|| Trial::run(simpler, options));
            match trial.filter(|trial| way(trial) == way(&failed)) {
                Some(trial) => failed = trial,
                None => break,
            }
        }
    }
    failed
}
