//! The ways to spread votes that a devnet can run.

use baselines::gossip::Baseline;
use baselines::gossipsub::Pubsub;
use chain::Network;
use check::record::Strategy;
use node::Transport;
use node::identity::Identity;
use node::links::{self, Links, WrapSocket};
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

    /// A transport that only dials, for an identity that is not on the roster.
    pub(crate) fn guest_transport(
        self,
        network: &Network,
        identity: Identity,
        wrap_socket: Option<WrapSocket>,
    ) -> anyhow::Result<Box<dyn Transport>> {
        let protocol = node::protocol_name(network, self.baseline().map_or(node::GRID, Baseline::name));
        let setup = links::Setup { wrap_socket, ..links::Setup::new(identity, protocol) };
        Ok(match self.baseline() {
            Some(baseline) => Box::new(Pubsub::new(setup, baseline, &network.spec)?),
            None => Box::new(Links::new(setup)?),
        })
    }
}
