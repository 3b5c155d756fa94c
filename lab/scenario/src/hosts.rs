//! Which machine each node runs on, where several share one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::plan::Plan;

/// A signer with this many keys is about as busy as a node with none.
const KEYS_PER_NODE_LOAD: usize = 4000;

impl Plan {
    /// Each node's host. The heaviest go first, each to the lightest host, so they get the fewest neighbours.
    pub fn deal(&self, hosts: usize) -> Vec<u32> {
        let load = |node: usize| {
            let it = &self.nodes[node];
            let keys: usize = it.signers.iter().map(|signer| self.signers[*signer].validators.len()).sum();
            // A builder's time is reported apart, so it gets the room of a large operator.
            KEYS_PER_NODE_LOAD + if it.builder { KEYS_PER_NODE_LOAD / 2 } else { keys }
        };
        let mut nodes: Vec<usize> = (0..self.nodes.len()).collect();
        nodes.sort_by_key(|node| Reverse(load(*node)));
        let mut lightest: BinaryHeap<_> = (0..hosts as u32).map(|host| Reverse((0, host))).collect();
        let mut host_of = vec![0; nodes.len()];
        for node in nodes {
            let Some(Reverse((held, host))) = lightest.pop() else { break };
            host_of[node] = host;
            lightest.push(Reverse((held + load(node), host)));
        }
        host_of
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn builders_and_the_largest_operators_get_the_fewest_neighbours() {
        let plan = Plan::new(Scenario::parse(include_str!("../../../scenarios/larchmont.toml")).unwrap());
        let host_of = plan.deal(1000);
        let crowd = |node: usize| host_of.iter().filter(|host| **host == host_of[node]).count();
        for (node, it) in plan.nodes.iter().enumerate() {
            let heavy = it.builder || plan.operators[node].size() > 1000;
            assert!((2..=if heavy { 2 } else { 3 }).contains(&crowd(node)), "node {node}");
        }
    }
}
