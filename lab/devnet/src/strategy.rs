//! The ways to spread votes that a devnet can run.

use baselines::gossip::Baseline;
use check::record::Strategy;
use serde::{Deserialize, Serialize};

/// What `--strategy` takes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display, clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum StrategyName {
    /// Subtree-aligned merging.
    #[default]
    Grid,
    /// Every single and batch to every node, over gossipsub.
    Flat,
    /// Ethereum's subnets and aggregators, over gossipsub.
    Subnets,
}

impl StrategyName {
    /// What runs in place of the node's own stack, if anything does.
    pub(crate) fn baseline(self) -> Option<Baseline> {
        match self {
            StrategyName::Grid => None,
            StrategyName::Flat => Some(Baseline::Flat),
            StrategyName::Subnets => Some(Baseline::Subnets),
        }
    }

    /// As the checker names it.
    pub(crate) fn judged_as(self) -> Strategy {
        match self {
            StrategyName::Grid => Strategy::Grid,
            StrategyName::Flat => Strategy::Flat,
            StrategyName::Subnets => Strategy::Subnets,
        }
    }
}
