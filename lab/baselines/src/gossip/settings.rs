//! Which baseline runs, and how it is set up.

use protocol::{Shape, Topology};
use serde::{Deserialize, Serialize};
use types::NodeId;

/// The two that run over gossipsub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Baseline {
    /// Every single and batch to every node.
    Flat,
    /// Ethereum's subnets and aggregators.
    Subnets,
}

impl Baseline {
    /// As `--strategy` has it.
    pub fn name(self) -> &'static str {
        match self {
            Baseline::Flat => "flat",
            Baseline::Subnets => "subnets",
        }
    }
}

/// The layout of every baseline: all nodes in one row, so that all validators have one home.
pub fn one_row(nodes: impl IntoIterator<Item = NodeId>) -> Topology {
    let nodes: Vec<_> = nodes.into_iter().map(|node| (node, None)).collect();
    let shape = Shape { row_size: nodes.len(), mergers: 1 };
    Topology::new(nodes, shape)
}

/// What can be tuned: the `[protocol.gossip]` table of a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// `subnets`: the share of the slot at which aggregators publish, unless they hold every vote sooner.
    /// Ethereum's is two thirds; half measured best (`journal/yardsticks.md`).
    #[serde(deserialize_with = "share")]
    pub aggregate_at: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Settings { aggregate_at: 0.5 }
    }
}

fn share<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let share = f64::deserialize(deserializer)?;
    let wrong = || serde::de::Error::custom(format!("{share} is no share of a slot; give one from 0 to 1"));
    (0.0..=1.0).contains(&share).then_some(share).ok_or_else(wrong)
}
