//! An open network: who is on no roster, who is behind a NAT, and whose address changes.

use std::time::Duration;

use super::{FaultKind, Operators, Plan};

impl Operators {
    /// How many are on the roster, which is never empty. They have the lowest ids.
    pub fn listed(&self) -> u32 {
        self.nodes.saturating_sub(self.share(self.unlisted)).max(1)
    }

    /// Whether operators name the builders as their guests.
    pub fn name_builders(&self) -> bool {
        self.unlisted == 0.0
    }

    fn share(&self, share: f64) -> u32 {
        (share * f64::from(self.nodes)).round() as u32
    }

    /// Moves the sizes of the unlisted, which are the smallest, to the end.
    pub(super) fn put_unlisted_last(&self, sizes: Vec<u32>) -> Vec<u32> {
        let mut order = smallest_first(&sizes);
        let (unlisted, listed) = order.split_at_mut((self.nodes - self.listed()) as usize);
        listed.sort_unstable();
        unlisted.reverse();
        listed.iter().chain(&*unlisted).map(|at| sizes[*at]).collect()
    }
}

impl Plan {
    pub(super) fn draw_unreachable(&mut self) {
        let (operators, sizes) =
            (&self.scenario.operators, Vec::from_iter(self.operators.iter().map(|it| it.size())));
        for node in smallest_first(&sizes).into_iter().take(operators.share(operators.unreachable) as usize) {
            self.nodes[node].unreachable = true;
        }
    }

    /// Whether `node` is on the roster.
    pub fn is_listed(&self, node: u32) -> bool {
        node < self.scenario.operators.listed()
    }

    /// Whether any operator is unlisted or unreachable, or any address changes.
    pub fn is_open(&self) -> bool {
        let operators = &self.scenario.operators;
        operators.unlisted + operators.unreachable > 0.0
            || self.scenario.faults.iter().any(|fault| fault.kind == FaultKind::NewAddress)
    }

    /// When `node` gets a new address, in order.
    pub fn moves_of(&self, node: u32) -> impl Iterator<Item = Duration> {
        self.faults_of(node).filter(|fault| fault.kind == FaultKind::NewAddress).map(|fault| fault.from)
    }
}

/// Of two equal ones, the later is taken for the smaller.
fn smallest_first(sizes: &[u32]) -> Vec<usize> {
    let mut order = Vec::from_iter((0..sizes.len()).rev());
    order.sort_by_key(|at| sizes[*at]);
    order
}

#[cfg(test)]
mod tests {
    use crate::{Plan, Scenario};

    #[test]
    fn the_smallest_operators_are_unlisted_and_the_smallest_of_those_unreachable() {
        for sizes in ["'uniform'", "{ zipf = 1.0 }"] {
            let operators = format!("{{ nodes = 20, unlisted = 0.6, unreachable = 0.25, sizes = {sizes} }}");
            let text = format!("name = 't'\nchain.validators = 2000\noperators = {operators}");
            let plan = Plan::new(Scenario::parse(&text).unwrap());
            let sizes = Vec::from_iter(plan.operators.iter().map(|it| it.size()));
            for first in [8, 15] {
                assert!(sizes[..first].iter().min() >= sizes[first..].iter().max());
            }
            assert!((0..20).all(|node| plan.is_listed(node) == (node < 8)));
            assert!((0..20).all(|node| plan.nodes[node].unreachable == (node >= 15)));
            assert!(plan.validators().runs().iter().all(|run| plan.is_listed(run.node.0)));
        }
    }
}
