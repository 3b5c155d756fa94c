//! Whether over two thirds of the roster are still in reach, by the answers of a fair sample of it.
//!
//! The peers that a node deals with are no such sample: repair after a cut fills them with its own side. So each process
//! puts the roster in a random order of its own, and asks the first few. The order stays, so a guest calls few nodes.
//! Silence never counts in favour. A few answers do only if chance could hardly have given them, and else more are asked.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use types::NodeId;

/// How many are asked if the first leave it open.
const MOST_ASKED: usize = 128;
/// With too few in reach, a sample looks this good about once in `e` to this power. Twenty answers of twenty just do.
const SURE: f64 = 8.0;
/// The same for the largest sample, once all have had their time. A half of the roster then passes once in ten million.
const SURE_AT_LAST: f64 = 2.0;
/// Exactly two thirds must not pass by a rounding.
const ROUNDING: f64 = 1e-9;

pub(super) struct Poll {
    /// The first of the pool, in this process's order.
    order: Vec<NodeId>,
    /// How many nodes the sample is drawn from.
    pool: usize,
    /// The share of those that must be in reach.
    needed: f64,
    asked: usize,
    answered: BTreeSet<NodeId>,
    /// From how many of the first it became sure.
    passed_with: Option<usize>,
}

impl Poll {
    /// Over this share of the `pool` is `needed`. It asks as few as could show that, but `at_least` so many.
    pub(super) fn new(seed: u64, mut pool: Vec<NodeId>, needed: f64, at_least: usize) -> Self {
        pool.sort_by_cached_key(|node| {
            let mut hasher = DefaultHasher::new();
            (seed, node.0).hash(&mut hasher);
            hasher.finish()
        });
        let order = Vec::from_iter(pool.iter().copied().take(MOST_ASKED));
        let is_enough = |asked: &usize| evidence(*asked, *asked, needed) >= SURE;
        let asked = (at_least.max(1)..order.len()).find(is_enough).unwrap_or(order.len());
        Self { order, pool: pool.len(), needed, asked, answered: BTreeSet::new(), passed_with: None }
    }

    /// Those to ask again. It needs none once it has passed.
    pub(super) fn silent(&self) -> impl Iterator<Item = NodeId> {
        self.order[..self.asked]
            .iter()
            .copied()
            .filter(|it| !self.has_passed() && !self.answered.contains(it))
    }

    pub(super) fn widen(&mut self) {
        self.asked = self.order.len();
    }

    /// This node has shown that it is in reach. False if that is no news, or it is not of the sample.
    pub(super) fn take(&mut self, node: NodeId) -> bool {
        let is_news = self.order.contains(&node) && self.answered.insert(node);
        if is_news && !self.has_passed() {
            let counts = self.order.iter().scan(0, |count, it| {
                *count += usize::from(self.answered.contains(it));
                Some(*count)
            });
            let is_sure =
                |(asked, answered): &(usize, usize)| evidence(*answered, *asked, self.needed) >= SURE;
            let is_certain = self.answered.len() as f64 / self.pool as f64 > self.needed + ROUNDING;
            self.passed_with =
                (1..).zip(counts).find(is_sure).map(|it| it.0).or(is_certain.then_some(self.asked));
        }
        is_news
    }

    pub(super) fn has_passed(&self) -> bool {
        self.passed_with.is_some()
    }

    /// Its last word: how many it took to show that enough are in reach, if it has.
    pub(super) fn end(&self) -> Option<usize> {
        let is_likely = evidence(self.answered.len(), self.order.len(), self.needed) >= SURE_AT_LAST;
        self.passed_with.or((self.order.len() < self.pool && is_likely).then_some(self.order.len()))
    }
}

/// Chernoff's bound: if only the `needed` share is in reach, so many answer with a chance under `e` to the minus this.
fn evidence(answered: usize, asked: usize, needed: f64) -> f64 {
    let part = |count: usize, share: f64| match count {
        0 => 0.0,
        _ => count as f64 * (count as f64 / asked as f64 / share).ln(),
    };
    if answered as f64 <= needed * asked as f64 {
        return 0.0;
    }
    part(answered, needed) + part(asked - answered, 1.0 - needed)
}
