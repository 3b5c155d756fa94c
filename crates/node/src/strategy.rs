//! Which core a node runs, and with what settings.

use std::sync::Arc;

use anyhow::Context;
use bls::Signature;
use chain::{Network, Roster};
use protocol::{Strategy, Topology, gossip, grid};
use serde::{Deserialize, Serialize};
use types::{NodeId, Spec};

use crate::Config;

/// A protocol core over real signatures.
pub type Core = Box<dyn Strategy<Signature>>;

/// The ways to spread votes.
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

/// A strategy and its settings.
#[derive(Clone)]
pub(crate) struct Recipe {
    pub(crate) name: StrategyName,
    grid: grid::Settings,
    gossip: gossip::Settings,
    spec: Spec,
    region: Option<String>,
}

impl Recipe {
    /// The network file's `[protocol]` table has the grid's settings, and `[protocol.gossip]` the others'.
    pub(crate) fn new(config: &Config, network: &Network) -> anyhow::Result<Self> {
        let what = || format!("network file {}: [protocol]", config.network.display());
        let mut table = network.protocol.clone();
        let gossip = table.remove("gossip").map(toml::Value::try_into).transpose().with_context(what)?;
        Ok(Self {
            name: config.strategy,
            grid: table.try_into().with_context(what)?,
            gossip: gossip.unwrap_or_default(),
            spec: network.spec.clone(),
            region: config.region.clone(),
        })
    }

    pub(crate) fn topology(&self, roster: &Roster) -> Arc<Topology> {
        Arc::new(match self.name {
            StrategyName::Grid => Topology::new(
                roster.active().map(|(id, node)| (id, node.region.as_deref())),
                self.grid.shape(),
            ),
            StrategyName::Flat | StrategyName::Subnets => {
                Topology::one_row(roster.active().map(|(id, _)| id))
            }
        })
    }

    /// A fresh core for this roster node, or for a builder.
    pub(crate) fn core(&self, node: Option<NodeId>) -> Core {
        let seed = rand::random();
        match self.name {
            StrategyName::Grid => {
                let builder = || grid::Role::Builder { region: self.region.clone() };
                Box::new(grid::Grid::new(
                    node.map_or_else(builder, grid::Role::Member),
                    self.grid.clone(),
                    seed,
                ))
            }
            StrategyName::Flat => Box::new(gossip::Flat::new(node, seed)),
            StrategyName::Subnets => {
                Box::new(gossip::Subnets::new(node, self.spec.clone(), self.gossip, seed))
            }
        }
    }
}
