//! Who runs which validators, and how: the draws that are made once.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use types::ValidatorIndex;

use super::draw::{apportion, pick, stream};
use super::{Scenario, Sizes};

const LONGEST_RUN: u32 = 500;

/// One operator. Its id is that of its node.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Operator {
    /// Its validators, as ascending runs of indices.
    pub runs: Vec<Range<u32>>,
    /// Whether it sends singles and no seals.
    pub unsealed: bool,
    /// The second node to which it submits the same messages.
    pub doubled_to: Option<u32>,
    /// The node of its second signer.
    pub split_with: Option<u32>,
    /// Whether its signer runs apart from its node.
    pub is_apart: bool,
    /// Its keys that move between signers. They are in no [`SignerPlan`], since faults decide when they can vote.
    pub moving_keys: Vec<ValidatorIndex>,
}

impl Operator {
    /// Its validators, in ascending order.
    pub fn validators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.runs.iter().cloned().flatten().map(ValidatorIndex)
    }

    /// How many validators it has.
    pub fn size(&self) -> u32 {
        self.runs.iter().map(|run| run.end - run.start).sum()
    }
}

/// One operator's keys at one node. An operator with split keys has two of these.
#[derive(Clone, Debug, PartialEq)]
pub struct SignerPlan {
    /// Whose keys they are.
    pub operator: u32,
    /// The node that it submits to, and fails with.
    pub node: u32,
    /// The keys, in ascending order.
    pub validators: Vec<ValidatorIndex>,
}

pub(super) fn draw_operators(scenario: &Scenario) -> Vec<Operator> {
    let (seed, nodes, votes) = (scenario.seed, scenario.operators.nodes, &scenario.votes);
    let mut sizes = sizes(&scenario.operators.sizes, nodes, scenario.chain.validators);
    sizes.shuffle(&mut stream(seed, "sizes", 0));
    let sizes = scenario.operators.put_unlisted_last(sizes);

    let mut rng = stream(seed, "runs", 0);
    let mut runs = Vec::new();
    for (operator, size) in sizes.iter().enumerate() {
        let mut left = *size;
        while left > 0 {
            let length = rng.random_range(1..=LONGEST_RUN).min(left);
            runs.push((operator, length));
            left -= length;
        }
    }
    runs.shuffle(&mut rng);
    let mut operators = vec![Operator::default(); nodes as usize];
    let mut next = 0;
    for (operator, length) in runs {
        operators[operator].runs.push(next..next + length);
        next += length;
    }

    let small: Vec<usize> =
        (0..sizes.len()).filter(|it| votes.unsealed_max.is_none_or(|max| sizes[*it] <= max)).collect();
    for index in pick(stream(seed, "unsealed", 0), votes.unsealed, small.len() as u32) {
        operators[small[index as usize]].unsealed = true;
    }
    let another_node = |purpose, node: u32| {
        (nodes > 1).then(|| (node + stream(seed, purpose, node.into()).random_range(1..nodes)) % nodes)
    };
    for node in pick(stream(seed, "doubled", 0), votes.doubled, nodes) {
        operators[node as usize].doubled_to = if votes.doubled_to_builders {
            node.checked_rem(scenario.operators.builders).map(|builder| nodes + builder)
        } else {
            another_node("doubled to", node)
        };
    }
    for node in pick(stream(seed, "split keys", 0), votes.split_keys, nodes) {
        operators[node as usize].split_with = another_node("split with", node);
    }
    operators
}

/// Each operator's signer on its own node, in the operators' order; then the second signers.
pub(super) fn signers(operators: &[Operator]) -> Vec<SignerPlan> {
    let (mut firsts, mut seconds) = (Vec::new(), Vec::new());
    for (operator, it) in (0..).zip(operators) {
        let mut validators: Vec<ValidatorIndex> = it.validators().collect();
        if let Some(node) = it.split_with {
            let third = validators.len() / 3;
            seconds.push(SignerPlan { operator, node, validators: validators[third..].to_vec() });
            validators.truncate(validators.len() - third);
        }
        firsts.push(SignerPlan { operator, node: operator, validators });
    }
    firsts.append(&mut seconds);
    firsts
}

fn sizes(sizes: &Sizes, nodes: u32, validators: u32) -> Vec<u32> {
    let equally = |validators, nodes| apportion(validators, &vec![1.0; nodes as usize]);
    match sizes {
        Sizes::Uniform => equally(validators, nodes),
        Sizes::Tiers(tiers) => {
            let members = apportion(nodes, &tiers.iter().map(|tier| tier[0]).collect::<Vec<_>>());
            // With very few nodes a tier is empty, and the others take its validators.
            let held: Vec<_> = members.into_iter().zip(tiers).filter(|(members, _)| *members > 0).collect();
            let weights: Vec<f64> = held.iter().map(|(_, tier)| tier[1] + f64::MIN_POSITIVE).collect();
            let tiers = held.iter().zip(apportion(validators, &weights));
            tiers.flat_map(|((members, _), validators)| equally(validators, *members)).collect()
        }
        Sizes::Zipf { exponent, max } => {
            let weights: Vec<f64> = (1..=nodes).map(|rank| f64::from(rank).powf(-exponent)).collect();
            let max = max.unwrap_or(validators);
            // The largest are held to the limit one by one, and the rest share what is left.
            let (mut capped, mut left, mut weight) = (0, validators, weights.iter().sum::<f64>());
            while capped + 1 < weights.len() && weights[capped] / weight * f64::from(left) > f64::from(max) {
                left -= max;
                capped += 1;
                weight = weights[capped..].iter().sum();
            }
            std::iter::repeat_n(max, capped).chain(apportion(left, &weights[capped..])).collect()
        }
    }
}
