//! The large cases, and how each is changed to another size.

use anyhow::Result;
use check::record::Strategy;
use scenario::{NodeSet, Overrides, Plan, Scenario};

/// The size at which the cases are written. From 768 nodes on, the core follows its rules for large networks.
pub(crate) const USUAL_NODES: u32 = 800;
/// The size of the target network.
pub(crate) const FULL_NODES: u32 = 2500;

/// A scenario file that is built in.
#[derive(Debug)]
pub(crate) struct Case {
    pub(crate) name: &'static str,
    /// From the root of the repository.
    pub(crate) path: &'static str,
    text: &'static str,
}

macro_rules! case {
    ($name:literal) => {
        case!($name, concat!("lab/scorecard/cases/", $name, ".toml"), concat!("../cases/", $name, ".toml"))
    };
    ($name:literal, $path:expr, $in_package:expr) => {
        Case { name: $name, path: $path, text: include_str!($in_package) }
    };
}

/// From the cheapest to simulate to the dearest, roughly.
pub(crate) static CASES: [Case; 16] = [
    case!("tidy"),
    case!("day"),
    case!("late-block"),
    case!("column-crash"),
    case!("column-withhold"),
    case!("day-2s"),
    case!("day-1500ms"),
    case!("small-side"),
    case!("fifth-crash"),
    case!("half-split"),
    case!("bridges"),
    case!("heal"),
    case!("moments"),
    case!("overlap"),
    case!("censor"),
    case!("day-attacks", "scenarios/box-128-day-attacks.toml", "../box-128-day-attacks.toml"),
];

impl Case {
    pub(crate) fn scenario(&self, overrides: &Overrides) -> Result<Scenario> {
        Ok(Scenario::parse(self.text)?.with(overrides)?)
    }

    /// The changes that give it this seed and size. A case that is written smaller than usual never grows.
    pub(crate) fn overrides(&self, seed: u64, nodes: u32) -> Result<Overrides> {
        let mut overrides = Overrides { seed: Some(seed), ..Overrides::default() };
        let written = self.scenario(&overrides)?;
        let written_nodes = written.operators.nodes;
        if nodes == written_nodes || written_nodes < USUAL_NODES.min(nodes) {
            return Ok(overrides);
        }
        let validators = written.chain.validators / written_nodes * nodes;
        overrides.set = vec![format!("operators.nodes={nodes}"), format!("chain.validators={validators}")];

        // A fault that is aimed at a committee takes as many nodes from each row as before.
        let (old_rows, new_rows) = (rows(&written), rows(&self.scenario(&overrides)?));
        let faults = written.faults.iter().enumerate().map(|(index, it)| ("fault", index, &it.nodes));
        let attacks = written.attacks.iter().enumerate().map(|(index, it)| ("attack", index, &it.nodes));
        for (table, index, set) in faults.chain(attacks) {
            if let NodeSet::Committee { first, .. } = set {
                let first = (first * new_rows).div_ceil(old_rows);
                overrides.set.push(format!("{table}.{index}.nodes.first={first}"));
            }
        }
        Ok(overrides)
    }
}

fn rows(scenario: &Scenario) -> u32 {
    Plan::new(scenario.clone()).homes(Strategy::Grid).topology().rows().len() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_size(case: &Case, nodes: u32) -> Scenario {
        case.scenario(&case.overrides(7, nodes).unwrap()).unwrap()
    }

    #[test]
    fn every_case_has_the_targets_validators_for_each_node_at_any_size() {
        for (case, nodes) in CASES.iter().flat_map(|case| [9, USUAL_NODES, FULL_NODES].map(|it| (case, it))) {
            let expected = if case.name == "day-attacks" { nodes.min(128) } else { nodes };
            let Scenario { operators, chain, seed, .. } = at_size(case, nodes);
            assert_eq!((operators.nodes, chain.validators, seed), (expected, 160 * expected, 7), "{case:?}");
        }
    }

    #[test]
    fn a_lost_column_is_exactly_the_mergers_at_any_size() {
        for case in CASES.iter().filter(|case| case.name.starts_with("column")) {
            for nodes in [200, USUAL_NODES, FULL_NODES] {
                let plan = Plan::new(at_size(case, nodes));
                let homes = plan.homes(Strategy::Grid);
                let grid = homes.topology();
                let mergers = grid.rows().iter().flatten().filter(|node| grid.merges(**node, 0));
                let mut mergers: Vec<_> = mergers.map(|node| node.0).collect();
                mergers.sort_unstable();
                let struck = plan.faults.first().map_or_else(|| &plan.attacks[0].nodes, |it| &it.nodes);
                assert_eq!(*struck, mergers);
            }
        }
    }
}
